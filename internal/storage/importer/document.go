package importer

import (
	"encoding/json"
	"errors"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/storage/store"
)

// Document is a key with a JSON object.
type Document struct {
	// Oversized says that a merge has taken it past the limits of a write. A new swarm takes it all the same.
	Oversized bool            `json:"oversized,omitempty"`
	Key       string          `json:"key"`
	Doc       json.RawMessage `json:"doc"`
	// Expires is its deadline, if it has one. TTL gives one that counts from the import.
	Expires *time.Time `json:"expires,omitempty"`
	TTL     api.TTL    `json:"ttl,omitempty"`
	// Line is where it begins in its file.
	Line int `json:"-"`
}

// TimeLeft is how long the document has to live, in milliseconds, or zero if it has no deadline.
// One that is not live must be left out: to put it would bring back what has expired.
func (d Document) TimeLeft(now time.Time) (ms int64, live bool) {
	if d.Expires == nil {
		ms, _ = d.TTL.Millis(api.Put) // check has passed it
		return max(ms, 0), true
	}
	ms = d.Expires.UnixMilli() - now.UnixMilli()
	return ms, ms > 0
}

func (d Document) check() error {
	switch {
	case d.Key == "" || d.Doc == nil:
		return errors.New(`it needs a "key" and a "doc"`)
	case d.Expires != nil && d.TTL != "":
		return errors.New(`it has both "expires" and "ttl"`)
	case d.Expires != nil && d.Expires.UTC().Year() > 9999:
		return errors.New(`its "expires" is past the year 9999 in UTC; leave it out for a document that never expires`)
	}
	_, err := d.TTL.Millis(api.Put)
	return errors.Join(store.CheckKey(d.Key), err)
}
