package transport

// TLS can do nothing with part of a record, and on a slow link a record comes as a
// dozen packets, milliseconds apart. So a socket follows where its records end, and
// has the kernel wake its reader once for each, rather than once for each packet.

const (
	// A record's header ends with its length, in two bytes, high first.
	recordHeaderBytes = 5
	// packetBytes is about the most that one packet holds.
	packetBytes = 1500
)

// records follows a stream of TLS records from its first byte.
type records struct {
	header  int // how much of the next header has come
	length  int // what it has said so far
	missing int // of the body of the record under way
}

func (r *records) pass(b []byte) {
	for len(b) > 0 {
		if r.missing > 0 {
			n := min(r.missing, len(b))
			r.missing, b = r.missing-n, b[n:]
			continue
		}
		r.header, r.length, b = r.header+1, (r.length<<8|int(b[0]))&0xffff, b[1:]
		if r.header == recordHeaderBytes {
			*r = records{missing: r.length}
		}
	}
}

// readRecords is Read for a stream of records. Invariant: the kernel never waits for
// more than is missing, since nothing need follow that.
func (s *socket) readRecords(b []byte) (int, error) {
	wakeAt := 0
	if s.drained && s.records.missing > packetBytes {
		wakeAt = min(s.records.missing, recordBytes)
	}
	if wakeAt != s.wakeAt {
		if err := s.setWakeAt(max(wakeAt, 1)); err != nil {
			return 0, err
		}
		s.wakeAt = wakeAt
	}
	n, err := s.TCPConn.Read(b)
	s.records.pass(b[:n])
	s.drained = n < len(b)
	return n, err
}
