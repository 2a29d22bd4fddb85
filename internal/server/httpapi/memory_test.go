package httpapi_test

import (
	"context"
	"fmt"
	"io"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/server/budget"
	"github.com/tidewater-freight/tideline/internal/server/httpapi"
)

func TestSlowReadersHoldNoMoreThanTheBudget(t *testing.T) {
	c := alone(t)
	const docBytes, budgetBytes = 500_000, 4 << 20
	c.do("PUT /v1/docs/large", fmt.Sprintf(`{"text":%q}`, strings.Repeat("x", docBytes))).is(200)
	c.do("PUT /v1/docs/small", `{}`).is(200)
	server := httpapi.New(c.Node, httpapi.Options{Budget: budget.New(2 * budgetBytes)})
	get := func(path string, meanwhile func()) int {
		meanwhile = sync.OnceFunc(meanwhile) // an answer may go in several pieces
		client := slowReader{httptest.NewRecorder(), func(string) { meanwhile() }}
		server.ServeHTTP(client, httptest.NewRequest("GET", "http://localhost"+path, nil))
		return client.Code
	}
	for _, path := range []string{"/v1/docs", "/v1/docs/large", "/v1/changes"} {
		// Each client is still taking its answer when the next one asks.
		served := map[int]int{}
		var ask func(clients int)
		ask = func(clients int) {
			if clients == 0 {
				served[-get("/v1/docs/small", func() {})]++
				return
			}
			served[get(path, func() { ask(clients - 1) })]++
		}
		ask(20)
		if served[200] == 0 || served[200] > budgetBytes/docBytes || served[200]+served[503] != 20 || served[-200] != 1 {
			t.Errorf("%s: the answers were %v, where a negative one is to a small read", path, served)
		}
	}
}

func TestLargeWritesAreParsedInTurnEvenIfTheirClientsHangUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var inside atomic.Int32
		disk := make(chan struct{})
		server := httpapi.New(writer{write: func() { inside.Add(1); <-disk }}, httpapi.Options{Budget: budget.New(8 << 20)})
		doc := `{` + strings.Repeat(`"a":0,`, 10_000) + `"b":0}`
		var clients sync.WaitGroup
		for range 5 {
			ctx, hangUp := context.WithCancel(t.Context())
			clients.Go(func() {
				server.ServeHTTP(httptest.NewRecorder(), httptest.NewRequestWithContext(ctx, "PUT", "http://localhost/v1/docs/k", strings.NewReader(doc)))
			})
			synctest.Wait()
			hangUp()
		}
		if n := inside.Load(); n != 1 {
			t.Errorf("%d were parsed at once, and there is room for one", n)
		}
		close(disk)
		clients.Wait()
	})
}

// alarmed is a node with an alarm that names a key.
type alarmed struct{ httpapi.Backend }

func (alarmed) Status(context.Context, bool) (api.Status, error) {
	return api.Status{Alarms: []string{fmt.Sprintf("too large: %.300q. Shrink them", []string{"payroll/1", "payroll/2"})}}, nil
}

func TestAnAlarmNamesNoKeysToATokenThatIsLimitedToPrefixes(t *testing.T) {
	c := alone(t)
	for prefixes, names := range map[string]bool{`,"prefixes":["gate/"]`: false, ``: true} {
		secret := c.do("POST /v1/tokens", fmt.Sprintf(`{"name":"%v","role":"read"%s}`, names, prefixes)).is(200).field("secret")
		answer, request := httptest.NewRecorder(), httptest.NewRequest("GET", "http://localhost/v1/status", nil)
		request.Header.Set("Authorization", "Bearer "+secret)
		httpapi.New(alarmed{c.Node}, httpapi.Options{}).ServeHTTP(answer, request)
		if body := answer.Body.String(); strings.Contains(body, "payroll") != names || !strings.Contains(body, "Shrink them") {
			t.Errorf("with the prefixes %s: %s", prefixes, body)
		}
	}
}

// confirming is a node that counts how often it is told to ask other depots.
type confirming struct {
	httpapi.Backend
	asked int
}

func (c *confirming) ConfirmHandover(context.Context, time.Duration) (bool, error) {
	c.asked++
	return true, nil
}

func TestOnlyAnAdminHasAHandoverConfirmed(t *testing.T) {
	c := alone(t)
	for role, want := range map[string]int{"read": 403, "write": 403, "admin": 200} {
		secret := c.do("POST /v1/tokens", fmt.Sprintf(`{"name":%q,"role":%[1]q}`, role)).is(200).field("secret")
		answer, request := httptest.NewRecorder(), httptest.NewRequest("GET", "http://localhost/v1/status?confirm=true", nil)
		request.Header.Set("Authorization", "Bearer "+secret)
		node := &confirming{Backend: c.Node}
		httpapi.New(node, httpapi.Options{}).ServeHTTP(answer, request)
		if answer.Code != want || node.asked > 0 != (want == 200) {
			t.Errorf("the %s role got %d, and the node asked %d times", role, answer.Code, node.asked)
		}
	}
}

// cutOff is a node whose waits for copies last until its link is closed.
type cutOff struct {
	writer
	link chan struct{}
}

func (c cutOff) AwaitCopies(context.Context, string, int, time.Duration) (int, error) {
	<-c.link
	return 1, nil
}

func TestAWriteThatWaitsKeepsNoMemoryThatItDoesNotUse(t *testing.T) {
	for _, c := range []struct {
		name         string
		padding      int
		room         int64 // for large bodies
		waitsForDisk bool
	}{
		{name: "small ones need no room", waitsForDisk: true},
		{name: "large ones keep only their size", padding: 100 << 10, room: 2 * api.MaxBatchBytes, waitsForDisk: true},
		{name: "none keeps any while it waits for copies", padding: 100 << 10, room: api.MaxBatchBytes},
	} {
		synctest.Test(t, func(t *testing.T) {
			var made atomic.Int32
			link := make(chan struct{})
			server := httpapi.New(cutOff{writer{write: func() {
				if made.Add(1); c.waitsForDisk {
					<-link
				}
			}}, link}, httpapi.Options{})
			server.LimitLargeBodies(c.room)
			ctx, hangUp := context.WithCancel(t.Context())
			var clients sync.WaitGroup
			for range 16 {
				chunked := io.MultiReader(strings.NewReader(strings.Repeat(" ", c.padding) + `{"edits":[{"op":"delete","key":"k"}]}`))
				clients.Go(func() {
					server.ServeHTTP(httptest.NewRecorder(), httptest.NewRequestWithContext(ctx, "POST", "http://localhost/v1/batch?copies=2", chunked))
				})
			}
			synctest.Wait()
			if made.Load() != 16 {
				t.Errorf("%s: %d of 16 batches reached the node", c.name, made.Load())
			}
			hangUp()
			close(link)
			clients.Wait()
		})
	}
}

func TestUploadsThatStallHoldOnlyWhatTheyHaveSent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var made atomic.Int32
		server := httpapi.New(writer{write: func() { made.Add(1) }}, httpapi.Options{})
		ctx, hangUp := context.WithCancel(t.Context())
		var clients sync.WaitGroup
		send := func(end io.Reader) {
			body := io.MultiReader(strings.NewReader(`{"edits":[{"op":"delete","key":"k"}]}`+strings.Repeat(" ", 200<<10)), end)
			clients.Go(func() {
				server.ServeHTTP(httptest.NewRecorder(), httptest.NewRequestWithContext(ctx, "POST", "http://localhost/v1/batch", body))
			})
			synctest.Wait()
		}
		stalled, link := io.Pipe()
		for range 50 {
			send(stalled)
		}
		if send(strings.NewReader("")); made.Load() != 1 {
			t.Error("a large batch waits for uploads that have stalled")
		}
		hangUp()
		link.CloseWithError(io.ErrUnexpectedEOF)
		if clients.Wait(); made.Load() > 1 {
			t.Error("a body that broke off was taken for whole")
		}
	})
}

func TestABodyThatChangesPoolsComesWholeAndLeavesBothFree(t *testing.T) {
	c := alone(t)
	server := httpapi.New(c.Node, httpapi.Options{})
	server.LimitLargeBodies(api.MaxDocBytes - 128<<10) // enough only with all of the other pool
	server.LimitArrivedBodies(128 << 10)
	for _, size := range []int{64<<10 - 1, 64 << 10, 128 << 10, 192 << 10, 192<<10 + 1, 900_000, 900_000} {
		var text strings.Builder
		for text.Len() < size {
			fmt.Fprint(&text, text.Len(), " ")
		}
		doc := `{"t":"` + text.String()[:size-len(`{"t":""}`)] + `"}`
		answer := httptest.NewRecorder()
		server.ServeHTTP(answer, httptest.NewRequestWithContext(t.Context(), "PUT", "http://localhost/v1/docs/k", io.MultiReader(strings.NewReader(doc))))
		if got, _, err := c.Client.Get(t.Context(), "k"); string(got.Doc) != doc {
			t.Fatalf("a body of %d bytes got %d, and reads as %d bytes: %v", size, answer.Code, len(got.Doc), err)
		}
	}
}
