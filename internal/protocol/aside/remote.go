package aside

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/storage/segment"
)

// Page returns a page of any depot's list, from a holder that has all of it. The errors are [*api.Error]s.
func (a *Aside) Page(l List, q Query, done func(Page, error)) {
	if a.noteMembers(); l.Owner != a.name && a.member(l.Owner).Name == "" {
		done(Page{}, api.Errorf(api.CodeNotFound, "no member is named %q", l.Owner))
		return
	}
	var parts []List
	var pages []Page
	var next func(error)
	next = func(err error) {
		if err != nil {
			done(Page{}, api.Errorf(api.CodeUnavailable, "%s's %s values cannot be listed just now: %v", l.Owner, l.Reason, err))
		} else if len(pages) < len(parts) {
			a.pageOfPart(a.catalog.cached(parts[len(pages)]), q, func(page Page, err error) {
				pages = append(pages, page)
				next(err)
			})
		} else {
			var all Page
			a.promptly(func(context.Context) (err error) {
				all, err = a.join(pages, q)
				return err
			}, func(err error) {
				if err != nil {
					next(err)
				} else {
					done(all, nil)
				}
			})
		}
	}
	a.promptly(func(ctx context.Context) error {
		err := a.catalog.refreshAll(ctx)
		parts = slices.DeleteFunc(a.parts(l), func(part List) bool {
			return q.IfNamed && part.Owner != a.name && len(a.catalog.cached(part).segments) == 0
		})
		return err
	}, next)
}

// promptly runs work that a client is waiting for.
func (a *Aside) promptly(work func(context.Context) error, done func(error)) {
	var err error
	a.host.GoUrgently(func(ctx context.Context) { err = work(ctx) }, func() { done(err) })
}

// pageOfPart tries the owner first, as that may have values that it has yet to share.
func (a *Aside) pageOfPart(r *record, q Query, done func(Page, error)) {
	owner := a.member(r.Owner)
	ownerIsHere := r.Owner == a.name || owner.InTouch && !owner.Removed
	if len(a.catalog.uncarried(r)) > 0 {
		done(Page{}, errors.New(r.uncarriedAlarm()))
		return
	}
	var try func(depots []string, why error)
	try = func(depots []string, why error) {
		if len(depots) == 0 {
			done(Page{}, fmt.Errorf("no depot in touch has a whole copy of them (%w); see the depots' alarms", why))
			return
		}
		var needed []segment.ID
		for _, e := range r.segments {
			if e.isOwed() || e.stage == unshared && ownerIsHere && depots[0] != r.Owner {
				needed = append(needed, e.id)
			}
		}
		a.pageFrom(depots[0], r.List, needed, q, func(page Page, err error) {
			if err != nil {
				try(depots[1:], cmp.Or(why, fmt.Errorf("%s: %w", depots[0], err)))
			} else {
				done(page, nil)
			}
		})
	}
	try(a.sources(r), nil)
}

// sources returns the holders to ask, in turn. This node may have a whole list that it does not hold, from a backup.
func (a *Aside) sources(r *record) []string {
	depots := a.inTouch(r)
	if !a.holds(r) {
		return append(depots, a.name)
	}
	depots = slices.DeleteFunc(depots, func(name string) bool { return name == a.name })
	if len(depots) > 0 && depots[0] == r.Owner {
		return slices.Insert(depots, 1, a.name)
	}
	return slices.Insert(depots, 0, a.name)
}

// pageFrom has the page come as a segment, which is fetched like any other if it is long.
func (a *Aside) pageFrom(depot string, l List, needed []segment.ID, q Query, done func(Page, error)) {
	var page Page
	if depot == a.name {
		a.promptly(func(context.Context) (err error) {
			page, err = a.read(l, needed, q)
			return err
		}, func(err error) { done(page, err) })
		return
	}
	request := appendList([]byte{askPage}, l)
	for _, text := range []string{q.Prefix, string(q.After), q.By, string(q.Only)} {
		request = wire.AppendString(request, text)
	}
	request = wire.AppendVarint(wire.AppendUvarint(request, uint64(q.Limit)), q.Since)
	a.call(depot, appendIDs(request, needed), func(answer *wire.Reader, _ time.Duration, err error) {
		if err != nil {
			done(page, err)
			return
		}
		page.Next = segment.Place(answer.Text())
		d := &download{id: readID(answer)}
		ended := func(err error) {
			if err == nil {
				page.Values, err = valuesIn(l, d.blob)
			}
			done(page, err)
		}
		a.takePart(d, answer, func() { a.pull(depot, d, ended) }, ended)
	})
}

func valuesIn(l List, blob []byte) (listed []Listed, err error) {
	s, err := segment.Parse(blob)
	if err != nil {
		return nil, err
	}
	values, err := s.All()
	for _, v := range values {
		listed = append(listed, Listed{v, l, v.Place()})
	}
	return listed, err
}

func (a *Aside) answerPage(r *wire.Reader) ([]byte, error) {
	l := readList(r)
	q := Query{Prefix: r.Text(), After: segment.Place(r.Text()), By: r.Text(), Only: segment.Place(r.Text())}
	q.Limit, q.Since = int(min(r.Uvarint(), maxExamined)), r.Varint()
	needed := readIDs(r)
	if r.Done() != nil {
		return nil, errMalformed
	}
	page, err := a.read(l, needed, q)
	if err != nil {
		return nil, err
	}
	var content segment.Content
	for _, v := range page.Values {
		content.Values = append(content.Values, v.Value)
	}
	blob := content.Encode()
	id := segment.IDOf(blob)
	if len(blob) > firstPartBytes {
		a.pages.put(download{id, blob})
	}
	return appendPart(append(wire.AppendString([]byte{answerOK}, string(page.Next)), id[:]...), blob, 0, firstPartBytes), nil
}

// pages are the long answers that wait to be fetched. The oldest make room for others.
type pages struct {
	mu    sync.Mutex
	ready []download
	bytes int
}

func (p *pages) put(d download) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for p.bytes += len(d.blob); p.bytes > maxPagesBytes && len(p.ready) > 0; p.ready = slices.Delete(p.ready, 0, 1) {
		p.bytes -= len(p.ready[0].blob)
	}
	p.ready = append(p.ready, d)
}

func (p *pages) get(id segment.ID) []byte {
	p.mu.Lock()
	defer p.mu.Unlock()
	if i := slices.IndexFunc(p.ready, func(d download) bool { return d.id == id }); i >= 0 {
		return p.ready[i].blob
	}
	return nil
}
