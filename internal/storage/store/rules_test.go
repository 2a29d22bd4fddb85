package store_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/rule"
	"github.com/tidewater-freight/tideline/internal/storage/store"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

// setRule names a rule by its prefix, and gives it that id too.
func setRule(s *store.Store, prefix, require string) error {
	patch, _ := json.Marshal(map[string]string{prefix: rule.Setting{RuleSpec: api.RuleSpec{Prefix: prefix, Require: []byte(require)}, ID: prefix}.Text()})
	_, err := s.WriteSystem(view.RulesKey, patch)
	return err
}

func TestAWatershedFollowsAWriteThatWasDraftedUnderEarlierRules(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		d := newDepot(t, 1)
		finish := d.startSlowWrite("wide")
		noError(t, setRule(d.Store, "wide", `{"n":0}`))
		var found store.Watershed
		var finding sync.WaitGroup
		finding.Go(func() {
			var err error
			found, err = d.Watershed()
			noError(t, err)
		})
		synctest.Wait()
		refusal := finish()
		finding.Wait()
		if refusal != nil && api.CodeOf(refusal) != api.CodeRuleBroken {
			t.Fatal(refusal)
		}
		if !slices.Equal(found.IDs, []string{"wide"}) || !slices.Equal(found.Last, d.Clock().Beyond(d.cut()).Dots()) {
			t.Fatalf("the watershed is %+v, and the clock %v", found, d.Clock())
		}
	})
}

func (d *depot) cut() clock.Vector {
	_, manifest := d.Epoch()
	return manifest.Cut
}

func TestAWatershedNamesTheWritesOfEarlierStarts(t *testing.T) {
	d := newDepot(t, 1)
	before, err := d.move(1)
	noError(t, err)
	d.crash()
	if found, err := d.Watershed(); err != nil || !slices.Contains(found.Last, before.Change) {
		t.Fatalf("%v is not in %+v: %v", before.Change, found, err)
	}
	noError(t, d.compact())
	id, _ := d.Epoch()
	if found, err := d.Watershed(); err != nil || len(found.Last) > 0 || found.Epoch != id.Number {
		t.Fatalf("on epoch %d it is %+v: %v", id.Number, found, err)
	}
}

// A write to a document with many writers reads only a part of its entries.
func TestARuleSeesAllOfADocumentThatManyDepotsWrite(t *testing.T) {
	depots := make([]*depot, 101)
	for i := range depots {
		depots[i] = newDepot(t, 1, func(c *store.Config) { c.Writer = clock.WriterID(1000 + 2*i) })
	}
	here := depots[0]
	_, err := here.Write([]api.Edit{{Op: api.Put, Key: "stock", Doc: []byte(`{"a":0,"b":0}`)}}, "")
	noError(t, err)
	creation := here.TakeOwn()
	for _, d := range depots[1:] {
		noError(t, d.Apply(creation))
		_, err := d.Write([]api.Edit{{Op: api.Increment, Key: "stock", Doc: []byte(`{"a":1,"b":1,"n":1}`)}}, "")
		noError(t, errors.Join(err, here.Apply(d.TakeOwn())))
	}
	here.wantCount("stock", 100)
	noError(t, setRule(here.Store, "stock", `{"a":100,"b":100,"n":{"$lte":103}}`))
	for range 3 {
		noError(t, here.increment("stock"))
	}
	if err := here.increment("stock"); api.CodeOf(err) != api.CodeRuleBroken {
		t.Fatalf("got %v, and the document is %s", err, here.shows("stock"))
	}
}

func BenchmarkRuledPatch(b *testing.B) {
	const require = `{"f0":{"$type":"number","$gte":0},"f9":{"$type":"number"},"tons":{"$exists":false}}`
	for _, fields := range []int{10, 10_000} {
		for _, c := range []struct {
			name, prefix string
			rules        int
		}{{"no-rules", "", 0}, {"64-other-rules", "other/", api.MaxRules}, {"one-rule", "m/", 1}} {
			b.Run(fmt.Sprint(fields, "-fields/", c.name), func(b *testing.B) {
				now := time.UnixMilli(1.7e12)
				d := newBooker(b, 1, &now)
				doc := map[string]int{}
				for i := range fields {
					doc[fmt.Sprint("f", i)] = i
				}
				text, _ := json.Marshal(doc)
				write := func(op api.Op, doc []byte) {
					_, err := d.Write([]api.Edit{{Op: op, Key: "m/0", Doc: doc}}, "")
					d.check(err)
					d.TakeOwn()
				}
				write(api.Put, text)
				for i := range c.rules {
					d.check(setRule(d.Store, fmt.Sprint(c.prefix, i), require))
				}
				b.ReportAllocs()
				for i := 0; b.Loop(); i++ {
					write(api.Patch, fmt.Appendf(nil, `{"f1":%d}`, i))
				}
			})
		}
	}
}

func TestARuleHoldsHoweverItHasCome(t *testing.T) {
	writerOf := func(w clock.WriterID) func(*store.Config) { return func(c *store.Config) { c.Writer = w } }
	author, listener, returner := newDepot(t, 1), newDepot(t, 1, writerOf(1000)), newDepot(t, 1, writerOf(2000))
	if noError(t, returner.compact()); returner.RulesVersion() != 0 {
		t.Fatal("a store with no rules would read them")
	}
	noError(t, errors.Join(author.compact(), setRule(author.Store, "stock", `{"n":0}`), listener.Apply(author.TakeOwn())))
	noError(t, errors.Join(listener.Sync(), author.compact(), returner.adoptFrom(author), returner.increment("stock")))
	id, _ := author.Epoch()
	fetched, err := returner.Shelf().Open(id)
	noError(t, err)
	returner.Swap(fetched)
	for name, d := range map[string]*depot{"its own write": author, "a peer's change": listener, "an epoch": returner} {
		for range 2 {
			if err := d.increment("stock"); api.CodeOf(err) != api.CodeRuleBroken {
				t.Errorf("with the rule from %s, a write got %v", name, err)
			}
			d.crash()
		}
	}
}
