package view

import (
	"context"
	"encoding/json"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// maxPageBytes ends a page early, so that a thousand large documents cannot
// take a gigabyte of memory.
const maxPageBytes = 16 << 20

// FormatVersion is how clients see [crdt.State.Version].
func FormatVersion(version uint64) string { return fmt.Sprintf("%016x", version) }

// Get returns a key's document. If there is none, the result has a nil Doc, and
// still lists the key's quarantine entries.
func (v *View) Get(key string) (api.Doc, error) {
	doc, err := v.Recent.read(v, key, crowdedEntries)
	if err != nil {
		return api.Doc{}, err
	}
	r := record{key: key, folded: doc.folded}
	if doc.changed {
		r.changes = doc.all // joining is idempotent
	}
	state := states.Get().(*crdt.State)
	defer states.Put(state)
	return v.present(&r, state.Resolve(doc.all, v.Overlay))
}

var states = sync.Pool{New: func() any { return new(crdt.State) }}

func (v *View) present(r *record, s *crdt.State) (api.Doc, error) {
	doc := api.Doc{Key: strings.Clone(r.key)}
	for _, h := range s.Quarantine() {
		doc.Quarantined = append(doc.Quarantined, idOf(r.key, &h).String())
	}
	if !s.Exists() {
		return doc, nil
	}
	version := s.Version()
	doc.Doc, doc.Version = s.JSON(), FormatVersion(version)
	doc.Final = len(r.changes) == 0 || v.committed(r).Version() == version
	var path crdt.Path
	var at string
	for _, c := range s.Conflicts() {
		node, err := v.nodeOf(c.Writer)
		if err != nil {
			return doc, err
		}
		if doc.Conflicts == nil {
			doc.Conflicts = map[string][]api.Conflict{}
		}
		if c.Path != path {
			path, at = c.Path, c.Path.Pointer()
		}
		doc.Conflicts[at] = append(doc.Conflicts[at], api.Conflict{Value: json.RawMessage(c.Value), Node: node, Time: timeOf(c.Time)})
	}
	return doc, nil
}

// committed is the document as the epoch holds it.
func (v *View) committed(r *record) *crdt.State {
	return crdt.Resolve(r.folded, v.Snapshot.Manifest().Cut)
}

func timeOf(ms int64) time.Time { return time.UnixMilli(ms).UTC() }

// Scan returns a page of the clients' documents.
func (v *View) Scan(ctx context.Context, q api.Query) (api.Page, error) {
	return v.page(ctx, q, crdt.SystemPrefix, everything, (*crdt.State).Exists)
}

// Conflicts returns a page of the documents that have conflicts.
func (v *View) Conflicts(ctx context.Context, q api.Query) (api.Page, error) {
	return v.page(ctx, q, crdt.SystemPrefix, alsoUnsettled, (*crdt.State).HasConflicts)
}

// ScanSystem is Scan for a prefix among the swarm's own documents.
func (v *View) ScanSystem(ctx context.Context, q api.Query) (api.Page, error) {
	return v.page(ctx, q, q.Prefix+"\xff", everything, (*crdt.State).Exists)
}

func (v *View) page(ctx context.Context, q api.Query, end string, reach reach, wanted func(*crdt.State) bool) (api.Page, error) {
	var page api.Page
	from, size := q.Prefix, 0
	if q.After >= from && q.After != "" {
		from = q.After + "\x00"
	}
	for r, err := range v.walk(ctx, from, reach) {
		if err != nil {
			return page, err
		}
		if r.key >= end || !strings.HasPrefix(r.key, q.Prefix) {
			break
		}
		if !wanted(crdt.Resolve(r.entries(), v.Overlay)) {
			continue
		}
		if n := len(page.Docs); n == q.Limit || size >= maxPageBytes {
			page.Next = &page.Docs[n-1].Key
			break
		}
		if err := r.loadFar(); err != nil {
			return page, err
		}
		doc, err := v.present(r, crdt.Resolve(r.entries(), v.Overlay))
		if err != nil {
			return page, err
		}
		page.Docs, size = append(page.Docs, doc), size+len(doc.Doc)
		for _, conflicts := range doc.Conflicts {
			for _, c := range conflicts {
				size += len(c.Value)
			}
		}
	}
	return page, nil
}

// Digest sums the view's content. It reads only what the overlay touches.
func (v *View) Digest(ctx context.Context) (crdt.Digest, error) {
	sum := v.Snapshot.Manifest().Digest
	for r, err := range v.walk(ctx, "", onlyChanged) {
		if err != nil {
			return sum, err
		}
		change, err := crdt.DigestChange(r.key, v.committed(r), crdt.Resolve(r.entries(), v.Overlay), r.load)
		if err != nil {
			return sum, err
		}
		sum = sum.Add(change)
	}
	return sum, nil
}
