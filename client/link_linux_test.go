package client

import (
	"crypto/tls"
	"io"
	"net"
	"net/http/httptest"
	"net/http/httptrace"
	"testing"
	"time"
)

// stuckRequest returns a request whose bytes are unacknowledged, and a function that lets them all cross.
func stuckRequest(t *testing.T) (quiet *silence, cross func()) {
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(err)
	t.Cleanup(func() { listener.Close() })
	near, err := net.Dial("tcp", listener.Addr().String())
	must(err)
	t.Cleanup(func() { near.Close() })
	far, err := listener.Accept()
	must(err)
	t.Cleanup(func() { far.Close() })
	r, quiet := endIfSilent(httptest.NewRequest("PUT", "/", nil), 0)
	t.Cleanup(quiet.end)
	httptrace.ContextClientTrace(r.Context()).GotConn(httptrace.GotConnInfo{Conn: tls.Client(near, nil)})

	written := 0
	for full := false; !full; {
		must(near.SetWriteDeadline(time.Now().Add(100 * time.Millisecond)))
		n, _ := near.Write(make([]byte, 16<<20))
		written += n
		full = n == 0 && written > 0
	}
	return quiet, func() {
		_, err := io.CopyN(io.Discard, far, int64(written))
		for must(err); unacknowledged(near) > 0; {
			time.Sleep(time.Millisecond)
		}
	}
}

func TestBytesThatLeaveTheKernelAreProgress(t *testing.T) {
	quiet, cross := stuckRequest(t)
	before := quiet.progress()
	if cross(); !quiet.hasMovedSince(before, func() {}) {
		t.Errorf("its bytes crossed, and it stands at %+v", before)
	}
}

func TestARequestThatHasJustBeenSentIsCrossingOnlyIfItStaysUnacknowledged(t *testing.T) {
	quiet, cross := stuckRequest(t)
	if !quiet.hasMovedSince(progress{}, func() {}) {
		t.Error("it is not crossing, though its bytes are still on their way")
	}
	if quiet.hasMovedSince(progress{}, cross) {
		t.Error("it is crossing, though the node's kernel has all of it")
	}
}
