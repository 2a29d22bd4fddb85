package derived

import (
	"cmp"
	"encoding/base64"
	"fmt"
	"slices"
	"strings"

	"github.com/syndtr/goleveldb/leveldb"

	"github.com/tidewater-freight/tideline/api"
)

var errGone = api.Errorf(api.CodeCursorGone, "this node cannot serve that cursor: it is another node's, or over %d days old, or the disk was replaced. Start again with none", cursorDays)

// cursor is a client's place in a feed.
type cursor struct {
	feed  string
	after uint64 // the last serial number that the client has been through
	// began is the feed's last serial number when the client started with no cursor.
	began uint64
	// issued is the feed's last serial number when the client was given this. The documents
	// that it has are those that the rows up to there record, so none of those may be lost.
	issued uint64
	// These name its lease.
	session string
	day     int64
	// walked is the next key of the client's walk, if its session is a bypass.
	walked string
}

// position is the serial number up to which the client needs no tombstones.
func (c cursor) position() uint64 { return max(c.after, c.began) }

const cursorFormat = "c1 %s %s %d %d %d %d"

func (c cursor) String() string {
	text := strings.ReplaceAll(fmt.Sprintf(cursorFormat, c.feed, c.session, c.day, c.after, c.began, c.issued), " ", "-")
	if c.walked != "" {
		text += "." + base64.RawURLEncoding.EncodeToString([]byte(c.walked))
	}
	return text
}

// parseCursor returns nil for an empty text.
func parseCursor(text string) (*cursor, error) {
	if text == "" {
		return nil, nil
	}
	place, key, _ := strings.Cut(text, ".")
	walked, _ := base64.RawURLEncoding.DecodeString(key) // what it cannot read, String does not give back
	c := cursor{walked: string(walked)}
	_, err := fmt.Sscanf(strings.ReplaceAll(place, "-", " "), cursorFormat, &c.feed, &c.session, &c.day, &c.after, &c.began, &c.issued)
	if err != nil || c.String() != text {
		return nil, api.Errorf(api.CodeBadRequest, `since must be the "next" of an earlier answer`)
	}
	return &c, nil
}

// lease covers the cursors that a feed issued in one session on one day. The feed
// keeps the tombstones that they need until the lease lapses.
//
// It also catches a disk that was put back from an older copy, or that lost its last commits. Such a feed draws
// the same serial numbers again for other changes, but it does so in a new session,
// and its lease for the old one ends where the copy was made.
type lease struct {
	Session string `json:"session"`
	Day     int64  `json:"day"`
	Oldest  uint64 `json:"oldest"` // the lowest position issued
	Newest  uint64 `json:"newest"` // the feed's last serial number at the latest issue
}

func (f *feed) leaseOf(c cursor) *lease {
	i := slices.IndexFunc(f.state.Leases, func(l lease) bool { return l.Session == c.session && l.Day == c.day })
	if i < 0 {
		return nil
	}
	return &f.state.Leases[i]
}

func (f *feed) honours(c cursor) bool {
	l := f.leaseOf(c)
	return l != nil && l.Oldest <= c.position() && max(c.position(), c.issued) <= l.Newest
}

// issue returns a cursor's text. It is valid once the batch is committed.
func (f *feed) issue(b *leveldb.Batch, c cursor) string {
	c.session = cmp.Or(f.state.Bypass, f.session)
	c.day = f.today()
	c.issued = f.state.Serial
	if f.honours(c) {
		return c.String()
	}
	if l := f.leaseOf(c); l != nil {
		l.Oldest = min(l.Oldest, c.position())
		l.Newest = c.issued
	} else {
		f.state.Leases = append(f.state.Leases, lease{Session: c.session, Day: c.day, Oldest: c.position(), Newest: c.issued})
	}
	putAbout(b, f.id, about{Feed: &f.state})
	return c.String()
}
