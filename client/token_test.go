package client_test

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"github.com/tidewater-freight/tideline/client"
)

// wire answers in memory, and notes the scheme of each request that had a token.
type wire struct {
	redirectTo string
	tokensBy   []string
}

func (w *wire) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.Header.Get("Authorization") != "" {
		w.tokensBy = append(w.tokensBy, r.URL.Scheme)
	}
	answer := httptest.NewRecorder()
	if w.redirectTo != "" && r.URL.Scheme == "https" {
		http.Redirect(answer, r, w.redirectTo, http.StatusTemporaryRedirect)
	}
	answer.WriteString("{}")
	return answer.Result(), nil
}

func (w *wire) status(t *testing.T, url string, opts ...client.Option) error {
	_, err := client.New(url, append(opts, client.WithHTTPClient(&http.Client{Transport: w}))...).Status(t.Context())
	return err
}

func TestATokenLeavesTheMachineOnlyUnderTLS(t *testing.T) {
	token := client.WithToken("tl_secret")
	for url, isSafe := range map[string]bool{
		"https://oslo.example:7400": true, "http://127.0.0.1:7400": true, "localhost:7400": true, "http://[::1]:7400": true,
		"http://oslo.example:7400": false, "oslo.example:7400": false, "http://127.0.0.1.example": false,
	} {
		var w wire
		err := w.status(t, url, token)
		if isSent := len(w.tokensBy) > 0; isSent != isSafe || errors.Is(err, client.ErrCleartextToken) == isSafe {
			t.Errorf("%s: the token was sent by %q: %v", url, w.tokensBy, err)
		}
		if err := errors.Join(w.status(t, url), w.status(t, url, token, client.WithCleartextToken())); err != nil {
			t.Errorf("%s, with no token or with leave: %v", url, err)
		}
	}
}

func TestARedirectDoesNotExposeTheToken(t *testing.T) {
	w := wire{redirectTo: "http://oslo.example/v1/status"}
	if err := w.status(t, "https://oslo.example", client.WithToken("tl_secret")); err == nil || !slices.Equal(w.tokensBy, []string{"https"}) {
		t.Errorf("the token was sent by %q: %v", w.tokensBy, err)
	}
}
