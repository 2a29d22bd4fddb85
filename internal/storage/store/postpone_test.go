package store_test

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/store"
)

// The node learns the time just after a write has read the clock, and asks which changes went by the old one.
func TestTheLastWrittenChangeIsNoOlderThanOneThatHasReadTheClock(t *testing.T) {
	var d *depot
	var armed atomic.Bool
	last := make(chan clock.Dot, 1)
	d = newDepot(t, 1, func(cfg *store.Config) {
		cfg.UnsureOfTime = func() bool {
			if armed.Swap(false) {
				go func() { last <- d.LastWritten() }()
				time.Sleep(50 * time.Millisecond) // which only gives a wrong answer its chance
			}
			return true
		}
	})
	armed.Store(true)
	receipt, err := d.Write([]api.Edit{{Op: api.Put, Key: "hold", Doc: []byte(`{}`), TTL: "1h"}}, "")
	noError(t, err)
	if got := <-last; got != receipt.Change {
		t.Errorf("the last change is %v, and it said %v", receipt.Change, got)
	}
}

// Neighbours put the time back just as a write reads it, or correct it just then.
func TestADeadlineIsUnsureIfTheTimeWasOnEitherSideOfItsReading(t *testing.T) {
	for _, unsureAtFirst := range []bool{false, true} {
		var asked, read atomic.Bool
		d := newDepot(t, 1, func(cfg *store.Config) {
			wall := cfg.Wall
			cfg.Wall = func() time.Time {
				read.Store(asked.Load())
				return wall()
			}
			cfg.UnsureOfTime = func() bool {
				asked.Store(true)
				return read.Load() != unsureAtFirst
			}
		})
		asked.Store(false)
		read.Store(false)
		_, err := d.Write([]api.Edit{{Op: api.Put, Key: "hold", Doc: []byte(`{}`), TTL: "1h"}}, "")
		noError(t, err)
		v, err := d.View()
		noError(t, err)
		entries, err := v.Entries("hold")
		v.Close()
		if noError(t, err); !slices.ContainsFunc(entries, func(e crdt.Entry) bool { return e.IsUnsure() }) {
			t.Errorf("the deadline is not marked. Was the time unsure at first? %v", unsureAtFirst)
		}
	}
}

func TestTheStoreKnowsWhichChangesCameBeforeALeap(t *testing.T) {
	var ahead atomic.Int64
	d := newDepot(t, 1, func(cfg *store.Config) {
		wall := cfg.Wall
		cfg.Wall = func() time.Time { return wall().Add(time.Duration(ahead.Load())) }
	})
	write := func() clock.Dot {
		receipt, err := d.Write([]api.Edit{{Op: api.Put, Key: "hold", Doc: []byte(`{}`), TTL: "1h"}}, "")
		noError(t, err)
		return receipt.Change
	}
	for writesSince, leap := range []time.Duration{time.Hour, -time.Hour, time.Hour} {
		before := write()
		ahead.Add(int64(leap))
		for range writesSince {
			write()
		}
		if got := d.LastBeforeLeap(); got != before {
			t.Errorf("with %d writes since, it names %v and not %v", writesSince, got, before)
		}
	}
}

func TestATimeThatHasPassedByAnUncheckedClockIsADeadlineAndNoDelete(t *testing.T) {
	for _, unsure := range []bool{false, true} {
		var ahead atomic.Int64
		d := newDepot(t, 1, func(cfg *store.Config) {
			wall := cfg.Wall
			cfg.Wall = func() time.Time { return wall().Add(time.Duration(ahead.Load())) }
			cfg.UnsureOfTime = func() bool { return unsure }
		})
		ahead.Store(int64(time.Hour))
		_, err := d.Write([]api.Edit{{Op: api.Put, Key: "hold", Doc: []byte(`{"ship":"Ada"}`)}}, "")
		noError(t, err)
		v, err := d.View()
		noError(t, err)
		until := v.Now - 1000
		expire := &store.Transaction{Steps: []store.Step{{Key: "hold", Op: api.Patch, Doc: []byte(`{}`), Until: until},
			{Key: "hold", See: func(doc []byte) (bool, error) {
				if doc != nil {
					t.Errorf("unsure %v: the next step sees %s", unsure, doc)
				}
				return false, nil
			}}}}
		v.Close()
		d.Transact([]*store.Transaction{expire})
		noError(t, expire.Err)
		v, err = d.View()
		noError(t, err)
		entries, err := v.Entries("hold")
		v.Close()
		if noError(t, err); slices.ContainsFunc(entries, func(e crdt.Entry) bool { return e.IsUnsure() && e.Deadline() == until }) != unsure {
			t.Errorf("unsure %v: it wrote %v", unsure, entries)
		}
	}
}
