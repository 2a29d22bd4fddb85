package history

import (
	"cmp"
	"context"
	"encoding/json"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/storage/record"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

// A search asks one more keeper whenever one has answered, or has not for askNextAfter.
const askNextAfter = 500 * time.Millisecond

// Page is the result of a search.
type Page struct {
	Records []record.Record
	// Next is zero at the end.
	Next record.Place
	// Complete has, for each site, the times in Unix milliseconds from and until which no record of its making is missing.
	Complete map[string][2]int64
	Silent   []string
	Erasures []view.Erasure
	View     api.View
}

// search is one that is under way.
type search struct {
	Query
	deadline, askedAt time.Time
	about             api.View
	unasked           []string
	asking            int
	findings          []finding
	done              func(Page, error) // nil once it has been called
}

// Search reads this disk, and then asks keepers until every segment has been read, none is left to ask, or the wait is over.
func (s *Service) Search(q Query, wait time.Duration, done func(Page, error)) {
	x, stores := &search{Query: q, deadline: s.Host.Now().Add(wait), done: done}, s.stores()
	var here finding
	var err error
	s.Host.GoUrgently(func(ctx context.Context) { here, x.about, err = s.find(ctx, q, stores) }, func() {
		if err != nil {
			done(Page{View: x.about}, err)
			return
		}
		s.searched.Store(here.Outline)
		x.findings, x.unasked, s.searches = []finding{here}, s.OtherKeepers(), append(s.searches, x)
		if !s.IsUsed() {
			x.unasked = nil
		}
		s.advance(x)
	})
}

func (s *Service) tendSearches() {
	s.searches = slices.DeleteFunc(s.searches, func(x *search) bool { return x.done == nil })
	for _, x := range s.searches {
		if now := s.Host.Now(); !now.Before(x.deadline) || len(x.unasked) > 0 && now.Sub(x.askedAt) >= askNextAfter+s.Pace/4 {
			s.advance(x)
		}
	}
}

func (s *Service) advance(x *search) {
	now := s.Host.Now()
	switch best := x.bestOutline(); {
	case x.done == nil:
	case best != nil && len(best.Unread) == 0, !now.Before(x.deadline), len(x.unasked)+x.asking == 0:
		var p Page
		done, findings, timeOfDay := x.done, x.findings, s.now()
		x.done = nil
		s.Host.GoUrgently(func(context.Context) { p = join(x.Query, findings, best, timeOfDay) }, func() {
			if p.View = x.about; best == nil {
				p.Silent = []string{s.Files.Node}
			}
			done(p, nil)
		})
	case len(x.unasked) > 0:
		keeper := x.unasked[0]
		x.unasked, x.asking, x.askedAt = x.unasked[1:], x.asking+1, now
		s.fetch(x, keeper, nil, nil)
	}
}

// fetch asks for the rest of a keeper's finding, of which first is the head so far.
func (s *Service) fetch(x *search, keeper string, first *finding, encoded []byte) {
	q := request{kind: askToFind, subject: x.Key, text: string(x.After.Append(nil)), limit: x.Limit, offset: len(encoded)}
	s.Ask(keeper, q.encode(), x.deadline.Sub(s.Host.Now()), func(answer []byte, _ error) {
		f, piece, err := decodeFinding(answer)
		first, encoded = cmp.Or(first, &f), append(encoded, piece...)
		switch {
		case x.done == nil:
			return
		case err != nil:
		case f.Sum != first.Sum: // it has other records by now
			s.fetch(x, keeper, nil, nil)
			return
		case len(encoded) < f.Size && len(piece) > 0:
			s.fetch(x, keeper, first, encoded)
			return
		case xxh3.Hash(encoded) == f.Sum:
			if first.entries, err = record.ReadEntries(string(encoded), nil); err == nil {
				x.findings = append(x.findings, *first)
			}
		}
		x.asking--
		s.advance(x)
	})
}

// bestOutline returns the one with the fewest segments that nobody has read, and only those. Views differ while segments are merged.
func (x *search) bestOutline() (best *outline) {
	searched := map[uint64]bool{}
	for _, f := range x.findings {
		for _, tag := range f.Searched {
			searched[tag] = true
		}
	}
	for _, f := range x.findings {
		if f.Outline == nil {
			continue
		}
		o := *f.Outline
		if o.Unread = slices.DeleteFunc(slices.Clone(o.Unread), func(h hole) bool { return searched[h.Tag] }); best == nil || len(o.Unread) < len(best.Unread) {
			best = &o
		}
	}
	return best
}

// join makes one page of some findings. The outline may be nil.
func join(q Query, findings []finding, o *outline, now int64) (result Page) {
	p := page{limit: q.Limit}
	for _, f := range findings {
		p.endAt(string(f.Through))
		result.Erasures = append(result.Erasures, f.Erasures...)
	}
	for _, f := range findings {
		for _, e := range f.entries {
			p.add(e)
		}
	}
	p.trim()
	if o != nil {
		now, result.Complete, result.Silent = o.Now, o.complete(view.LastErasure(result.Erasures)), o.Silent
	}
	isDoc := func(doc []byte) bool { return len(doc) == 0 || json.Valid(doc) }
	for _, e := range p.entries {
		if r, err := e.Decode(); err == nil && r.Key == q.Key && isDoc(r.Before) && isDoc(r.After) && !r.HasExpired(now) && !isErased(&r, result.Erasures) {
			result.Records = append(result.Records, r)
		}
	}
	if start := record.StartOf(q.Key); len(p.through) > len(start) {
		result.Next, _ = record.ParsePlace(p.through[len(start):]) // a node gives only positions that it has read
	}
	return result
}

// complete narrows each site's times to leave out the segments that have not been read, and an erasure.
func (o *outline) complete(erased int64) map[string][2]int64 {
	all := make(map[string][2]int64, len(o.Sites))
	for site, times := range o.Sites {
		from, until := max(times[0], erased+1), times[1]
		for _, h := range o.Unread {
			switch {
			case h.Site != "" && h.Site != site, h.Oldest > until:
			case !h.IsAwaited:
				from = max(from, min(h.Newest, until)+1)
			case h.Newest >= from || h.Tag == 0:
				until = h.Oldest - 1
			}
		}
		all[site] = [2]int64{from, until}
	}
	return all
}
