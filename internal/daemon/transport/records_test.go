package transport

import (
	"encoding/binary"
	"math/rand/v2"
	"net"
	"testing"
	"time"
)

// recordStream returns records of these sizes, and how much of a body is missing at each offset.
func recordStream(sizes ...int) (stream []byte, missing []int) {
	for _, size := range sizes {
		stream = binary.BigEndian.AppendUint16(append(stream, 23, 3, 3), uint16(size))
		missing = append(missing, make([]int, recordHeaderBytes)...)
		for left := size; left > 0; left-- {
			stream, missing = append(stream, 0xff), append(missing, left)
		}
	}
	return stream, append(missing, 0)
}

func FuzzRecordsAreFollowedHoweverTheyAreCut(f *testing.F) {
	f.Add(uint64(1), uint16(3), uint16(300))
	f.Add(uint64(2), uint16(4000), uint16(recordBytes+17))
	f.Fuzz(func(t *testing.T, seed uint64, longestCut, size uint16) {
		stream, missing := recordStream(1, int(size), 0, 256, int(size))
		random := rand.New(rand.NewPCG(seed, 0))
		var r records
		for at := 0; at < len(stream); {
			n := min(1+random.IntN(int(longestCut)+1), len(stream)-at)
			r.pass(stream[at : at+n])
			if at += n; r.missing != missing[at] {
				t.Fatalf("after %d bytes, %d are missing and not %d", at, missing[at], r.missing)
			}
		}
	})
}

func TestTheEndOfARecordAlwaysWakesItsReader(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	defer listener.Close()
	sender, err := net.Dial("tcp", listener.Addr().String())
	check(t, err)
	defer sender.Close()
	conn, err := listener.Accept()
	check(t, err)
	defer conn.Close()
	check(t, conn.SetReadDeadline(time.Now().Add(patience)))

	s, room := &socket{TCPConn: conn.(*net.TCPConn)}, make([]byte, 2*recordBytes)
	for _, size := range []int{recordBytes, 1, 3 * packetBytes, 2 * packetBytes, 20} {
		record, _ := recordStream(size)
		for _, part := range [][]byte{record[:len(record)/3], record[len(record)/3:]} {
			// The pause lets the read begin to wait first.
			time.AfterFunc(5*time.Millisecond, func() { _, _ = sender.Write(part) })
			for left := len(part); left > 0; {
				n, err := s.Read(room)
				check(t, err)
				left -= n
			}
		}
	}
}
