package resp

import (
	"context"
	"io"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/tidwall/redcon"
)

// serve serves a backend until the test ends, and returns the address.
func serve(t testing.TB, backend Backend, opts Options) string {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	opts.Log = slog.New(slog.NewTextHandler(t.Output(), nil))
	ctx, cancel := context.WithCancel(context.Background())
	served := make(chan error)
	go func() { served <- New(backend, opts).Serve(ctx, l) }()
	t.Cleanup(func() { cancel(); must(t, <-served) })
	return l.Addr().String()
}

func connect(t *testing.T, opts redis.Options) *redis.Client {
	opts.MaxRetries, opts.ReadTimeout, opts.WriteTimeout = -1, time.Minute, time.Minute
	c := redis.NewClient(&opts)
	t.Cleanup(func() { c.Close() })
	return c
}

// encode is commands as a client sends them.
func encode(commands ...[]string) (b []byte) {
	for _, words := range commands {
		b = redcon.AppendArray(b, len(words))
		for _, word := range words {
			b = redcon.AppendBulkString(b, word)
		}
	}
	return b
}

// exchange sends bytes, and returns all that comes back until the server hangs up.
func exchange(t *testing.T, addr string, sent []byte) string {
	conn, err := net.Dial("tcp", addr)
	must(t, err)
	defer conn.Close()
	must(t, conn.SetDeadline(time.Now().Add(time.Minute)))
	go conn.Write(sent) // fails if the server hangs up early, as some tests intend
	got, err := io.ReadAll(conn)
	if os.IsTimeout(err) {
		t.Fatalf("the server did not hang up, after %.200q", got)
	}
	return string(got)
}

// tool finds one of Redis's own programs.
func tool(t *testing.T, name string) string {
	path, err := exec.LookPath(name)
	if err != nil && os.Getenv("CI") != "true" {
		t.Skipf("%s is not installed (Debian: apt-get install redis-server redis-tools)", name)
	}
	must(t, err)
	return path
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func refused(t *testing.T, err error, prefix string) {
	t.Helper()
	if !redis.HasErrorPrefix(err, prefix) {
		t.Errorf("got the error %v, want %s", err, prefix)
	}
}
