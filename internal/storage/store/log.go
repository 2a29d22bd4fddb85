package store

import (
	"fmt"
	"strconv"

	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/codec"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/receipt"
)

const logDir = "log"

func segmentName(n uint64) string { return fmt.Sprintf("%s/%016x", logDir, n) }

// listSegments returns the log's segments, oldest first.
func listSegments(disk vfs.FS) ([]uint64, error) {
	if err := disk.MkdirAll(logDir); err != nil {
		return nil, err
	}
	names, err := disk.List(logDir)
	var segments []uint64
	for _, name := range names {
		if n, err := strconv.ParseUint(name, 16, 64); err == nil {
			segments = append(segments, n)
		}
	}
	return segments, err
}

// record is the unit of the log. A group of local writes is a single record,
// so a full disk keeps all of it or none.
type record struct {
	own      bool
	spans    []crdt.Span
	receipts []receipt.Receipt
}

func (rec *record) encode() []byte {
	size := 16 + 48*len(rec.receipts)
	for _, span := range rec.spans {
		size += 24 + len(logged(span).Rows)
	}
	b := wire.AppendUvarint(wire.AppendBool(make([]byte, 0, size), rec.own), uint64(len(rec.spans)))
	for _, span := range rec.spans {
		b = logged(span).Append(b)
	}
	for _, r := range rec.receipts {
		b = r.Append(b)
	}
	return b
}

func decodeRecord(text string) (record, error) {
	r := wire.NewReader(text)
	rec := record{own: r.Bool(), spans: make([]crdt.Span, r.Count(11))}
	for i := range rec.spans {
		var err error
		if rec.spans[i], err = readLogged(r); err != nil {
			return record{}, err
		}
	}
	for r.Len() > 0 {
		rec.receipts = append(rec.receipts, receipt.Read(r))
	}
	return rec, r.Done()
}

// logged leaves a run packed, as it came, in a span of no writer. That is far shorter
// than its rows, and takes no compressing. Only a restart pays, by unpacking it again.
func logged(span crdt.Span) crdt.Span {
	if span.Outline == nil {
		return span
	}
	return crdt.Span{Rows: span.Outline.Packed}
}

func readLogged(r *wire.Reader) (crdt.Span, error) {
	span := crdt.ReadSpan(r)
	if span.Writer != 0 || r.Err() != nil {
		return span, r.Err()
	}
	if span.Rows != "" && span.Rows[0] != codec.RunVersion {
		return crdt.Span{}, fmt.Errorf("a run: %w %d (this build reads %d). Nothing is lost: start the release that wrote it "+
			"once more, which empties the log, and then stop it", vfs.ErrVersion, span.Rows[0], codec.RunVersion)
	}
	return codec.Unpack(span.Rows, codec.MaxRunBytes)
}

// appendLocked writes a record without syncing it. The caller holds commitMu or applyMu.
func (s *Store) appendLocked(encoded []byte) error {
	if failure := s.failed(); failure != nil {
		return failure
	}
	if err := s.log.Append(encoded); err != nil {
		return s.fail(s.segment, err)
	}
	s.unsynced.Store(true)
	return nil
}

// failed returns why nothing may be logged, if that is so.
func (s *Store) failed() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.failure
}

// fail stops all logging because of an error in a segment.
//
// The segment may hold a write that was refused, whose number the next write
// would reuse. So nothing more is logged until a checkpoint has made sure that
// no restart will read that segment again.
func (s *Store) fail(segment uint64, cause error) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.failure == nil {
		s.cfg.Log.Error("refusing writes until the disk can be written again", "error", cause)
	}
	s.failure, s.failedIn = fmt.Errorf("%w: %w", ErrDisk, cause), max(s.failedIn, segment)
	return s.failure
}
