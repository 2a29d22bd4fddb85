package home

import (
	"strings"
	"sync"

	"github.com/tidewater-freight/tideline/internal/storage/store"
	"github.com/tidewater-freight/tideline/internal/storage/zone"
)

// Each start of a home is a new writer, as each new home is, and writers' changes travel apart. A grant says only what
// it changes, so a node that showed it without the earlier ones would show what no home ever had. So every write
// to a zone waits, wherever it goes, for all the writes before it in its term: see [store.Order].

// orders has that of each zone which this disk has held since it started.
type orders struct {
	mu     sync.Mutex
	byZone map[string]*tenure
}

// tenure lasts for as long as one record does, so no other depot writes to the zone meanwhile.
type tenure struct {
	order  *store.Order
	record zone.Record
}

func newOrder(z *zone.Record) *store.Order {
	return &store.Order{Prefixes: []string{zone.RecordKey(z.Name), z.Grants()}}
}

func (o *orders) of(z *zone.Record) *store.Order {
	o.mu.Lock()
	defer o.mu.Unlock()
	t := o.byZone[z.Name]
	if t == nil || !t.record.Is(z) {
		t = &tenure{newOrder(z), zone.Record{Term: z.Term, Step: z.Step}}
		if o.byZone == nil {
			o.byZone = map[string]*tenure{}
		}
		o.byZone[strings.Clone(z.Name)] = t
	}
	return t.order
}

// script is a write to a zone. It is refused unless the record still stands, and names this disk.
func (h *Homes) script(z *zone.Record, acts ...store.Act) store.Script {
	script := store.Script{Acts: append([]store.Act{h.holding(z)}, acts...)}
	if z.Home == h.Name {
		if script.Order = h.orders.of(z); h.checkHeld(z) == nil {
			h.Store.Prepare(script.Order)
		}
	}
	return script
}
