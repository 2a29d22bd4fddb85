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

func TestBytesThatLeaveTheKernelAreProgress(t *testing.T) {
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(err)
	defer listener.Close()
	near, err := net.Dial("tcp", listener.Addr().String())
	must(err)
	defer near.Close()
	far, err := listener.Accept()
	must(err)
	defer far.Close()
	r, quiet := endIfSilent(httptest.NewRequest("PUT", "/", nil), 0)
	defer quiet.end()
	httptrace.ContextClientTrace(r.Context()).GotConn(httptrace.GotConnInfo{Conn: tls.Client(near, nil)})

	written := 0
	for full := false; !full; {
		must(near.SetWriteDeadline(time.Now().Add(100 * time.Millisecond)))
		n, _ := near.Write(make([]byte, 16<<20))
		written += n
		full = n == 0 && written > 0
	}
	before := quiet.progress()
	_, err = io.CopyN(io.Discard, far, int64(written))
	if must(err); quiet.progress() == before {
		t.Errorf("%d bytes crossed, and it stands at %+v", written, before)
	}
}
