package sim

import (
	"context"
	"fmt"
	"slices"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/replica/watch"
)

// Every read is compared with the model, at the epoch that it names and the
// clock that the depot holds. So a lost or doubled change, part of a batch, a
// mix of two epochs and a damaged byte all show as the same mismatch.

func (d *depot) compare(what, got, want string) {
	if got != want {
		d.s.failf("%s on epoch %d shows %s as\n\t%s\nand should as\n\t%s", d.Name, d.disk.epoch, what, got, want)
	}
}

func (d *depot) read(key string) {
	doc, about, err := d.replica.Front().Get(context.Background(), key)
	if api.CodeOf(err) != api.CodeNotFound && !d.answered(err) {
		return
	}
	d.checkView(about)
	d.checkOwnWrites(func(written string) bool { return written == key })
	if d.disk.rotten && d.outlook().state(key).Waiting(d.disk.kept()) {
		d.s.failf("promise 4: %s answers for %s while its own write to it waits", d.Name, key)
	}
	d.compare(key, spell(doc), spell(d.outlook().doc(key)))
	d.s.judge(d.view(key))
}

// pages reads a whole list, and checks it against the keys that belong on it.
func (d *depot) pages(list func(context.Context, api.Query) (api.Page, error), belongs func(*crdt.State) bool) (docs []api.Doc, ok bool) {
	for q := (api.Query{Limit: pick(d.s, 3, 100)}); ; {
		page, err := list(context.Background(), q)
		if !d.answered(err) {
			return nil, false
		}
		d.checkView(page.View)
		if docs = append(docs, page.Docs...); page.Next == nil {
			break
		}
		q.After = *page.Next
	}
	var got, want []string
	for _, doc := range docs {
		got = append(got, doc.Key, spell(doc))
	}
	for _, key := range d.s.model.keys {
		if state := d.outlook().state(key); belongs(state) {
			want = append(want, key, spell(d.outlook().doc(key)))
		}
	}
	for i := range min(len(got), len(want)) {
		d.compare(want[i&^1]+" in a list", got[i], want[i])
	}
	d.compare("a list's length", fmt.Sprint(len(got)/2), fmt.Sprint(len(want)/2))
	return docs, true
}

func (d *depot) scan() ([]api.Doc, bool) {
	docs, answered := d.pages(d.replica.Front().Scan, (*crdt.State).Exists)
	if answered {
		d.checkOwnWrites(func(string) bool { return true })
		d.s.judge(d.view(d.s.model.keys...))
	}
	return docs, answered
}

func (d *depot) conflicts() { d.pages(d.replica.Front().Conflicts, (*crdt.State).HasConflicts) }

func (d *depot) quarantine() (entries []api.QuarantineEntry, ok bool) {
	for q := (api.Query{Limit: pick(d.s, 2, 100)}); ; {
		page, err := d.replica.Front().Quarantine(context.Background(), q)
		if !d.answered(err) {
			return nil, false
		}
		d.checkView(page.View)
		if entries = append(entries, page.Entries...); page.Next == nil {
			break
		}
		q.After = *page.Next
	}
	var want []api.QuarantineEntry
	for _, key := range d.s.model.keys {
		want = append(want, d.outlook().quarantine(key)...)
	}
	d.compare("its quarantine", spellEntries(entries), spellEntries(want))
	return entries, true
}

// digest compares the sum that the depot has kept up, fold after fold, with one
// made from nothing out of every document.
func (d *depot) digest() {
	got, err := d.replica.Front().Digest(context.Background())
	if !d.answered(err) {
		return
	}
	d.checkView(got.View)
	var want crdt.Digest
	for _, key := range d.s.model.keys {
		whole, _ := crdt.DigestChange(key, crdt.Resolve(nil, crdt.Committed{}), d.outlook().state(key), nil) // the model has no values on disk
		want = want.Add(whole)
	}
	d.compare("its digest", got.Digest, want.String())
}

// mirror is a client that keeps a copy of everything, by watching.
type mirror struct {
	watcher   *watch.Watcher
	copies    map[string]string // nil until it has read afresh
	deadlines map[string]int64
}

func (m *mirror) subscribe(s *swarm, hub *watch.Hub) {
	var err error
	if m.watcher, _, err = hub.Subscribe("", ""); err != nil {
		s.failf("watch: %v", err)
	}
}

// watch checks that no key has changed without a word to the mirror.
func (d *depot) watch() {
	// After a swap, a job may still be working out what to tell.
	if _, behind := d.replica.Store().Behind(); behind != nil || d.jobs.pending > 0 {
		return
	}
	m := &d.mirror
	var told []string
	for e, ok := m.watcher.Poll(); ok; e, ok = m.watcher.Poll() {
		if told = append(told, e.Keys...); e.Type == api.EventReset {
			m.copies = nil
		}
	}
	copies, deadlines := map[string]string{}, map[string]int64{}
	for _, key := range d.s.model.keys {
		copies[key] = everything(key, d.outlook().stored(key))
		deadlines[key] = d.outlook().stored(key).Expires()
		// Watchers hear of expiry from a timer in the daemon, which is no part of a replica.
		expired := m.deadlines[key] != 0 && slices.ContainsFunc(d.s.model.epochs[:d.disk.epoch], func(e *modelEpoch) bool {
			return m.deadlines[key] <= e.Time
		})
		if m.copies != nil && !expired && !slices.Contains(told, key) && m.copies[key] != copies[key] {
			d.s.failf("%s told no watcher that %s went from\n\t%s\nto\n\t%s", d.Name, key, m.copies[key], copies[key])
		}
	}
	m.copies, m.deadlines = copies, deadlines
}
