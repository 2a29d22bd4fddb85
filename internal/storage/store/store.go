// Package store is one node's data: a snapshot, the overlay of changes beyond
// it, and the log that makes those durable.
//
// It guarantees that:
//   - a write shows, and is handed to peers, only once it is durable together
//     with every remote change that it saw;
//   - a crash at any moment recovers every acknowledged write;
//   - until an epoch holds it, such a write is in two files besides the overlay, so
//     damage to any one costs nothing. All damage raises an alarm;
//   - swapping to a new epoch copies nothing. The overlay keeps whatever lies
//     beyond the new cut, whoever wrote it, and that is the whole of replay.
//
// The store starts no goroutines. Its owner runs [Store.Sync],
// [Store.Checkpoint] and [Store.Merge] when they are due, and decides when to swap.
// It tends damage through [Repairs]. The logs themselves, and reading them back, are in package commitlog.
//
// Lock order: checkpointMu, applyMu, commitMu, closingMu, rejudgeMu, the judge's, mu. See [Store.stopChanges].
package store

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/bundle"
	"github.com/tidewater-freight/tideline/internal/storage/commitlog"
	"github.com/tidewater-freight/tideline/internal/storage/overlay"
	"github.com/tidewater-freight/tideline/internal/storage/receipt"
	"github.com/tidewater-freight/tideline/internal/storage/record"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

// Why the store may have nothing to show, or take nothing.
var (
	ErrJoining   = errors.New("this node has an empty or an old disk, and is fetching the data from its peers")
	ErrRepairing = errors.New("this node found damage on its disk, and is fetching the lost part from its peers")
	ErrBusy      = errors.New("this node's disk is not keeping up")
	ErrJudging   = errors.New("this node is judging a backlog's conditional writes")
	// ErrDisk wraps the failure that has stopped the log.
	ErrDisk = errors.New("this node cannot write to its disk")
)

// Config is what a store is given from outside.
type Config struct {
	FS     vfs.FS
	Name   string
	Writer clock.WriterID // drawn afresh at each start; see [Store.Writer]
	// Now is steady, and Wall gives writes their timestamps.
	Now, Wall func() time.Time
	// UnsureOfTime, if set, reports that nothing bears Wall out. A deadline that is set then may need [Store.Postpone].
	UnsureOfTime func() bool
	// ClockOutvoted, if set, is how far Wall is behind the machine's own clock. A deadline may then need it too, although Wall has been borne out.
	ClockOutvoted func() time.Duration
	// Grace, if set, is the leaps of Wall that count against no time to live.
	Grace func() crdt.Grace
	// Lags, if set, is the rest of the grace, as of a time that Wall has just given.
	Lags func(now int64) crdt.Grace
	// AwaitPassed, if set, returns once a deadline that another depot's clock gave has passed by that clock too.
	AwaitPassed func(deadline time.Time)
	// Sleep, if set, lets writes wait for room in memory, where they would get [ErrBusy] at once.
	// It also lets [Store.ApplyPromptly] stop waiting for another goroutine.
	Sleep func(time.Duration)
	// GiveWay, if set, is called before each write is staged. It may pause for a moment.
	GiveWay func()
	// Applied is called, on any goroutine, once spans have become visible.
	Applied func([]crdt.Span)
	// Ingesting, if set, is called as [Store.Ingest] begins a table. Note is shown each of its documents.
	// If they become visible, shown is called before Applied, whose spans have only deletes and the swarm's own keys.
	Ingesting func() (note func(crdt.Doc), shown func(context.Context, Kept))
	// Staged, if set, is told of this node's own changes before they are logged, and so
	// also of those that a failing disk leaves in doubt. It is told again if they are logged again.
	// The simulator needs to know them.
	Staged func([]crdt.Span)
	// Rejudged, if set, is called just before Applied with other keys that may have
	// changed: those of transactions whose verdicts the spans have changed.
	// After an error, any other key may have changed too.
	Rejudged func(keys []string, err error)
	// Superseded lists some of this depot's beaten values, and returns once that is durable.
	// It may be given a value twice. If it is nil, beaten values stay in their documents.
	Superseded func([]Superseded) error
	// Listed, if set, returns the values of a key that are on that list. A client's write settles those that it writes over.
	Listed func(key string) []Listed
	// Withdrawing, if set, is told of listed values just before they are taken out of their documents. The simulator needs to know them.
	Withdrawing func([]Superseded)
	// IsLeaf says that the node is a leaf, full or partial.
	IsLeaf bool
	// Partial is nil, but on a partial leaf.
	Partial Partial
	Log     *slog.Logger

	// These three are for tests. Zero means the default.
	MaxIngestedTxns, MaxPromptTurns, CommonNotices int
	// So are these: see [view.Recent.Eager] and [crdt.Author].
	AbridgeEagerly, SeriesAtOnce bool
	// Format, unless it is zero, makes the node stand in for a release that builds none newer.
	Format epoch.Format

	// RecentBytes is [view.Recent.MaxBytes].
	RecentBytes int

	Overlay  overlay.Options
	Snapshot snapshot.Options
}

// Store is safe for concurrent use.
type Store struct {
	Repairs *Repairs

	cfg       Config
	shelf     *snapshot.Shelf
	overlay   *overlay.Overlay
	slices    *bundle.Inbox
	receipts  *receipt.Book
	records   *record.Spool
	queue     commitQueue
	aside     *aside
	names     view.Names
	recent    view.Recent
	oversized view.Oversized
	awaited   awaiting
	judge     view.Judge
	written   valueTally
	sifting   siftBounds
	restating restating
	spending  spending
	rules     rulebook

	rejudgeMu sync.Mutex // see [Store.Rejudge]
	lateSifts uint64     // as many as it has reported

	// checkpointMu guards the files that outlive the log.
	checkpointMu sync.Mutex
	unflushed    *frozen
	files        *commitlog.Files
	// adopted has the epoch that the disk restarts on, from [Store.Adopt] on.
	adopted commitlog.Superblock
	next    *commitlog.Segment // made, and not yet in use
	draws   atomic.Uint64

	// commitMu covers a group of writes from its staging until it shows, so that
	// the log never changes segment between a write's record and its effect.
	commitMu commitLock
	seq      clock.Seq // this writer's last change
	totals   totals
	leaps    leapWatch
	lastSync atomic.Int64 // see [Store.lastSyncTook]
	own      []crdt.Span  // this node's changes that only the log holds

	// applyMu does the same for peers' changes. Local writes do not take it, so
	// they never wait for a long run.
	applyMu sync.Mutex
	log     *commitlog.Segment // changed under all three locks above, so any one lets it be read

	// closingMu is held from before log changes until the old segment is closed. Nothing else is taken to wait for it.
	closingMu sync.Mutex

	fullSince time.Time // see [Store.awaitRoom]. Only the leader of the queue uses it

	unsynced   atomic.Bool // the log has grown since [Store.Sync]
	manyTotals atomic.Bool // see [Store.TakeManyTotals]
	// numberSpent means that a refused write may be in the log, under the writer's next number.
	numberSpent atomic.Bool
	refused     atomic.Pointer[refusedGroup]
	watch       stopwatch
	// These time the reads of documents, and each group of writes. See [Store.Hung].
	readWatch, commitWatch stopwatch
	finding                atomic.Pointer[finding] // see [Store.SayListed]
	ahead                  lookingAhead
	falls                  atomic.Uint64 // see [Store.Falls]
	surplus                atomic.Pointer[Surplus]
	// OwedRefused is set when a read or a write is refused by [view.CheckOwed].
	OwedRefused atomic.Bool

	mu       sync.Mutex
	shown    commitlog.Superblock
	withheld view.Withheld
	reliedOn reliance // by any of this disk's writes

	going atomic.Pointer[departure] // see [Store.Without]

	snapshot *snapshot.Snapshot // nil if the disk is empty, or the snapshot will not open
	// failure stops all logging until a checkpoint has made failedIn needless.
	failure     error
	failedIn    uint64
	unpublished []crdt.Span      // own changes that [Store.TakeOwn] has yet to return
	ownChanges  clock.Vector     // replaced, and never changed in place
	pastWriters []clock.WriterID // those that this start has had before the present one
	alarms      []api.Alarm
	stuck       error // why the last checkpoint failed, if it did

	// refusedBytes is the size of the last changes of peers for which the disk had no room.
	refusedBytes atomic.Int64
	// keptLoopWaiting says that the loop has waited for applyMu in vain. It must not do so again for each frame that has come.
	keptLoopWaiting atomic.Bool
}

// stopChanges takes both applyMu and commitMu. A long judgement may hold the first, so nobody
// may wait for that with the second, which every write needs. But peers need not wait for a
// client's fsync either, unless they are busy just when it ends.
func (s *Store) stopChanges() {
	s.commitMu.Lock()
	if !s.applyMu.TryLock() {
		s.commitMu.Unlock()
		s.applyMu.Lock()
		s.commitMu.Lock()
	}
}

// View returns what clients may read now. The caller must close it.
func (s *Store) View() (*view.View, error) {
	return s.judge.View(func() (*view.View, error) {
		s.mu.Lock()
		defer s.mu.Unlock()
		if err := errBehind(s.shown.Behind); err != nil {
			return nil, err
		}
		return s.viewLocked()
	})
}

// RawView is View, even while the store lacks changes that clients are owed.
func (s *Store) RawView() (*view.View, error) {
	return s.judge.View(s.layers)
}

// layers is a view that has no verdicts yet.
func (s *Store) layers() (*view.View, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.viewLocked()
}

func (s *Store) viewLocked() (*view.View, error) {
	switch {
	case s.shown.Manifest == nil:
		return nil, ErrJoining
	case s.snapshot == nil:
		return nil, ErrRepairing
	}
	v := &view.View{Snapshot: s.snapshot.Retain(), Overlay: s.overlay.View(), Names: &s.names, Recent: &s.recent, Oversized: &s.oversized, Grace: s.grace()}
	v.Misreads = s.snapshot.Misreads()
	v.Now = s.cfg.Wall().UnixMilli() // after the grace, which ends just as a fast time is corrected
	v.Grace = s.withLags(v.Grace, v.Now)
	// A peer may have brought the stranded changes back before they could be released.
	if slices.ContainsFunc(s.shown.Losses, func(l commitlog.Loss) bool {
		return len(l.Stranded) > 0 && !v.Overlay.Covers(l.Stranded[len(l.Stranded)-1].Last())
	}) {
		v.Withheld = s.withheld
	}
	return s.complete(v)
}

// Shelf holds the snapshots on this disk.
func (s *Store) Shelf() *snapshot.Shelf { return s.shelf }

// Clock returns all the changes held, those in the snapshot included.
func (s *Store) Clock() clock.Vector {
	v := s.overlay.View()
	defer v.Close()
	return v.Clock()
}

// BeyondCut returns the changes held that the snapshot lacks. Its cost does not grow with the swarm's age.
func (s *Store) BeyondCut() clock.Vector {
	v := s.overlay.View()
	defer v.Close()
	return v.BeyondCut()
}

// Health is the state of the disk, for operators.
type Health struct {
	Overlay       overlay.Stats
	SnapshotBytes int64
	// Failure is why writes are being refused, if they are.
	Failure error
	// Stuck is why the last checkpoint failed, if it did. Writes are refused once memory is full.
	Stuck error
	// Alarms lists the damage found since the store was opened.
	Alarms []api.Alarm
}

// Health is cheap, and does no I/O.
func (s *Store) Health() Health {
	h := Health{Overlay: s.overlay.Stats(), SnapshotBytes: s.shelf.DiskBytes(), Failure: s.Failure()}
	s.mu.Lock()
	defer s.mu.Unlock()
	h.Stuck, h.Alarms = s.stuck, s.alarms[:len(s.alarms):len(s.alarms)]
	return h
}

// Failure is that part of [Store.Health], for those who ask at every tick.
func (s *Store) Failure() error { return cmp.Or(s.failed(), s.Hung()) }

// maxAlarms bounds what a failing disk can pile up, but for the first of each code. The log has them all.
const maxAlarms = 16

// Raise logs an alarm about damage to the disk, and keeps it until the node stops.
func (s *Store) Raise(alarm api.Alarm) {
	s.cfg.Log.Error(alarm.Text)
	s.mu.Lock()
	defer s.mu.Unlock()
	newCode := !slices.ContainsFunc(s.alarms, func(a api.Alarm) bool { return a.Code == alarm.Code })
	if newCode || len(s.alarms) < maxAlarms && !slices.Contains(s.alarms, alarm) {
		s.alarms = append(s.alarms, alarm)
	}
}

// damageAlarm tells of damage that has cost no write by itself. If any is lost, [Repairs.Losses] says so.
func (s *Store) damageAlarm(part string, damage error) {
	detail := strings.ReplaceAll(damage.Error(), "\n", "; ")
	s.Raise(api.Alarmf(api.AlarmDamageFound, "damage was found in %s (%s). The node is repairing it. Check this depot's disk", part, detail))
}

// Close releases the files. Nothing else may be running, but for slow writes, which it turns away.
func (s *Store) Close() (err error) {
	s.aside.stop()
	if s.log != nil {
		// With the log's exact end on record, the next start can tell just what is gone from it.
		err = s.files.CloseSegment(s.log, s.lastDot())
		if s.failed() == nil {
			err = errors.Join(err, s.saveSuperblock(s.superblock()))
		}
		s.log = nil
	}
	if s.next != nil {
		_ = s.next.Close() // it is empty
	}
	s.restating.close()
	s.judge.Close()
	s.recent.Clear()
	s.overlay.Close()
	if s.snapshot != nil {
		s.snapshot.Close()
	}
	s.shelf.Close()
	return err
}
