package sim

import (
	"fmt"
	"maps"
	"slices"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/protocol/aside"
	"github.com/tidewater-freight/tideline/internal/protocol/lapsed"
)

// The lost claims that a fold drops are held to the same as its beaten values. Package model goes on
// being told of them, as final entries, so the later verdicts must be such as they could have been with those in place.

const markReleased = "homecoming: a fold dropped a lost claim"

// releasedClaims is what a fold has dropped of one key: the documents for the lists, and the entries that the quarantine had for them.
type releasedClaims struct {
	docs    []crdt.Released
	entries []api.QuarantineEntry
}

// dropReleased requires that nothing changes but that lost claims leave the quarantine, and
// that each is a write of one depot to a document which it both claimed and released, and which is handed out.
func (m *reference) dropReleased(next *modelEpoch, at *crdt.Folding) error {
	next.released = map[string]releasedClaims{}
	read := func(key string) (string, []api.QuarantineEntry) {
		doc := docOf(key, next.committed(key))
		doc.Quarantined = nil
		return spell(doc), entriesOf(key, next.committed(key))
	}
	for _, key := range m.keys {
		was, before := read(key)
		next.docs[key] = new(crdt.State).DropReleased(key, slices.Clone(next.docs[key]), at)
		is, after := read(key)
		gone := releasedClaims{docs: at.Lapses.TakeReleased()}
		for _, e := range before {
			if slices.ContainsFunc(gone.docs, func(doc crdt.Released) bool { return m.isOf(key, doc, e) }) {
				e.Final = true
				gone.entries = append(gone.entries, e)
			}
		}
		kept := slices.DeleteFunc(slices.Clone(before), func(e api.QuarantineEntry) bool {
			return slices.ContainsFunc(gone.entries, func(g api.QuarantineEntry) bool { return g.ID == e.ID })
		})
		if next.released[key] = gone; is != was || spellEntries(kept) != spellEntries(after) || len(gone.entries) < len(gone.docs) {
			return fmt.Errorf("dropping %+v in %s changed %s from\n\t%s %s\nto\n\t%s %s", gone.docs, next.id, key, was, spellEntries(before), is, spellEntries(after))
		}
	}
	return nil
}

// isOf reports whether an entry holds a write to a document, and its writer created and deleted that with conditions.
func (m *reference) isOf(key string, doc crdt.Released, entry api.QuarantineEntry) bool {
	var claimed, released, holds bool
	for _, c := range m.changes[key] {
		isIn := func(e crdt.Entry) bool {
			if e.Kind == crdt.Claim {
				e.Incarnation, _ = crdt.ParseClaim(e.Value)
			}
			return e.Incarnation == doc.Created
		}
		if c.writer != doc.Created.Writer || !slices.ContainsFunc(c.entries, isIn) {
			continue
		}
		isNamed := slices.ContainsFunc(c.entries, func(e crdt.Entry) bool { return e.Dot().String() == entry.Change })
		if c.request == nil { // its depot may have put off the deadline
			holds = holds || isNamed && !slices.ContainsFunc(c.entries, func(e crdt.Entry) bool { return e.Kind != crdt.Expiry && e.Kind != crdt.Claim })
			continue
		}
		for _, e := range c.request.edits {
			claimed = claimed || e.Key == key && isConditional(e) && c.from < doc.Created.Seq && doc.Created.Seq <= c.to
			released = released || e.Key == key && e.Op == api.Delete
		}
		holds = holds || isNamed
	}
	return claimed && released && holds
}

// noteReleased is told of an epoch when the first depot shows it.
func (s *swarm) noteReleased(e *modelEpoch) {
	for _, key := range slices.Sorted(maps.Keys(e.released)) {
		for _, doc := range e.released[key].docs {
			v := &keptValue{
				Value: lapsed.ValueOfClaim(key, doc), list: aside.List{Reason: api.ReasonReleased, Owner: s.aside.depots[doc.Created.Writer]},
				spool: spoolsOf(e), shards: lapsed.ShardFiles(e.Manifest), withdrawn: true,
			}
			s.tracef("epoch %s drops the lost claim %s of %s", e.id, doc.Doc, key)
			s.marks[markReleased]++
			s.aside.values = append(s.aside.values, v)
			s.checkWasSpooled(e, v)
		}
	}
}

// released returns the entries that the folds up to the outlook's epoch have dropped.
func (o outlook) released(key string) (entries []api.QuarantineEntry) {
	for _, e := range o.epochs {
		if e.Number <= o.epoch.Number {
			entries = append(entries, e.released[key].entries...)
		}
	}
	return entries
}
