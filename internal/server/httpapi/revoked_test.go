package httpapi_test

import (
	"fmt"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/tidewater-freight/tideline/internal/server/httpapi"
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
