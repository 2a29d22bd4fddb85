package store_test

import (
	"errors"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/internal/storage/store"
)

func TestAHungDiskTurnsWritersAway(t *testing.T) {
	var seconds atomic.Int64
	d := newDepot(t, 1, func(cfg *store.Config) { cfg.Now = func() time.Time { return time.Unix(seconds.Load(), 0) } })
	disk := d.turnMoody()
	d.crash()
	blocked, thawed := make(chan struct{}), make(chan struct{})
	disk.beforeSync = sync.OnceFunc(func() {
		close(blocked)
		<-thawed
	})
	first, second := make(chan error, 1), make(chan error, 1)
	go func() { first <- d.putNote(0) }()
	<-blocked
	go func() { second <- d.putNote(1) }()
	for d.QueuedWrites() == 0 {
		runtime.Gosched()
	}
	noError(t, d.Health().Failure)

	seconds.Add(60)
	if d.RefuseWaiting(); d.Health().Failure != nil || d.QueuedWrites() == 0 {
		t.Fatalf("a process that was stopped for a minute blames its disk: %v", d.Health().Failure)
	}
	for range 11 {
		seconds.Add(1)
		d.RefuseWaiting()
	}
	if !errors.Is(d.Health().Failure, store.ErrDisk) {
		t.Fatalf("after eleven seconds the failure is %v", d.Health().Failure)
	}
	if waited, late := <-second, d.putNote(2); !errors.Is(waited, store.ErrDisk) || !errors.Is(late, store.ErrDisk) {
		t.Errorf("a write that waited got %v, and a later one %v", waited, late)
	}
	close(thawed)
	noError(t, errors.Join(<-first, d.putNote(1), d.Health().Failure))
	d.wantAllNotes(2)
}

func TestARefusedWritesNumberIsNeverUsedAgain(t *testing.T) {
	d := newDepot(t, 1)
	d.putNotes(0, 1)
	d.disk.FailSyncs()
	if d.putNote(1) == nil {
		t.Fatal("the write was not refused")
	}
	copied := &depot{t: t, disk: d.disk.Clone(), cfg: d.cfg}
	copied.cfg.FS, copied.cfg.Writer = copied.disk, 500
	d.disk.Heal()
	noError(t, d.Checkpoint(t.Context()))
	d.putNotes(2, 3)
	if copied.open(); copied.Clock().Includes(d.Clock()) {
		t.Error("a copy made during the fault has the refused write, and its clock claims the acknowledged one")
	}
}

func TestAWriteThatHangsInAReadTurnsOthersAway(t *testing.T) {
	var seconds atomic.Int64
	d := newDepot(t, 1, func(cfg *store.Config) { cfg.Now = func() time.Time { return time.Unix(seconds.Load(), 0) } })
	disk := d.turnMoody()
	d.putNotes(0, 1)
	d.crash()
	blocked, thawed := make(chan struct{}), make(chan struct{})
	hang := sync.OnceFunc(func() {
		close(blocked)
		<-thawed
	})
	disk.refusesRead = func(string, int64, int64) bool { hang(); return false }
	first := make(chan error, 1)
	go func() { _, err := d.Write(notePut(0), ""); first <- err }()
	<-blocked
	for range 11 {
		seconds.Add(1)
		d.RefuseWaiting()
	}
	if d.Hung() == nil || !errors.Is(d.putNote(1), store.ErrDisk) {
		t.Error("after eleven seconds, writes are still taken")
	}
	close(thawed)
	noError(t, errors.Join(<-first, d.putNote(1), d.Hung()))
}
