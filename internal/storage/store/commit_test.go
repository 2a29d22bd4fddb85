package store_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/overlay"
	"github.com/tidewater-freight/tideline/internal/storage/store"
)

// The simulator has one thread, so this is what meets the store's locks.
func TestEverythingAtOnce(t *testing.T) {
	const clients, each = 8, 150
	d := newDepot(t, 1)
	var acked, heard, swaps atomic.Int64
	var stop atomic.Bool
	var own []crdt.Span
	var writers, chores sync.WaitGroup
	for _, chore := range []func() error{
		func() error { return d.hear(int(heard.Add(1))) },
		func() error { return d.Checkpoint(t.Context()) },
		func() error { return d.Merge(t.Context()) },
		func() error { return d.Repairs.Verify(t.Context()) },
		func() error { own = append(own, d.TakeOwn()...); return d.Sync() },
		func() error {
			if err := d.compact(); !errors.Is(err, overlay.ErrInexact) { // checkpoints can outrun a pin
				swaps.Add(1)
				return err
			}
			return nil
		},
	} {
		chores.Go(func() {
			for last := int64(-1); !stop.Load(); {
				if last == acked.Load() { // or the peer would drown the clients
					d.moves()
				} else if last = acked.Load(); !t.Failed() {
					if err := chore(); err != nil {
						t.Error(err)
					}
				}
			}
		})
	}
	for client := range 2 * clients { // in pairs that send the same requests
		writers.Go(func() {
			for i := 0; i < each && !t.Failed(); i++ {
				if _, err := d.move([2]int{client / 2, i}); err != nil {
					t.Error(err)
				}
				if client%2 == 0 {
					if owed, shown := int(acked.Add(1)), d.moves(); shown < owed {
						t.Errorf("%d moves are acknowledged, but %d show", owed, shown)
					}
				}
			}
		})
	}
	writers.Wait()
	stop.Store(true)
	chores.Wait()

	own = append(own, d.TakeOwn()...)
	for i := 1; i < len(own); i++ {
		if own[i].From != own[i-1].To {
			t.Fatalf("change %d was handed out after %d", own[i].From+1, own[i-1].To)
		}
	}
	noError(t, d.Sync())
	d.wantMoves(clients * each)
	d.crash()
	d.wantMoves(clients * each)
	if got := d.Clock()[peer]; int64(got) != heard.Load() || swaps.Load() == 0 {
		t.Errorf("%d of the peer's %d changes are held, after %d swaps", got, heard.Load(), swaps.Load())
	}
}

func TestAPanicStrandsNoWriter(t *testing.T) {
	inBubble(t, func(t *testing.T) { // which fails if all are blocked
		d := newDepot(t, 1)
		func() {
			defer func() { _ = recover() }()
			d.Transact([]*store.Transaction{{Steps: []store.Step{{Key: "a", See: func([]byte) (bool, error) { panic("a bug") }}}}})
		}()
		d.mustMove(1)
	})
}

// sprawling is 200 kB of JSON that makes 20 MB of rows, with a key of a kilobyte.
func sprawling() []byte {
	members := make([]string, 16_000)
	for i := range members {
		members[i] = fmt.Sprintf(`"%d":0`, i)
	}
	return fmt.Appendf(nil, `{%q:{%s}}`, strings.Repeat("x", 250), strings.Join(members, ","))
}

func TestSmallRequestsCannotMakeAHugeRecord(t *testing.T) {
	var records []int
	d := newDepot(t, 1, func(cfg *store.Config) {
		cfg.Applied = func(spans []crdt.Span) { records = append(records, len(spans)) }
	})
	d.mustMove(0)
	var batch []api.Edit
	var group []*store.Transaction
	for i := range 8 {
		key := fmt.Sprintf("%01000d", i)
		batch = append(batch, api.Edit{Op: api.Put, Key: key, Doc: sprawling()})
		group = append(group, &store.Transaction{Steps: []store.Step{{Key: key, Op: api.Put, Doc: sprawling()}}})
	}
	records = nil
	var refusal *api.Error
	if _, err := d.Write(batch, ""); !errors.As(err, &refusal) || refusal.Code != api.CodeTooLarge {
		t.Errorf("the batch got %v", err)
	}
	d.Transact(group[:3])
	noError(t, errors.Join(group[0].Err, group[1].Err, group[2].Err))
	if !slices.Equal(records, []int{2, 1}) {
		t.Errorf("the records have %v writes", records)
	}
}

func TestARefusedWriteLeavesNoTraceInItsGroup(t *testing.T) {
	d := newDepot(t, 1)
	add := func(key string) store.Step { return store.Step{Key: key, Op: api.Increment, Doc: []byte(`{"n":1}`)} }
	refuse := store.Step{Key: "b", See: func([]byte) (bool, error) { return false, errors.New("no") }}
	group := []*store.Transaction{
		{Steps: []store.Step{add("a"), add("b")}},
		{Steps: []store.Step{add("a"), refuse}},
		{Steps: []store.Step{add("a"), add("b"), add("a"), add("b")}},
	}
	d.Transact(group)
	if group[0].Err != nil || group[1].Err == nil || group[2].Err != nil {
		t.Fatal(group[0].Err, group[1].Err, group[2].Err)
	}
	d.wantMoves(3)
}

func TestOverloadCostsTimeAndNoAnswers(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		d := newDepot(t, 1)
		const cost, burst = 100 * time.Millisecond, 3000
		slowly := func([]byte) (bool, error) {
			time.Sleep(cost)
			return true, nil
		}
		var clients sync.WaitGroup
		one := []byte(`{"n":1}`)
		for range burst { // five times as many as it can take, for a minute
			clients.Go(func() {
				write := &store.Transaction{Steps: []store.Step{{Key: "a", Op: api.Increment, Doc: one, See: slowly}, {Key: "b", Op: api.Increment, Doc: one}}}
				if d.Transact([]*store.Transaction{write}); write.Err != nil {
					t.Error(write.Err)
				}
			})
			time.Sleep(cost / 5)
		}
		// No work is done for a client that has long been gone.
		impatient, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if _, err := d.WriteFor(impatient, []api.Edit{{Op: api.Increment, Key: "a", Doc: one}}, ""); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("the write whose client had left got %v", err)
		}
		clients.Wait()
		d.wantMoves(burst)
	})
}

func TestASmallWriteDoesNotWaitForABurstOfLargeOnes(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		d := newDepot(t, 1)
		var made atomic.Int64
		large := store.Step{Key: "c", Op: api.Put, Doc: fmt.Appendf(nil, `{"text":"%0200000d"}`, 0), See: func([]byte) (bool, error) {
			time.Sleep(100 * time.Millisecond)
			made.Add(1)
			return true, nil
		}}
		var clients sync.WaitGroup
		for range 100 { // several groups' worth
			clients.Go(func() { d.Transact([]*store.Transaction{{Steps: []store.Step{large}}}) })
		}
		synctest.Wait()
		if d.mustMove(1); made.Load() > 3 {
			t.Errorf("it waited for %d large writes", made.Load())
		}
		clients.Wait()
	})
}

func TestOneLongPauseGetsNoWriteRefused(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		d := newDepot(t, 1)
		pause := func([]byte) (bool, error) {
			time.Sleep(time.Minute)
			return false, nil
		}
		var clients sync.WaitGroup
		clients.Go(func() { d.Transact([]*store.Transaction{{Steps: []store.Step{{Key: "a", See: pause}}}}) })
		for i := range 100 {
			time.Sleep(time.Second / 2)
			clients.Go(func() {
				if _, err := d.move(i); err != nil {
					t.Error(err)
				}
			})
		}
		clients.Wait()
	})
}

// slowDisk takes a while over each sync.
type slowDisk struct {
	vfs.FS
	delay time.Duration
}

type slowFile struct {
	vfs.File
	delay time.Duration
}

func (d slowDisk) Create(name string) (vfs.File, error) {
	f, err := d.FS.Create(name)
	return slowFile{f, d.delay}, err
}

func (f slowFile) Sync() error {
	time.Sleep(f.delay)
	return f.File.Sync()
}

func TestAShortWriteOvertakesLongOnesWithoutStarvingThem(t *testing.T) {
	const staging, longClients, runFor = 50 * time.Millisecond, 10, 20 * time.Second
	for _, syncing := range []time.Duration{time.Millisecond, 100 * time.Millisecond} {
		inBubble(t, func(t *testing.T) {
			d := newDepot(t, 1, func(cfg *store.Config) { cfg.FS = slowDisk{cfg.FS, syncing} })
			long := slices.Repeat([]store.Step{{Key: "c", Op: api.Increment, Doc: []byte(`{"n":1}`)}}, 20)
			long[0].See = func([]byte) (bool, error) {
				time.Sleep(staging)
				return true, nil
			}
			var made atomic.Int64
			var clients sync.WaitGroup
			end := time.Now().Add(runFor)
			for range longClients {
				clients.Go(func() {
					for time.Now().Before(end) {
						write := &store.Transaction{Steps: long}
						if d.Transact([]*store.Transaction{write}); write.Err == nil {
							made.Add(1)
						}
					}
				})
			}
			var longest time.Duration
			for i := 0; time.Now().Before(end); i++ {
				time.Sleep(7 * time.Millisecond)
				began := time.Now()
				d.mustMove(i)
				longest = max(longest, time.Since(began))
			}
			clients.Wait()
			// It waits for the group in hand and its own. Each syncs twice, and stages for about as long.
			if most := 2 * (staging + 4*syncing); longest > most {
				t.Errorf("with syncs of %v, a short write waited %v", syncing, longest)
			}
			if share := float64(made.Load()) * staging.Seconds() / runFor.Seconds(); share < 0.45 {
				t.Errorf("with syncs of %v, long writes had %.2f of the time", syncing, share)
			}
		})
	}
}
