package httpapi_test

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/tidwall/gjson"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/client"
	"github.com/tidewater-freight/tideline/internal/daemon/node"
	"github.com/tidewater-freight/tideline/internal/server/httpapi"
	"github.com/tidewater-freight/tideline/internal/server/token"
	"github.com/tidewater-freight/tideline/internal/storage/backup"
	"github.com/tidewater-freight/tideline/internal/storage/store"
	"github.com/tidewater-freight/tideline/lab/nodetest"
)

var photo = strings.Repeat("a photo of a dented box, ", 4000)

// stored lists the files that have blobs on a node's disk.
func (c caller) stored() []string {
	names, _ := filepath.Glob(filepath.Join(c.DataDir(), "files", "*"))
	return names
}

func (c caller) awaitFile(key, want string) {
	c.Helper()
	nodetest.Eventually(c, "the file can be read", func() bool {
		got := c.do("GET /v1/files/"+key, "")
		return got.status == 200 && got.body == want
	})
}

func (c caller) figure(path string) int64 {
	return gjson.Get(c.do("GET /v1/status", "").body, path).Int()
}

func TestAFileComesBackWholeOrInPart(t *testing.T) {
	t.Parallel()
	c := caller{t, nodetest.Found(t)}
	c.do("GET /v1/files/a/1", "").refused(404, "not_found")
	first := c.do("POST /v1/files/a/1", photo, "Idempotency-Key: once").is(200, fmt.Sprintf(`"sha256":"%x","size":%d`, sha256.Sum256([]byte(photo)), len(photo)))
	upload := first.field("upload")
	c.do("POST /v1/files/a/1", photo, "Idempotency-Key: once").is(200, upload, first.field("change"))
	c.do("POST /v1/files/a/1", "other", "Idempotency-Key: once").refused(422, "idempotency_mismatch")
	c.do("POST /v1/files/a", "").is(200, `"size":0`)
	c.do("POST /v1/files/b", "b").is(200)

	c.awaitFile("a/1", photo)
	c.awaitFile("a", "")
	if got := c.do("GET /v1/files/a/1", "", "Range: bytes=16380-16399").is(206).body; got != photo[16380:16400] {
		t.Errorf("a range across two blocks is %q", got)
	}
	c.do("GET /v1/files/a/1", "", `If-None-Match: "`+upload+`"`).is(304)
	c.do("GET /v1/files/a/1", "", "If-None-Match: "+upload).is(304)
	c.do("GET /v1/docs/a/1", "").is(404)
	c.do("GET /v1/files?prefix=a&limit=1", "").is(200, `"key":"a"`, `"next":"a"`)
	c.do("GET /v1/files?prefix=a&limit=1&after=a", "").is(200, `"key":"a/1"`, `"node":"alpha"`, `"next":null`)

	c.do("POST /v1/files/a/1", photo).is(200)
	c.do("GET /v1/files/a/1?upload="+upload, "").is(404)
	for _, key := range []string{"a", "a/1", "b", "never"} {
		c.do("DELETE /v1/files/"+key, "").is(200)
		c.do("GET /v1/files/"+key, "").is(404)
	}
	nodetest.Eventually(t, "no bytes are left, of the refused uploads either", func() bool { return len(c.stored()) == 0 })
}

func TestBadRequestsForFilesChangeNothing(t *testing.T) {
	t.Parallel()
	c := caller{t, nodetest.Found(t)}
	c.do("POST /v1/files/", "x").refused(400, "bad_key")
	c.do("POST /v1/files/a%00b", "x").refused(400, "bad_key")
	c.do("POST /v1/files/a?copies=3", "x").refused(400, "bad_request")
	c.do("POST /v1/files/a", "x", "If-None-Match: *").refused(400, "bad_request")
	c.do("POST /v1/files/a", "x", "Content-Encoding: gzip").refused(400, "bad_request")
	c.do("DELETE /v1/files/a?upload=", "").refused(400, "bad_request")
	for size, want := range map[int]int{api.MaxFileBytes + 1: 413, 100: 400} { // neither body ever comes whole
		conn, err := net.Dial("tcp", strings.TrimPrefix(c.URL, "http://"))
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		fmt.Fprintf(conn, "POST /v1/files/a HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\nsome", size)
		_ = conn.(*net.TCPConn).CloseWrite()
		resp, err := http.ReadResponse(bufio.NewReader(conn), nil)
		if err != nil || resp.StatusCode != want {
			t.Fatalf("a part of %d bytes got %v, %v", size, resp, err)
		}
		resp.Body.Close()
	}
	if c.do("GET /v1/files", "").is(200, `"files":[]`); len(c.stored()) > 0 {
		t.Errorf("the disk has %v", c.stored())
	}
}

func TestAFileIsUnsharedUntilItsKeepersHaveIt(t *testing.T) {
	t.Parallel()
	alpha, beta, gamma := nodetest.Three(t)
	a, b, g := caller{t, alpha}, caller{t, beta}, caller{t, gamma}
	beta.Stop()
	gamma.Stop()
	a.do("POST /v1/files/f?copies=2&wait=100ms", photo).is(202, `"copies":1`)
	if got := a.figure("unshared.files"); got != 1 {
		t.Errorf("%d files are unshared", got)
	}
	alpha.Stop()
	beta.Start()
	gamma.Start()
	b.do("POST /v1/files/f?copies=2&wait=1m", "a rival").is(200, `"copies":2`)
	alpha.Start()
	nodetest.Eventually(t, "both are shared, and one has lost", func() bool {
		return a.figure("unshared.files") == 0 && strings.Contains(g.do("GET /v1/files", "").body, "conflicts")
	})
	alpha.Stop()
	g.awaitFile("f", "a rival")
	lost := gjson.Get(g.do("GET /v1/files", "").body, "files.0.conflicts.0.upload").Str
	g.awaitFile("f?upload="+lost, photo)

	g.do("DELETE /v1/files/f?copies=2&wait=1m", "").is(200)
	alpha.Start()
	nodetest.Eventually(t, "it has left every disk", func() bool { return len(a.stored())+len(b.stored())+len(g.stored()) == 0 })
	a.do("GET /v1/files/f", "").is(404)
}

func TestAFileWhoseHoldersAreAwayIsNotAbsent(t *testing.T) {
	t.Parallel()
	alpha, beta, gamma := nodetest.Three(t)
	change := caller{t, alpha}.do("POST /v1/files/f?copies=2&wait=1m", photo).is(200).field("change")
	readers := []caller{{t, beta}, {t, gamma}}
	if len(readers[0].stored()) > 0 {
		readers[0], readers[1] = readers[1], readers[0]
	}
	reader := readers[0]
	reader.do("GET /v1/files?prefix=f", "", api.HeaderAfter+": "+change).is(200, `"key":"f"`)
	alpha.Stop()
	readers[1].Stop()
	nodetest.Eventually(t, "it says why", func() bool {
		got := reader.do("GET /v1/files/f?wait=0s", "")
		if got.status != 202 {
			got.refused(503, "unavailable").is(503, "in touch")
		}
		return got.has("Retry-After", "1").status == 503
	})
	alpha.Start()
	reader.awaitFile("f", photo)
}

func TestABackupAndAVerificationCoverFiles(t *testing.T) {
	t.Parallel()
	alpha, beta, gamma := nodetest.Three(t)
	var change []string
	for _, d := range []*nodetest.Depot{alpha, beta, gamma} {
		change = append(change, caller{t, d}.do("POST /v1/files/"+d.Node.Name()+"?copies=2&wait=1m", photo+d.Node.Name()).is(200).field("change"))
	}
	a := caller{t, alpha}
	a.do("POST /v1/files/erased", "a secret").is(200)
	a.do("DELETE /v1/files/erased", "", api.HeaderAfter+": "+strings.Join(change, ",")).is(200)
	var saved bytes.Buffer
	if err := alpha.Client.Backup(t.Context(), &saved); err != nil || bytes.Contains(saved.Bytes(), []byte("a secret")) {
		t.Fatalf("the backup has the erased file, or failed: %v", err)
	}
	if s, err := backup.Check(bytes.NewReader(saved.Bytes())); err != nil || s.Files != 3 || s.FilesLacking != 0 {
		t.Fatalf("the backup is %+v, %v", s, err)
	}
	for _, d := range []*nodetest.Depot{alpha, beta, gamma} {
		d.Stop()
		if err := os.RemoveAll(filepath.Join(d.DataDir(), "files")); err != nil {
			t.Fatal(err)
		}
	}
	if err := os.RemoveAll(alpha.DataDir()); err != nil {
		t.Fatal(err)
	} else if _, err := node.Restore(t.Context(), alpha.DataDir(), &saved); err != nil {
		t.Fatal(err)
	}
	alpha.Start()
	beta.Start()
	gamma.Start()
	caller{t, gamma}.awaitFile("beta", photo+"beta")

	alpha.Stop()
	isDamaged := func() (found bool) {
		_, _ = node.Verify(t.Context(), alpha.DataDir(), func(f store.Finding) { found = found || f.Part == "files" && f.Err != nil })
		return found
	}
	if isDamaged() {
		t.Error("sound files are called damaged")
	}
	if err := os.Truncate(a.stored()[0], 20_000); err != nil || !isDamaged() {
		t.Errorf("a file that is cut short passes: %v", err)
	}
	for _, lost := range []string{a.stored()[0], filepath.Join(alpha.DataDir(), "files")} {
		if err := os.RemoveAll(lost); err != nil || !isDamaged() {
			t.Errorf("a folder that has lost %s passes: %v", lost, err)
		}
	}
	alpha.Start()
	for _, key := range []string{"alpha", "beta", "gamma"} {
		a.do("DELETE /v1/files/"+key, "").is(200)
	}
	nodetest.Eventually(t, "no bytes are left", func() bool { return len(a.stored()) == 0 })
	if alpha.Stop(); isDamaged() {
		t.Error("files that have been erased are missed")
	}
}

func TestAnAlarmNamesNoFileToATokenForOtherKeys(t *testing.T) {
	t.Parallel()
	c := caller{t, nodetest.Found(t)}
	c.do("POST /v1/files/pay/1", "secret").is(200)
	ada := "Authorization: Bearer " + c.do("POST /v1/tokens", `{"name":"ada","role":"read","prefixes":["ada/"]}`).is(200).field("secret")
	all := "Authorization: Bearer " + c.do("POST /v1/tokens", `{"name":"all","role":"read"}`).is(200).field("secret")
	c.restartWith(httpapi.Options{Tokens: token.NoFile()})
	var status string
	nodetest.Eventually(t, "the file is lost", func() bool {
		if !strings.Contains(status, string(api.AlarmDamageFound)) { // after that, the node needs the folder to try to mend it
			copies, _ := filepath.Glob(filepath.Join(c.DataDir(), "files", "*")) // the pattern is valid
			for _, name := range copies {
				if err := os.RemoveAll(name); err != nil {
					t.Fatal(err)
				}
			}
		}
		c.do("GET /v1/files/pay/1?wait=0s", "", all)
		status = c.do("GET /v1/status", "", ada).body
		return strings.Contains(status, string(api.AlarmFilesLost))
	})
	if strings.Contains(status, "pay/1") {
		t.Errorf("a token for other keys is told %s", gjson.Get(status, "alarms"))
	}
	for range 20 { // each read tries the damaged copy again, and the alarm must stay up meanwhile
		c.do("GET /v1/files/pay/1?wait=0s", "", all)
		c.do("GET /v1/status", "", all).is(200, "pay/1")
	}
}

func TestATokensPrefixesBindFiles(t *testing.T) {
	t.Parallel()
	c := caller{t, nodetest.Found(t)}
	c.do("POST /v1/files/pay/1", "secret").is(200)
	ada := "Authorization: Bearer " + c.do("POST /v1/tokens", `{"name":"ada","role":"write","prefixes":["ada/"]}`).is(200).field("secret")
	c.restartWith(httpapi.Options{Tokens: token.NoFile()})
	c.do("POST /v1/files/ada/1", "secret", ada).is(200)
	c.do("GET /v1/files/ada/1", "", ada).is(200, "secret")
	c.do("GET /v1/files?prefix=ada/", "", ada).is(200, "ada/1")
	for _, line := range []string{"GET /v1/files/pay/1", "POST /v1/files/pay/1", "DELETE /v1/files/pay/1", "GET /v1/files", "GET /v1/files?prefix=a"} {
		c.do(line, "", ada).refused(403, "forbidden")
	}
}

func TestTheClientGoesOnFromWhereADownloadBroke(t *testing.T) {
	t.Parallel()
	depot := nodetest.Found(t)
	target, _ := url.Parse(depot.URL)
	var ranges []string
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.ErrorLog, proxy.FlushInterval = log.New(io.Discard, "", 0), -1
	proxy.ModifyResponse = func(resp *http.Response) error {
		if ranges = append(ranges, resp.Request.Header.Get("Range")); resp.Request.Method == http.MethodGet {
			resp.Body = struct {
				io.Reader
				io.Closer
			}{io.LimitReader(resp.Body, 40_000), resp.Body}
		}
		return nil
	}
	flaky := httptest.NewServer(proxy)
	c := client.New(flaky.URL)
	var got strings.Builder
	_, err := c.PutFile(t.Context(), "f", iotest.HalfReader(strings.NewReader(photo))) // of a length that is not known
	if err == nil {
		_, err = c.GetFile(t.Context(), "f", &got)
	}
	if flaky.Close(); err != nil || got.String() != photo || strings.Join(ranges, ",") != ",,bytes=40000-,bytes=80000-" {
		t.Errorf("%d bytes came by the ranges %q: %v", got.Len(), ranges, err)
	}
}
