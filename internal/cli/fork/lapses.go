package fork

import (
	"bytes"
	"slices"

	"github.com/tidwall/gjson"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/jsontree"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/daemon/lists"
	"github.com/tidewater-freight/tideline/internal/replica/front"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

// lapses has each side's lapsed values, by key.
type lapses struct {
	forked, kept map[string][]lists.Copied
	// mayBeUnmarked says that an older release may have listed the forked side's. That does not say which are pooled.
	mayBeUnmarked bool
}

func (c *Carry) readLapses() lapses {
	byKey := func(aside []lists.Copied) map[string][]lists.Copied {
		found := map[string][]lists.Copied{}
		for _, e := range aside {
			if e.Lapse != nil {
				found[e.Key] = append(found[e.Key], e)
			}
		}
		return found
	}
	return lapses{byKey(c.Aside), byKey(c.KeptAside), c.Forked.Snapshot.Manifest().Format < epoch.Format10}
}

// mayHaveNews reports that a value of the forked side's may hold increments which the kept side lacks, though it has had the value's change.
func (l lapses) mayHaveNews(e lists.Copied) bool {
	if e.Lapse == nil || !e.Lapse.Pooled && (!e.Lapse.Final || !l.mayBeUnmarked || !hasNumber(e.Doc)) {
		return false
	}
	return !e.Lapse.Final || !slices.ContainsFunc(l.kept[e.Key], func(k lists.Copied) bool {
		return k.Change == e.Change && bytes.Equal(k.Doc, e.Doc) && (!e.Lapse.Pooled || k.Lapse.Taken == e.Lapse.Taken)
	})
}

func hasNumber(doc []byte) bool {
	for _, leaf := range jsontree.New(doc).Leaves() {
		if leaf.Type == gjson.Number {
			return true
		}
	}
	return false
}

// deadlineThatTook returns the one by which the forked side has lost values that a document of the kept side's shows, or zero.
func (l lapses) deadlineThatTook(kept *view.Traced) int64 {
	for _, e := range l.forked[kept.Key] {
		if change, _ := front.ParseChange(e.Change); !e.Settled && len(change) > 0 && showsWrite(kept, change[0]) {
			return e.Lapse.Deadline.UnixMilli()
		}
	}
	return 0
}

func showsWrite(doc *view.Traced, change clock.Dot) bool {
	return slices.Contains(doc.Created, change) || slices.ContainsFunc(doc.Fields, func(f crdt.Field) bool {
		return slices.Contains(f.Set, change) || slices.ContainsFunc(f.Totals, func(t crdt.Total) bool { return slices.Contains(t.Last, change) })
	})
}
