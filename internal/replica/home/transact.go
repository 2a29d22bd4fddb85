package home

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/replica/front"
	"github.com/tidewater-freight/tideline/internal/storage/store"
)

func isHomed(t *store.Transaction) bool {
	return slices.ContainsFunc(t.Steps, func(s store.Step) bool { return api.ZoneOf(s.Key) != "" })
}

// Transact is [front.Front.Transact] for any keys. It forwards nothing.
func (h *Homes) Transact(transactions []*store.Transaction) (views []api.View) {
	if h.Front.Retired() || !slices.ContainsFunc(transactions, isHomed) {
		return h.Front.Transact(transactions)
	}
	for len(transactions) > 0 {
		homed, alike := isHomed(transactions[0]), 1
		for alike < len(transactions) && isHomed(transactions[alike]) == homed {
			alike++
		}
		transact := h.Front.Transact
		if homed {
			transact = h.transactInZones
		}
		views, transactions = append(views, transact(transactions[:alike])...), transactions[alike:]
	}
	return views
}

// transactInZones lets transactions share an fsync. From the first that must be tried again, it makes them one by one, to keep their order.
func (h *Homes) transactInZones(transactions []*store.Transaction) []api.View {
	views := make([]api.View, len(transactions))
	var scripts []store.Script
	var finish []func(store.Receipt, error)
	halted := false
	for i, t := range transactions {
		name, mixed := zoneOf(len(t.Steps), func(i int) string { return t.Steps[i].Key })
		edits, err := editsOf(t.Steps, nil)
		if t.Err = cmp.Or(mixed, err); t.Err != nil {
			continue
		}
		script := h.scriptOf(h.lastRecord(name), edits)
		script.Author = &t.Author
		holding := script.Acts[0].See
		script.Acts[0].See = func(record []byte) error {
			if halted {
				return errUntidy
			}
			err := cmp.Or(t.Guard.Check(), holding(record))
			halted = errors.Is(err, errOtherTerm)
			return err
		}
		for _, e := range edits {
			e.halts = &halted
		}
		scripts, finish = append(scripts, script), append(finish, func(r store.Receipt, err error) {
			if errors.Is(err, errUntidy) || errors.Is(err, errOtherTerm) {
				r, err = h.grant(store.Guarded(context.Background(), t.Guard), name, edits, store.Script{Author: &t.Author})
			}
			h.note(edits, err)
			views[i], t.Err = h.Front.Describe(r.Epoch), front.Problem(err)
		})
	}
	receipts, errs := h.Store.PerformAll(context.Background(), scripts)
	for i := range finish {
		finish[i](receipts[i], errs[i])
	}
	return views
}
