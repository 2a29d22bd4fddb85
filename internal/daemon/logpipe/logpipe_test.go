package logpipe

import (
	"bytes"
	"io"
	"testing"
	"testing/synctest"
)

func TestAReaderThatStallsCostsLinesAndNothingElse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		in, out := io.Pipe()
		dropped := 0
		w := New(out, func(lines int) { dropped += lines })
		const lines = 5000
		for range lines {
			_, _ = w.Write(append(make([]byte, 1000), '\n'))
		}
		go func() {
			w.Close()
			out.Close()
		}()
		read, _ := io.ReadAll(in)
		if kept := bytes.Count(read, []byte("\n")); kept+dropped != lines || len(read) > 2*maxQueuedBytes || kept < 1000 {
			t.Errorf("of %d lines, %d were kept and %d said to be dropped", lines, kept, dropped)
		}
	})
}
