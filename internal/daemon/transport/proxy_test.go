package transport

import (
	"bytes"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/host"
)

// startHTTPProxy serves CONNECT to one address, for the user "ada" with the password "p@ss".
func startHTTPProxy(t *testing.T, allowed string) (addr string, tunnels *atomic.Int32) {
	tunnels = new(atomic.Int32)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodConnect || r.Host != allowed || r.Header.Get("Proxy-Authorization") != "Basic YWRhOnBAc3M=" {
			w.WriteHeader(http.StatusProxyAuthRequired)
			return
		}
		far, err := net.Dial("tcp", allowed)
		if err != nil {
			w.WriteHeader(http.StatusBadGateway)
			return
		}
		defer far.Close()
		near, _, err := http.NewResponseController(w).Hijack()
		if err != nil {
			return
		}
		defer near.Close()
		tunnels.Add(1)
		_, _ = io.WriteString(near, "HTTP/1.1 200 Connection established\r\n\r\n")
		go func() { _, _ = io.Copy(far, near) }()
		_, _ = io.Copy(near, far)
	}))
	t.Cleanup(server.Close)
	return server.Listener.Addr().String(), tunnels
}

func TestPeersAreDialledThroughAnHTTPProxy(t *testing.T) {
	for _, c := range []struct {
		scheme, except string
		tunnels        int32
	}{{"http://", "", 1}, {"", "", 1}, {"http://", "127.0.0.0/8", 0}} {
		dir := newSwarm(t)
		b := start(t, dir, "b", Config{})
		addr, tunnels := startHTTPProxy(t, b.Addr())
		t.Setenv("ALL_PROXY", c.scheme+"ada:p%40ss@"+addr)
		t.Setenv("NO_PROXY", c.except)
		t.Setenv("no_proxy", "")
		a := start(t, dir, "a", Config{})
		atA, _ := connect(t, a, b, host.Live)
		a.Send(atA.Link, frame(100_000))
		a.Flush()
		if got := expect(t, b, Received); len(got.Frame.Body) != 100_000 || tunnels.Load() != c.tunnels {
			t.Errorf("%+v: %d bytes came, by %d tunnels", c, len(got.Frame.Body), tunnels.Load())
		}
	}
}

type lockedBuffer struct {
	mu sync.Mutex
	b  bytes.Buffer
}

func (l *lockedBuffer) Write(p []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.b.Write(p)
}

func (l *lockedBuffer) String() string {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.b.String()
}

func TestAProxyThatRefusesIsReportedAndNotBypassed(t *testing.T) {
	dir := newSwarm(t)
	b := start(t, dir, "b", Config{})
	plain, _ := startHTTPProxy(t, b.Addr())
	untrusted := httptest.NewTLSServer(http.NotFoundHandler())
	defer untrusted.Close()
	t.Setenv("NO_PROXY", "")
	t.Setenv("no_proxy", "")
	for setting, want := range map[string]string{"http://ada:secret@" + plain: "407", untrusted.URL: "certificate"} {
		t.Setenv("ALL_PROXY", setting)
		var log lockedBuffer
		a := start(t, dir, "a", Config{Log: slog.New(slog.NewTextHandler(&log, nil))})
		a.Dial(b.Addr(), host.Live)
		expect(t, a, Down)
		if said := log.String(); !strings.Contains(said, want) || strings.Contains(said, "secret") {
			t.Errorf("with %s the log says %s", setting, said)
		}
	}
}

func TestAProxySettingThatCannotBeUsedIsRefused(t *testing.T) {
	for _, setting := range []string{"socks4://ada:secret@127.0.0.1:1080", "http://", "http://ada:secret@[::1"} {
		t.Setenv("ALL_PROXY", setting)
		if _, err := proxyFromEnvironment(); err == nil || strings.Contains(err.Error(), "secret") {
			t.Errorf("%s: %v", setting, err)
		}
	}
}
