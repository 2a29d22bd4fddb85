package derived

import (
	"slices"
	"strings"

	"github.com/tidewater-freight/tideline/internal/daemon/localdb"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

// proposal is an index's answer: every key, up to a horizon, that can match in a view.
type proposal struct {
	index   string
	view    *view.View
	keys    []string // sorted
	horizon string   // empty if there is none
}

// wanted is the keys that a proposal is to have: those beyond after, and at least so many if there are.
type wanted struct {
	prefix, after string
	atLeast       int
}

func (w wanted) covers(key string) bool { return key > w.after && strings.HasPrefix(key, w.prefix) }

// propose asks the index that narrows a filter most. If none can help just now, the proposal has only a view.
// The caller must close that.
func (t *Tables) propose(f *filter, w wanted) (proposed *proposal, err error) {
	t.ifOpen(func(open *tables) {
		plans, _ := t.plans(f) // after an error there are none, and the scan will report it
		for i := 0; i < len(plans) && plans[i].narrowed > 0 && proposed == nil; i++ {
			proposed = plans[i].propose(open, w)
		}
	})
	if proposed == nil {
		proposed = new(proposal)
		proposed.view, err = t.cfg.Front.View()
	}
	return proposed, err
}

func (p plan) propose(open *tables, w wanted) *proposal {
	x := open.freeze(p.spec)
	if x == nil {
		return nil
	}
	defer x.entries.Release()
	proposed := &proposal{index: p.name, view: x.view, keys: x.pending}
	if !p.lookUp(x, w, proposed) {
		x.view.Close()
		return nil
	}
	proposed.keys = slices.DeleteFunc(proposed.keys, func(key string) bool {
		return !w.covers(key) || proposed.horizon != "" && key > proposed.horizon
	})
	slices.Sort(proposed.keys)
	proposed.keys = slices.Compact(proposed.keys)
	return proposed
}

// lookUp adds the keys in the plan's spans to a proposal. It gives up if there are too many.
func (p plan) lookUp(x *frozen, w wanted, into *proposal) (ok bool) {
	read := 0
	for _, s := range p.spans {
		// Entries with the same sort keys are in key order. So a page can start in
		// the middle of them, and stop once it has enough, with a horizon.
		inKeyOrder := len(s.pinned) == len(p.fields)
		start, end := s.bounds()
		if inKeyOrder {
			start, end = start+max(w.prefix, w.after), start+w.prefix+"\xff"
		}
		found := 0
		last := ""
		err := x.db.Each(x.entries, localdb.Between(x.entryKey(start), x.entryKey(end)), func(stored, ends []byte) bool {
			key := x.entryOf(stored, ends).key()
			read++
			switch {
			case !w.covers(key):
			case inKeyOrder && found == w.atLeast:
				if into.horizon == "" || last < into.horizon {
					into.horizon = last
				}
				return false
			default:
				into.keys = append(into.keys, key)
				found++
				last = key
			}
			return read <= maxIndexEntries
		})
		if err != nil || read > maxIndexEntries {
			return false
		}
	}
	return true
}
