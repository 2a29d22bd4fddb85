package cli

import (
	"testing"

	"github.com/tidewater-freight/tideline/api"
)

func TestTheListShowsWhatARetryWouldDo(t *testing.T) {
	for want, entry := range map[string]api.QuarantineEntry{
		`{"ship":"Bea"}`:           {Doc: []byte(`{"ship":"Bea"}`)},
		`{"ship":"Bea"} (ttl 30s)`: {Doc: []byte(`{"ship":"Bea"}`), TTL: "30s"},
		`(deletes the document)`:   {Doc: []byte(`{}`), Deletes: true},
	} {
		if got := effectOfRetry(entry); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}
