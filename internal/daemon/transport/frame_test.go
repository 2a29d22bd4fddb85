package transport

import (
	"bufio"
	"bytes"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/host"
)

func FuzzReadFrame(f *testing.F) {
	f.Add([]byte{3<<topicBits | 1, 'a', 'b', 'c'})
	f.Add([]byte{0})
	f.Add([]byte{0xf9, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0x01})
	f.Fuzz(func(t *testing.T, stream []byte) {
		first, err := readFrame(bufio.NewReader(bytes.NewReader(stream)))
		if err != nil {
			return
		}
		if first.Topic == 0 || len(first.Body) > host.MaxFrameBytes {
			t.Fatalf("accepted %d bytes on topic %d", len(first.Body), first.Topic)
		}
		var again bytes.Buffer
		w := bufio.NewWriter(&again)
		check(t, writeFrame(w, first))
		check(t, w.Flush())
		second, err := readFrame(bufio.NewReader(&again))
		if err != nil || second.Topic != first.Topic || !bytes.Equal(second.Body, first.Body) {
			t.Fatalf("%v came back as %v, %v", first, second, err)
		}
	})
}
