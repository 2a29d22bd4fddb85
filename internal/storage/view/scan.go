package view

import (
	"context"
	"iter"
	"slices"
	"strings"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/overlay"
	"github.com/tidewater-freight/tideline/internal/storage/zone"
)

// A page ends early at either of these, and its Next says where to go on.
const (
	// MaxPageBytes keeps a thousand large documents from taking a gigabyte of memory.
	MaxPageBytes = 16 << 20
	// maxPassedKeys bounds the keys that a page looks at and does not list.
	// They take one or two microseconds each.
	maxPassedKeys = 50_000
)

// Scan returns a page of the clients' documents.
func (v *View) Scan(ctx context.Context, q api.Query) (api.Page, error) {
	from, end := bounds(q, crdt.SystemPrefix)
	walker := v
	if !q.Authors {
		walker = v.picking(nil) // so that each document is resolved once
	}
	page, err := v.page(walker.walkShown(ctx, from, end, purposeOf(q)), q, (*crdt.State).Exists)
	if err != nil {
		return page, err
	}
	return page, v.Withheld.checkPage(q, page)
}

// Conflicts returns a page of the documents that have conflicts.
func (v *View) Conflicts(ctx context.Context, q api.Query) (api.Page, error) {
	from, end := bounds(q, crdt.SystemPrefix)
	return v.page(v.walkAround(ctx, from, end, alsoUnsettled, purposeOf(q)), q, (*crdt.State).HasConflicts)
}

// ScanSystem is Scan for a prefix among the swarm's own documents.
func (v *View) ScanSystem(ctx context.Context, q api.Query) (api.Page, error) {
	from, end := bounds(q, q.Prefix+"\xff")
	return v.page(v.walkLiving(ctx, from, end, purposeOf(q)), q, (*crdt.State).Exists)
}

func purposeOf(q api.Query) purpose {
	if q.Authors {
		return toExamine
	}
	return toShow
}

// bounds returns the keys [from, end) that a query covers, up to limit. Keys are
// UTF-8 after any prefix, so none goes on with the byte 0xff.
func bounds(q api.Query, limit string) (from, end string) {
	from = q.Prefix
	if q.After != "" {
		from = max(from, q.After+"\x00")
	}
	return from, min(limit, q.Prefix+"\xff")
}

// resolved is a record and what it means. Its long values may not be loaded.
type resolved struct {
	*record
	state *crdt.State
}

// page lists up to q.Limit of the documents that are wanted.
func (v *View) page(docs iter.Seq2[resolved, error], q api.Query, wanted func(*crdt.State) bool) (api.Page, error) {
	var page api.Page
	var bytes, passed int
	for r, err := range docs {
		if err != nil {
			return page, err
		}
		if err := v.checkOwed(r.key, r.state); err != nil {
			return page, err
		}
		if !wanted(r.state) {
			passed++
			if passed == maxPassedKeys {
				key, _ := zone.ClientKey(r.key)
				page.Next = new(strings.Clone(key))
				break
			}
			continue
		}
		if n := len(page.Docs); n == q.Limit || bytes >= MaxPageBytes {
			page.Next = &page.Docs[n-1].Key
			break
		}
		if r.hasFar() {
			if err := r.loadFar(); err != nil {
				return page, err
			}
			if !wanted(r.state.Resolve(r.entries(), v).AtWith(v.Now, v.Grace)) {
				continue // two long values have turned out to be equal
			}
		}
		var authors []api.Author
		var history *api.History
		if q.Authors {
			if authors, history, err = v.authors(r.key, r.state); err != nil {
				return page, err
			}
			if _, isGrant := zone.ClientKey(r.key); isGrant {
				asDeadlines(authors)
				asDeadlines(history.Hidden)
			}
		}
		doc, err := v.present(r.record, r.state)
		if err == nil && q.Prefix < crdt.SystemPrefix {
			doc, err = v.forClient(doc)
		}
		if err != nil {
			return page, err
		}
		doc.Authors, doc.History = authors, history
		page.Docs = append(page.Docs, doc)
		bytes += SizeOf(&doc)
	}
	return page, nil
}

// SizeOf is what a document counts for in a page, with its conflicts.
func SizeOf(doc *api.Doc) int {
	const framing = 64 // a conflict's depot and time
	bytes := len(doc.Doc)
	authors := doc.Authors
	if doc.History != nil {
		authors = slices.Concat(authors, doc.History.Hidden)
	}
	for _, a := range authors {
		bytes += len(a.Field) + 2*framing
	}
	for field, conflicts := range doc.Conflicts {
		for _, c := range conflicts {
			bytes += len(field) + len(c.Value) + framing
		}
	}
	return bytes
}

// walkResolved visits the records in [from, end). Each is valid until the next.
func (v *View) walkResolved(ctx context.Context, from, end string, next reach) iter.Seq2[resolved, error] {
	return func(yield func(resolved, error) bool) {
		state, joined := states.Get().(*crdt.State), buffers.Get().(*[]crdt.Entry)
		defer func() {
			if !state.WasBulky() {
				states.Put(state)
				buffers.Put(joined)
			}
		}()
		for r, err := range v.walkUntil(ctx, from, end, next) {
			var entries []crdt.Entry
			if err == nil {
				entries, err = v.picker.entries(r, joined)
			}
			if err != nil {
				yield(resolved{}, err)
				return
			}
			if !yield(resolved{r, state.Resolve(entries, v).AtWith(v.Now, v.Grace)}, nil) {
				return
			}
		}
	}
}

// walkLiving visits every record in [from, end) that has a document, and as few
// others as it can. It jumps over the overlay's dead ranges, and reports new ones.
func (v *View) walkLiving(ctx context.Context, from, end string, to purpose) iter.Seq2[resolved, error] {
	return func(yield func(resolved, error) bool) {
		run := deadRun{overlay: v.Overlay, from: from} // so that it touches what the last page noted
		defer run.end()
		for jumped := true; jumped && from < end; {
			jumped = false
			for r, err := range v.walkAround(ctx, from, end, everything, to) {
				if err == nil && r.state.Gone() {
					from, jumped = run.pass(r.key)
				} else {
					run.end()
				}
				if !yield(r, err) {
					return
				}
				if jumped {
					break
				}
			}
		}
	}
}

const (
	// jumpKeys is about how many dead keys cost as much to pass as one jump does.
	jumpKeys = 16
	// reportKeys is the most that are reported at once. See [overlay.View.NoteDead].
	reportKeys = 4096
)

// deadRun is the dead keys that a walk has passed since the last living one.
type deadRun struct {
	overlay  *overlay.View
	from, to string // those that are not reported yet; empty before the first
	keys     int    // how many those are
	long     bool   // the run has reached jumpKeys, and so is worth reporting
}

// pass adds a dead key, and says whether the walk should jump from there.
func (d *deadRun) pass(key string) (target string, jump bool) {
	if d.from == "" {
		d.from = key
	}
	d.to = key + "\x00"
	d.keys++
	if d.keys%jumpKeys != 0 {
		return "", false
	}
	d.long = true
	target, jump = d.overlay.DeadUntil(key)
	if jump {
		d.report()
		d.from, d.to = target, target
	} else if d.keys == reportKeys {
		d.report()
	}
	return target, jump
}

func (d *deadRun) report() {
	d.overlay.NoteDead(d.from, d.to, d.keys)
	d.from, d.keys = d.to, 0
}

// end is for when the walk meets a living key, or stops.
func (d *deadRun) end() {
	if d.long && d.keys > 0 {
		d.report()
	}
	*d = deadRun{overlay: d.overlay}
}
