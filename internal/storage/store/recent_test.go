package store_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/overlay"
	"github.com/tidewater-freight/tideline/internal/storage/store"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

// All of a store's views share its decoded documents, so an old view meets what a
// newer one has left there, on either side of a flush, a swap or a repair.
func TestRememberedDocumentsReadAsFreshOnesDo(t *testing.T) {
	d := newDepot(t, 1)
	var stop atomic.Bool
	var others sync.WaitGroup
	repeat := func(f func() error) {
		others.Go(func() {
			for !stop.Load() && !t.Failed() {
				if err := f(); err != nil && !errors.Is(err, vfs.ErrDamaged) && !errors.Is(err, store.ErrRepairing) && !errors.Is(err, store.ErrBusy) {
					t.Error(err)
				}
			}
		})
	}
	defer others.Wait()
	defer stop.Store(true)
	turns := make(chan struct{}, 1) // or the client would drown the peers
	repeat(func() (err error) {
		select {
		case <-turns:
			_, err = d.Write([]api.Edit{{Op: api.Patch, Key: "a", Doc: []byte(`{"f":0}`)}, {Op: api.Increment, Key: "b", Doc: []byte(`{"n":1}`)}}, "")
		default:
			err = d.compareReads()
		}
		return err
	})
	repeat(d.compareReads)
	repeat(d.compareReads)

	crowd := crowd{depot: d, dice: rand.New(rand.NewPCG(1, 1)), clock: clock.Vector{}}
	for round := 0; round < 30 && !t.Failed(); round++ {
		var upkeep sync.WaitGroup
		upkeep.Go(func() {
			if err := errors.Join(d.Checkpoint(t.Context()), d.Merge(t.Context())); err != nil {
				t.Error(err)
			}
			if round%3 == 0 {
				if err := d.compact(); err != nil && !errors.Is(err, overlay.ErrInexact) {
					t.Error(err)
				}
			}
		})
		for range 100 {
			crowd.write()
			select {
			case turns <- struct{}{}:
			default:
			}
		}
		if upkeep.Wait(); round%6 == 5 {
			crowd.repair()
		}
	}
}

// compareReads holds one view while others move on, and reads it again and again.
func (d *depot) compareReads() error {
	v, err := d.RawView()
	if err != nil {
		return err
	}
	defer v.Close()
	for _, key := range strings.Fields("a b a b a b") {
		fresh := *v
		fresh.Recent = new(view.Recent)
		want, errFresh := fresh.Get(key)
		got, err := v.Get(key)
		if err := errors.Join(errFresh, err); err != nil {
			return err
		}
		if !reflect.DeepEqual(got, want) {
			return fmt.Errorf("remembered %+v, but it is %+v", got, want)
		}
	}
	return nil
}

// crowd is enough peers, writing the same two documents, to make them shed marks.
type crowd struct {
	*depot
	dice  *rand.Rand
	clock clock.Vector
	sent  []crdt.Span
}

func (c *crowd) write() {
	w := peer + clock.WriterID(c.dice.IntN(30))
	key, op, body := "a", crdt.Patch, fmt.Sprintf(`{"f":%d}`, len(c.sent))
	switch roll := c.dice.IntN(100); {
	case c.clock[w] == 0:
		introduces, doc := view.Introduction(w, w.String())
		key, op, body = introduces, crdt.Put, string(doc)
	case roll < 10:
		key, op = "b", crdt.Delete
	case roll < 30:
		key = "b"
	}
	v, err := c.RawView()
	noError(c.t, err)
	defer v.Close()
	entries, err := v.Entries(key)
	noError(c.t, err)
	edit, err := crdt.ParseEdit(op, []byte(body))
	noError(c.t, err)
	c.clock[w]++
	by := crdt.Author{Dot: clock.Dot{Writer: w, Seq: c.clock[w]}, Time: int64(len(c.sent))}
	made, err := crdt.NewChange(false).Edit("", crdt.Resolve(entries, v), edit, by)
	noError(c.t, err)
	var rows []byte
	for i := range made {
		rows = crdt.AppendRow(rows, key, &made[i])
	}
	c.sent = append(c.sent, crdt.Span{Writer: w, From: by.Seq - 1, To: by.Seq, Rows: string(rows)})
	noError(c.t, c.Apply(c.sent[len(c.sent)-1:]))
}

// repair rots a table, and sends everything again once the store has dropped it.
func (c *crowd) repair() {
	c.rot(".table", 100)
	if err := c.Repairs.Verify(c.t.Context()); !errors.Is(err, vfs.ErrDamaged) {
		c.t.Fatalf("found no damage: %v", err)
	}
	noError(c.t, c.Repairs.DropDamage())
	noError(c.t, c.compareReads())
	noError(c.t, c.Apply(c.sent))
	noError(c.t, c.Resume())
}
