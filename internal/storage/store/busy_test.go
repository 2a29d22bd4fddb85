package store_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/codec"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/store"
)

func TestPeersCannotUseUpTheClientsRoom(t *testing.T) {
	d := newDepot(t, 1, func(c *store.Config) { c.Overlay.MemtableChanges = 400 })
	d.mustMove("first")
	stalled, cancel := context.WithCancel(t.Context())
	cancel()
	if d.Checkpoint(stalled) == nil {
		t.Fatal("the memtable was flushed")
	}
	untilBusy := func(try func(int) error) int {
		for n := 1; n < 1000; n++ {
			if err := try(n); errors.Is(err, store.ErrBusy) {
				return n - 1
			} else {
				noError(t, err)
			}
		}
		t.Fatal("memory grows without bound")
		return 0
	}
	untilBusy(d.hear)
	if moves := untilBusy(func(n int) error { _, err := d.move(n); return err }); moves < 20 {
		t.Errorf("only %d writes were taken", moves)
	}
	noError(t, d.Checkpoint(t.Context()))
	d.mustMove("last")
}

func TestOneWritersLongRunDoesNotShutOutTheOthers(t *testing.T) {
	d := newDepot(t, 1, func(c *store.Config) { c.Overlay.PieceBytes = 10_000 })
	d.mustMove("first")
	stalled, cancel := context.WithCancel(t.Context())
	cancel()
	if d.Checkpoint(stalled) == nil {
		t.Fatal("the memtable was flushed")
	}
	backlog := edits(1, 1001)
	noError(t, d.Apply([]crdt.Span{unpacked(t, backlog[:1000])}))
	if err := d.Apply(backlog[1000:]); !errors.Is(err, store.ErrBusy) {
		t.Errorf("more of the same writer gave %v", err)
	}
	noError(t, d.Apply(edits(2, 1)))
}

func TestRunsOfManyTransactionsAreTakenOneAtATime(t *testing.T) {
	var packed []string
	for writer := range clock.WriterID(3) {
		s := pile{}.open(t, 100+writer)
		for i := range 20 {
			_, err := s.Write([]api.Edit{{Op: api.Put, Key: noteKey(i), Doc: []byte(`{}`), IfAbsent: writer < 2}}, "")
			noError(t, err)
		}
		runs, err := s.Runs(t.Context(), []clock.Dot{{Writer: 100 + writer}})
		noError(t, err)
		run, err := codec.Pack(runs[0])
		noError(t, err)
		packed = append(packed, string(run))
		noError(t, s.Close())
	}
	d := newDepot(t, 1, func(c *store.Config) { c.MaxIngestedTxns = 30 })
	if taken, err := d.Ingest(t.Context(), packed, 0); err != nil || !slices.Equal(taken, []int{0, 2}) {
		t.Errorf("of two runs of claims and one of plain writes, it took %v (%v)", taken, err)
	}
}

func TestWritesWaitForASlowFlush(t *testing.T) {
	var endFlush func()
	waits := 0
	d := newClaimants(t, 1, func(c *store.Config) {
		c.Overlay.MemtableChanges = 40
		c.Sleep = func(time.Duration) {
			waits++
			endFlush()
		}
	})[0]
	d.mustMove("first")
	endFlush = d.tableSyncs.stop(t, func() { _ = d.Checkpoint(t.Context()) }) // if it fails, so does a write
	for n := range 100 {
		d.mustMove(n)
	}
	if waits == 0 {
		t.Error("the memtable never filled")
	}
}
