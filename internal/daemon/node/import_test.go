package node_test

import (
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
)

func TestTheFirstImportKeepsDeadlines(t *testing.T) {
	d := enroll(t, newAuthority(t), "a").found(`{"key":"gone","doc":{},"expires":"2001-01-01T00:00:00Z"}
{"key":"hold","doc":{},"expires":"2201-01-01T00:00:00Z"}
{"key":"kept","doc":{}}`)
	page, err := d.Scan(t.Context(), api.Query{Limit: 10})
	must(t, err)
	deadline := time.Date(2201, 1, 1, 0, 0, 0, 0, time.UTC)
	if docs := page.Docs; len(docs) != 2 || docs[0].Expires == nil || !docs[0].Expires.Equal(deadline) || docs[1].Expires != nil {
		t.Errorf("the documents are %+v", docs)
	}
}
