package extract

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/overlay"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

// changes yields what a view's overlay has for the keys after one, or with a moment just what has come since. It
// spells out what sifts take from the snapshot, since a sift names other keys and is never sent.
func (k *keys) changes(ctx context.Context, v *view.View, since *overlay.Moment, after string) iter.Seq2[crdt.Doc, error] {
	return func(yield func(crdt.Doc, error) bool) {
		for _, prefix := range k.in(v.Snapshot.Manifest()).stored {
			var docs iter.Seq2[crdt.Doc, error]
			if from, end := max(prefix, after+"\x00"), endOf(prefix); from >= end {
				continue
			} else if since != nil {
				docs = v.Overlay.KeysSince(ctx, *since, from, end)
			} else {
				docs = v.Withdrawing(ctx, v.Overlay.Keys(ctx, from, end), v.Overlay.SiftsInCut(), from, end)
			}
			for doc, err := range docs {
				if (err != nil || len(doc.Entries) > 0 && k.has(doc.Key)) && !yield(doc, err) {
					return
				}
			}
		}
	}
}

// carried shows visit the guarded entries of the snapshot, if its epoch has left any transaction undecided.
func (k *keys) carried(v *view.View, visit func(key string, txn clock.Dot)) error {
	if !v.Carries() {
		return nil
	}
	c := v.Snapshot.Cursor()
	for _, prefix := range k.stored {
		for more := c.NextUnsettled(prefix); more && strings.HasPrefix(c.Key(), prefix); more = c.NextUnsettled(c.Key() + "\x00") {
			if k.has(c.Key()) {
				visitTxns(crdt.Doc{Key: c.Key(), Entries: c.Entries()}, visit)
			}
		}
	}
	return c.Err()
}

func visitTxns(doc crdt.Doc, visit func(key string, txn clock.Dot)) {
	for i := range doc.Entries {
		if e := &doc.Entries[i]; e.Guarded {
			visit(doc.Key, crdt.TxnOf(e))
		}
	}
}

// gathering is the rows of one view that a leaf lacks, and the transactions that they belong to.
type gathering struct {
	view *view.View
	held func(clock.WriterID) clock.Seq
	rows map[clock.WriterID][]byte
	// putOff is the writers for whose rows there was no room.
	putOff map[clock.WriterID]bool
	txns   map[clock.Dot]bool
	// named is the writers that the rows name, those that the leaf holds included.
	named map[clock.WriterID]bool
	intro *introduction
}

// note takes account of all that a document's changes refer to.
func (g *gathering) note(doc crdt.Doc) {
	visitTxns(doc, g.noteTxn)
	g.intro.entries(doc.Entries, func(*crdt.Entry) bool { return true }, func(w clock.WriterID) { g.named[w] = true })
}

func (g *gathering) noteTxn(_ string, txn clock.Dot) { g.txns[txn] = true }

var errTooMuch = errors.New("the rows do not fit in one part")

// gather keeps to about maxBytes, but takes all of at least one writer's rows. If mayGiveUp is set, it instead ends with [errTooMuch].
func (g *gathering) gather(docs iter.Seq2[crdt.Doc, error], maxBytes int, mayGiveUp bool) error {
	var writers []clock.WriterID
	bytes := 0
	for doc, err := range docs {
		if err != nil {
			return err
		}
		g.note(doc)
		for i := range doc.Entries {
			e := &doc.Entries[i]
			rows, known := g.rows[e.Writer]
			if e.Seq <= g.held(e.Writer) || g.putOff[e.Writer] {
				continue
			} else if !known {
				writers = append(writers, e.Writer)
			}
			longer := crdt.AppendRow(rows, doc.Key, e)
			g.rows[e.Writer], bytes = longer, bytes+len(longer)-len(rows)
		}
		if bytes > maxBytes && mayGiveUp {
			return errTooMuch
		}
		for ; bytes > maxBytes && len(writers) > 1; writers = writers[:len(writers)-1] {
			w := writers[len(writers)-1]
			g.putOff[w], bytes = true, bytes-len(g.rows[w])
			delete(g.rows, w)
		}
	}
	return nil
}

// nameAll has the spans name even the writers that have no rows.
func (g *gathering) nameAll() {
	for w := range g.view.Overlay.Clock() {
		g.name(w)
	}
}

func (g *gathering) name(w clock.WriterID) {
	if _, named := g.rows[w]; !named && !g.putOff[w] && g.view.Overlay.Seq(w) > g.held(w) {
		g.rows[w] = nil
	}
}

func (g *gathering) spans() (spans []crdt.Span) {
	for _, w := range slices.Sorted(maps.Keys(g.rows)) {
		spans = append(spans, crdt.Span{Writer: w, From: g.held(w), To: g.view.Overlay.Seq(w), Rows: string(g.rows[w])})
	}
	return spans
}

// rulings returns those that a leaf must be told, given what it has been.
func (g *gathering) rulings(told *view.Told) (fresh []view.Ruling) {
	for _, old := range told.Rulings {
		if now := g.view.Ruling(old.Txn); now != old {
			fresh = append(fresh, now)
		}
	}
	for txn := range g.txns {
		if told.Find(txn) == nil {
			fresh = append(fresh, g.view.Ruling(txn))
		}
	}
	slices.SortFunc(fresh, func(a, b view.Ruling) int { return a.Txn.Compare(b.Txn) })
	return fresh
}

// checkJudged refuses a view that can only guess at some verdict on the keys.
func (k *keys) checkJudged(v *view.View) error {
	if slices.ContainsFunc(v.Unjudged(), k.has) {
		return fmt.Errorf("some verdicts depend on a document that is %w", vfs.ErrDamaged)
	}
	return nil
}

// indexes returns the settings of the indexes that have any of the keys. Those of the others would name their prefixes and fields.
func (k *keys) indexes(v *view.View) (string, error) {
	doc, err := v.Stored(view.IndexesKey)
	var all map[string]string
	if err != nil || json.Unmarshal(doc.Doc, &all) != nil {
		return "", err
	}
	maps.DeleteFunc(all, func(_, spec string) bool { return !k.Read.Meets(gjson.Get(spec, "prefix").Str) })
	text, err := json.Marshal(all)
	return string(text), err
}
