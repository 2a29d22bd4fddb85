package history

import (
	"cmp"
	"context"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/storage/blob"
	"github.com/tidewater-freight/tideline/internal/storage/record"
	"github.com/tidewater-freight/tideline/internal/storage/store"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

const (
	// A page ends once it has maxPageBytes, or once maxPassed records that have gone have been passed over.
	maxPageBytes, maxPassed = 256 << 10, 100_000
	// An answer lists at most maxListed segments of each kind.
	maxListed = 4096
	// A segment that cannot be read is expected for awaitedFor after it was made. Until then completeness ends before it, and afterwards starts after it.
	awaitedFor = 24 * time.Hour
)

// Query asks for a page of one key's records.
type Query struct {
	Key   string
	After record.Place // zero for the first page
	Limit int
}

// first is the least position that it wants.
func (q Query) first() string {
	return record.StartOf(q.Key) + string(q.After.Append(nil)) + "\x00"
}

// page gathers the first entries of several sources.
type page struct {
	entries      []record.Entry
	limit, bytes int
	// through, unless it is empty, is the last position up to which every source has been read.
	through string
}

// add reports false if the entry lies beyond the page.
func (p *page) add(e record.Entry) bool {
	if p.through != "" && e.Position > p.through {
		return false
	}
	if p.entries, p.bytes = append(p.entries, e), p.bytes+len(e.Body); len(p.entries) > 2*p.limit || p.bytes > 2*maxPageBytes {
		p.trim()
	}
	return true
}

func (p *page) endAt(position string) {
	if position != "" && (p.through == "" || position < p.through) {
		p.through = position
	}
}

func (p *page) trim() {
	slices.SortFunc(p.entries, record.Entry.Compare)
	p.entries = slices.CompactFunc(p.entries, func(a, b record.Entry) bool { return a.Position == b.Position })
	p.bytes = 0
	for i, e := range p.entries {
		if i == p.limit || p.bytes >= maxPageBytes {
			p.endAt(p.entries[i-1].Position)
		}
		if p.through != "" && e.Position > p.through {
			p.entries = p.entries[:i]
			return
		}
		p.bytes += len(e.Body)
	}
}

// finding is what one node has found. Times are in Unix milliseconds.
type finding struct {
	entries []record.Entry
	Through []byte `json:",omitempty"`
	// Searched has the tags of the segments that it has read.
	Searched []uint64       `json:",omitempty"`
	Erasures []view.Erasure `json:",omitempty"`
	// Outline is nil at a partial leaf, which is sent no reports.
	Outline *outline `json:",omitempty"`
	// Size and Sum are those of the encoded entries, which may come in several answers.
	Size int
	Sum  uint64
}

// outline is what one view says there is to find.
type outline struct {
	// Now is the time by which records expire.
	Now int64
	// Sites has from and until when each has recorded the key. Silent has the others.
	Sites  map[string][2]int64
	Silent []string `json:",omitempty"`
	Unread []hole   `json:",omitempty"`
}

// hole is a segment that has not been read.
type hole struct {
	Tag            uint64
	Site           string `json:",omitempty"` // empty if it may have any site's records
	Oldest, Newest int64
	IsAwaited      bool
}

// tag is enough of a segment's id to tell it from the others.
func (s *segment) tag() uint64 {
	var tag uint64
	id := blob.IDOf(s.Name)
	for _, b := range id[:8] {
		tag = tag<<8 | uint64(b)
	}
	return tag
}

// find searches some spools and this disk's segments.
func (b Book) find(ctx context.Context, q Query, stores []*store.Store) (f finding, about api.View, err error) {
	var batches []record.Batch
	for _, st := range stores { // before the view, since a record leaves the spool once its segment shows
		batches = append(batches, st.Records().Batches()...)
	}
	var all []segment
	var epochTime int64
	about, err = b.Front.Read(func(v *view.View) (err error) {
		if epochTime = v.EpochTime(); !b.Store.IsPartial() {
			f.Outline, err = b.outlineOf(ctx, v, q.Key)
		}
		if err == nil {
			all, err = segmentsIn(ctx, v)
		}
		if err == nil {
			f.Erasures, err = v.Erasures(q.Key)
		}
		return cmp.Or(b.Store.CheckRead(q.Key, false), err)
	})
	if err != nil {
		return f, about, err
	}
	p, start, first, horizon := page{limit: q.Limit}, record.StartOf(q.Key), q.first(), min(epochTime, b.now())
	isLive := func(e record.Entry) bool {
		r, err := e.Head()
		return err == nil && !r.HasExpired(horizon) && !isErased(&r, f.Erasures)
	}
	var entries []record.Entry
	for i := range batches {
		entries, _ = record.ReadEntries(batches[i].Entries, entries[:0]) // this node has encoded them
		for _, e := range entries {
			if strings.HasPrefix(e.Position, start) && e.Position >= first && isLive(e) {
				p.add(e)
			}
		}
	}
	slices.SortStableFunc(all, func(a, b segment) int { return cmp.Compare(a.oldest, b.oldest) }) // so that the page soon has an end
	for i := 0; i < len(all) && ctx.Err() == nil; i++ {
		if s := &all[i]; strings.HasPrefix(q.Key, s.prefix()) && s.newest >= q.After.Time {
			f.note(s, b.copyOf(s).Has(blob.Whole) && b.read(all[i:i+1], func(c *record.Cursor) error { return p.take(c, start, first, isLive) }) == nil)
		}
	}
	p.trim()
	f.entries, f.Through = p.entries, []byte(p.through)
	return f, about, ctx.Err()
}

func (p *page) take(c *record.Cursor, start, first string, isLive func(record.Entry) bool) error {
	passed := 0
	for e, err := range c.From(first) {
		switch {
		case err != nil || !strings.HasPrefix(e.Position, start):
			return err
		case !isLive(e):
			if passed++; passed == maxPassed {
				p.endAt(e.Position)
				return nil
			}
		case !p.add(e):
			return nil
		}
	}
	return nil
}

func (f *finding) note(s *segment, wasRead bool) {
	if wasRead && len(f.Searched) < maxListed {
		f.Searched = append(f.Searched, s.tag())
	}
	o := f.Outline
	if wasRead || s.isSpare || o == nil {
		return
	}
	h := hole{Tag: s.tag(), Site: s.site(), Oldest: s.oldest, Newest: s.newest, IsAwaited: o.Now-s.Time.UnixMilli() < awaitedFor.Milliseconds()}
	if len(o.Unread) < maxListed {
		o.Unread = append(o.Unread, h)
	} else { // the last stands for all the rest, which are later
		o.Unread[maxListed-1] = hole{Oldest: o.Unread[maxListed-1].Oldest, IsAwaited: true}
	}
}

func (b Book) outlineOf(ctx context.Context, v *view.View, key string) (*outline, error) {
	set, err := b.Store.Rules()
	if err != nil {
		return nil, err
	}
	lost, err := lostIn(v)
	if err != nil {
		return nil, err
	}
	reports, sites, err := readReports(ctx, v)
	o, histories := &outline{Now: max(b.now(), v.EpochTime()), Sites: map[string][2]int64{}}, about(set, key)
	for site, r := range reports {
		from := int64(math.MaxInt64)
		for _, h := range histories {
			if since, records := r.from[h.ID]; records && h.KeepMillis == 0 {
				from = min(from, since)
			} else if records {
				from = min(from, max(since, o.Now-h.KeepMillis))
			}
		}
		if from != math.MaxInt64 {
			o.Sites[site] = [2]int64{from, r.until}
		}
	}
	if lost != nil {
		o.Sites = (&outline{Sites: o.Sites, Unread: lost}).complete(0)
	}
	o.Silent = slices.DeleteFunc(sites, func(site string) bool { _, has := o.Sites[site]; return has })
	return o, err
}
