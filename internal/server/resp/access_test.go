package resp

import (
	"bytes"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/server/token"
	"github.com/tidewater-freight/tideline/lab/nodetest"
)

func TestTokensOverTLS(t *testing.T) {
	ctx, file := t.Context(), filepath.Join(t.TempDir(), "tokens")
	reader, err := token.Issue(file, "screen", token.Read)
	must(t, err)
	readerOnly, err := os.ReadFile(file)
	must(t, err)
	writer, err := token.Issue(file, "gate", token.Write)
	must(t, err)
	tokens, err := token.Load(file)
	must(t, err)
	lender := httptest.NewTLSServer(nil) // of a certificate for 127.0.0.1
	lender.Close()
	addr := serve(t, nodetest.Found(t).Node, Options{Tokens: tokens, TLS: &tls.Config{Certificates: lender.TLS.Certificates}})
	as := func(secret string, protocol int) *redis.Client {
		trust := lender.Client().Transport.(*http.Transport).TLSClientConfig
		return connect(t, redis.Options{Addr: addr, TLSConfig: trust, Password: secret, Protocol: protocol})
	}

	gate := as(writer, 3)
	must(t, gate.HSet(ctx, "a", "x", 1).Err())
	refused(t, as("", 3).HGet(ctx, "a", "x").Err(), "NOAUTH")
	refused(t, as("guess", 3).HGet(ctx, "a", "x").Err(), "WRONGPASS")
	screen := as(reader, 2)
	refused(t, screen.HSet(ctx, "a", "x", 2).Err(), "NOPERM")
	p := screen.TxPipeline()
	p.Del(ctx, "a")
	if _, err := p.Exec(ctx); err == nil {
		t.Error("a reader's transaction deleted")
	}
	if x := screen.HGet(ctx, "a", "x"); x.Val() != "1" {
		t.Error(x)
	}

	must(t, os.WriteFile(file, readerOnly, 0o600))
	must(t, tokens.Reload())
	refused(t, gate.HSet(ctx, "a", "x", 3).Err(), "NOAUTH")
}

func TestATokenMayReadMoreThanItWrites(t *testing.T) {
	ctx, d, c := start(t)
	must(t, c.HSet(ctx, "crane/7", "x", 1).Err())
	issued, err := d.Client.IssueToken(ctx, api.Token{Name: "gate", Role: "write", WritePrefixes: []string{"gate/"}})
	must(t, err)
	gate := connect(t, redis.Options{Addr: c.Options().Addr, Password: issued.Secret})
	must(t, gate.HGet(ctx, "crane/7", "x").Err())
	must(t, gate.HSet(ctx, "gate/1", "x", 1).Err())
	for _, command := range [][]any{{"HSET", "crane/7", "x", 2}, {"DEL", "gate/1", "crane/7"}, {"HINCRBYFLOAT", "crane/7", "x", 0.5}, {"EXPIRE", "crane/7", 1}} {
		refused(t, gate.Do(ctx, command...).Err(), "NOPERM")
	}
}

func TestAStrangerCanOnlyLogIn(t *testing.T) {
	file := filepath.Join(t.TempDir(), "tokens")
	secret, err := token.Issue(file, "gate", token.Write)
	must(t, err)
	tokens, err := token.Load(file)
	must(t, err)
	addr, quit := serve(t, nodetest.Found(t).Node, Options{Tokens: tokens}), []string{"QUIT"}
	for name := range commands {
		got := exchange(t, addr, encode([]string{name}, quit))
		if name != "auth" && name != "quit" && !strings.HasPrefix(got, "-NOAUTH") {
			t.Errorf("%s answered %q", name, got)
		}
	}
	large := []string{"HSET", "a", "x", strings.Repeat("x", 4*maxStrangerBytes)}
	if got := exchange(t, addr, encode(large, quit)); strings.Contains(got, "+OK") {
		t.Errorf("a stranger's large command was read through: %q", got)
	}
	if got := exchange(t, addr, encode([]string{"AUTH", secret}, large, quit)); got != "+OK\r\n:1\r\n+OK\r\n" {
		t.Errorf("after AUTH: %q", got)
	}
}

func TestAWebPageCannotPostCommands(t *testing.T) {
	_, d, c := start(t)
	browser := http.Client{Timeout: time.Minute}
	body := encode([]string{"HSET", "a", "x", "1"}, []string{"QUIT"})
	if _, err := browser.Post("http://"+c.Options().Addr, "text/plain", bytes.NewReader(body)); err == nil {
		t.Fatal("the answer was HTTP")
	}
	posted := append([]byte("POST / HTTP/1.1\r\nHost: localhost\r\n\r\n"), body...)
	if got := exchange(t, c.Options().Addr, posted); got != "-"+string(errInline)+"\r\n" {
		t.Errorf("answered %q", got)
	}
	wantDoc(t, d, "a", "")
}

func TestHostileFramesEndTheConnection(t *testing.T) {
	ctx, _, c := start(t)
	for _, frame := range []string{
		"*1\r\n$-2\r\nxx\r\n",
		"*1\r\n$9223372036854775807\r\nxx",
		"*1\r\n$999999999\r\n" + strings.Repeat("x", maxCommandBytes),
		"*999999999999\r\n" + strings.Repeat("$0\r\n\r\n", maxCommandBytes/6),
	} {
		if got := exchange(t, c.Options().Addr, []byte(frame)); got != "" && !strings.HasPrefix(got, "-ERR Protocol error") {
			t.Errorf("%.30q was answered with %q", frame, got)
		}
	}
	must(t, c.Ping(ctx).Err())
}

// recorder is a connection that only takes replies.
type recorder struct {
	net.Conn
	got     bytes.Buffer
	largest int
}

func (r *recorder) SetWriteDeadline(time.Time) error { return nil }
func (r *recorder) SetReadDeadline(time.Time) error  { return nil }
func (r *recorder) Read([]byte) (int, error)         { return 0, io.EOF }

func (r *recorder) Write(b []byte) (int, error) {
	r.largest = max(r.largest, len(b))
	return r.got.Write(b)
}

// converse gives a session bytes that came in one read. It returns the replies,
// and the most of them that the session held at once.
func converse(t *testing.T, backend Backend, sent []byte) (replies string, held int) {
	var conn recorder
	New(backend, Options{}).newSession(t.Context(), &conn).consume(sent)
	return conn.got.String(), conn.largest
}

func TestRepliesDoNotPileUp(t *testing.T) {
	const size, times = 100_000, 100
	sent := encode([]string{"HSET", "a", "x", strings.Repeat("x", size)})
	read := encode([]string{"HGET", "a", "x"})
	writeAndRead := encode([]string{"MULTI"}, []string{"HSET", "b", "x", "1"}, []string{"HGET", "a", "x"}, []string{"EXEC"})
	sent = append(append(sent, bytes.Repeat(read, times)...), bytes.Repeat(writeAndRead, times)...)
	if got, held := converse(t, nodetest.Found(t).Node, sent); len(got) < 2*size*times || held > size+flushBytes {
		t.Errorf("%d bytes of replies, %d of them at once", len(got), held)
	}
}

func FuzzSession(f *testing.F) {
	f.Add(encode([]string{"HELLO", "3", "AUTH", "a", "b"}, []string{"SCAN", "0", "MATCH", `a[^b-c]\**`, "COUNT", "2"}))
	f.Add(encode([]string{"MULTI"}, []string{"HSET", "a", "x", "1"}, []string{"HINCRBY", "a", "x", "2"}, []string{"HMGET", "a", "x"}, []string{"EXEC"}))
	f.Add([]byte("\r\n*0\r\n*1\r\n$-2\r\n"))
	alpha := nodetest.Found(quiet{f})
	f.Fuzz(func(t *testing.T, sent []byte) {
		if got, _ := converse(t, alpha.Node, sent); strings.HasPrefix(got, "-ERR internal") {
			t.Errorf("answered %q", got)
		}
	})
}

// quiet drops a node's log, which may not go to a testing.F once fuzzing has begun.
type quiet struct{ testing.TB }

func (quiet) Output() io.Writer { return io.Discard }
