package httpapi_test

import (
	"context"
	"fmt"
	"io"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/server/httpapi"
	"github.com/tidewater-freight/tideline/lab/nodetest"
)

// slowReader calls a function as it takes each piece of an answer.
type slowReader struct {
	*httptest.ResponseRecorder
	took func(piece string)
}

func (r slowReader) Write(p []byte) (int, error) {
	r.took(string(p))
	return len(p), nil
}

func TestARevokedTokensWatchEndsInTheMiddleOfAnEvent(t *testing.T) {
	c := alone(t)
	secret := c.do("POST /v1/tokens", `{"name":"page","role":"read"}`).is(200).field("secret")
	doc := fmt.Sprintf(`{"text":%q}`, strings.Repeat("x", 300<<10))
	parts := 0
	client := slowReader{httptest.NewRecorder(), func(piece string) {
		switch {
		case strings.Contains(piece, "event: ready"):
			c.do("POST /v1/batch", `{"edits":[{"op":"put","key":"a","doc":`+doc+`},{"op":"put","key":"b","doc":`+doc+`}]}`).is(200)
		case strings.Contains(piece, "event: change"):
			if parts++; parts > 1 {
				t.Fatal("the watch sent a document after its token was revoked")
			}
			c.do("DELETE /v1/tokens/page", "").is(200)
		}
	}}
	httpapi.New(c.Node, httpapi.Options{}).ServeHTTP(client, httptest.NewRequest("GET", "http://localhost/v1/watch?docs=true&token="+secret, nil))
	if parts != 1 {
		t.Errorf("%d parts were sent", parts)
	}
}

// slowBody calls a function before it gives its text.
type slowBody struct {
	io.Reader
	first func()
}

func (b *slowBody) Read(p []byte) (int, error) {
	if b.first != nil {
		b.first()
		b.first = nil
	}
	return b.Reader.Read(p)
}

// slowGet calls a function before it reads.
type slowGet struct {
	httpapi.Backend
	first func()
}

func (b slowGet) Get(ctx context.Context, key string) (api.Doc, api.View, error) {
	b.first()
	return b.Backend.Get(ctx, key)
}

func TestARequestThatWasBegunWithATokenFailsOnceThatIsRevoked(t *testing.T) {
	c := alone(t)
	c.do("PUT /v1/docs/k", `{}`).is(200)
	revoke := func() { c.do("DELETE /v1/tokens/stolen", "").is(200) }
	for _, sent := range [][3]string{{"POST", "/v1/tokens", `{"name":"heir","role":"admin"}`}, {"PUT", "/v1/docs/k", `{"x":1}`}, {"GET", "/v1/docs/k"}} {
		secret := c.do("POST /v1/tokens", `{"name":"stolen","role":"admin"}`).is(200).field("secret")
		answer, request := httptest.NewRecorder(), httptest.NewRequest(sent[0], "http://localhost"+sent[1], &slowBody{strings.NewReader(sent[2]), revoke})
		request.Header.Set("Authorization", "Bearer "+secret)
		httpapi.New(slowGet{c.Node, revoke}, httpapi.Options{}).ServeHTTP(answer, request)
		if answer.Code != 401 {
			t.Errorf("%s %s answered %d: %s", sent[0], sent[1], answer.Code, answer.Body)
		}
	}
}

func TestALimitedTokenCannotTakeEveryChangeFeed(t *testing.T) {
	c := alone(t)
	bearer := "Authorization: Bearer " + c.do("POST /v1/tokens", `{"name":"page","role":"read","prefixes":["gate/"]}`).is(200).field("secret")
	for i := range api.MaxFeeds {
		c.do(fmt.Sprint("GET /v1/changes?prefix=gate/", i), "", bearer)
	}
	c.do("GET /v1/changes?prefix=gate/0", "", bearer).is(200)
	c.do("GET /v1/changes?prefix=gate/", "", bearer).is(200)
	c.do("GET /v1/changes?prefix=booking/", "").is(200)
}

func TestReadersCannotTakeEveryChangeFeedFromAnAdmin(t *testing.T) {
	c := alone(t)
	bearer := "Authorization: Bearer " + c.do("POST /v1/tokens", `{"name":"board","role":"read"}`).is(200).field("secret")
	var cursor string
	for i := range api.MaxFeeds {
		cursor = c.do(fmt.Sprint("GET /v1/changes?prefix=log/", i), "", bearer).is(200).field("next")
	}
	last := fmt.Sprint("GET /v1/changes?prefix=log/", api.MaxFeeds-1, "&since=", cursor)
	c.do("GET /v1/changes?prefix=gate/", "", bearer).is(409)
	box := "GET /v1/changes?prefix=box/&since=" + c.do("GET /v1/changes?prefix=box/", "").is(200).field("next")

	c.do("DELETE /v1/changes?prefix=log/", "", bearer).is(403)
	c.do("DELETE /v1/changes", "").is(400)
	c.do("DELETE /v1/changes?prefix=box&dry_run=true", "").is(200, `{"prefixes":["box/"]}`)
	c.do(last, "", bearer).is(200)
	c.do("DELETE /v1/changes?prefix=log/", "").is(200)
	c.do(last, "", bearer).is(410)
	c.do(box, "", bearer).is(200)
	c.do("GET /v1/changes?prefix=gate/", "", bearer).is(200)
	c.do("DELETE /v1/changes?prefix=&dry_run=true", "").is(200, `{"prefixes":["box/","gate/"]}`)
}

// waitingNode calls a function after the server has passed each change on.
type waitingNode struct {
	httpapi.Backend
	meanwhile func()
}

func (b waitingNode) Write(ctx context.Context, edits []api.Edit, key string) (api.Receipt, error) {
	b.meanwhile()
	return b.Backend.Write(ctx, edits, key)
}

func (b waitingNode) Discard(ctx context.Context, id, key string) (api.Receipt, error) {
	b.meanwhile()
	return b.Backend.Discard(ctx, id, key)
}

func (b waitingNode) Revoke(ctx context.Context, name, serial string) error {
	b.meanwhile()
	return b.Backend.Revoke(ctx, name, serial)
}

func (b waitingNode) ChangeSettings(ctx context.Context, group string, decide func(map[string]string) (map[string]*string, error)) error {
	b.meanwhile()
	return b.Backend.ChangeSettings(ctx, group, decide)
}

func TestAChangeThatWaitsInTheNodeFailsOnceItsTokenIsRevoked(t *testing.T) {
	_, beta := nodetest.Raced(t)
	c := caller{t, beta}
	node := waitingNode{c.Node, func() { c.do("DELETE /v1/tokens/stolen", "").is(200) }}
	for _, sent := range [][3]string{
		{"DELETE", "/v1/docs/crane/1"}, {"POST", "/v1/quarantine/discard?prefix=dock/1"},
		{"POST", "/v1/tokens", `{"name":"heir","role":"admin"}`}, {"POST", "/v1/members/alpha/revoke?serial=1"},
	} {
		answer, request := httptest.NewRecorder(), httptest.NewRequest(sent[0], "http://localhost"+sent[1], strings.NewReader(sent[2]))
		request.Header.Set("Authorization", "Bearer "+c.do("POST /v1/tokens", `{"name":"stolen","role":"admin"}`).is(200).field("secret"))
		if httpapi.New(node, httpapi.Options{}).ServeHTTP(answer, request); answer.Code != 401 {
			t.Errorf("%s %s answered %d: %s", sent[0], sent[1], answer.Code, answer.Body)
		}
	}
	c.do("GET /v1/docs/crane/1", "").is(200)
	c.do("GET /v1/quarantine/counts", "").is(200, `"total":2`)
	c.do("GET /v1/tokens", "").is(200, `"tokens":[]`)
}
