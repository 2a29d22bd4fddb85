// Package lapsed carries the values that deadlines have taken from the fold that
// dropped them to their depots' lists, with no moment at which few disks have them.
//
// Only a node that folds an epoch sees what lapses in it, and nobody can tell beforehand which nodes will.
// Yet a node must not pay for more than its share. So:
//
//  1. Every fold writes its own depot's lapsed values to a spool. A few custodians, drawn afresh for each epoch, write everybody's.
//  2. A fold in which something lapsed bears witness to its hash only once four disks have the whole spool,
//     or all that are in touch. So no epoch that lacks the values can be committed before that (witness.go).
//  3. Once the epoch is committed, each depot adds its own values to its list, which package aside copies.
//     One custodian adds those of the depots that were away, or that fetched the epoch.
//     The whole spools go when every list is on enough disks (listing.go).
//
// A homecoming's fold also drops beaten values (beaten.go) and lost claims (released.go), and has a spool for each shard (shard.go).
//
// Until step 3 is done a list is short. Whoever reads one, or backs them up, asks the custodians whether it is (unlisted.go).
//
// As a rule no lapsed value crosses a link before step 3. Each step may be repeated, so after a crash the files say
// where to go on. docs/formats/lapsed.md gives the bytes, and journal/140-lapsed-values.md the options that lost.
//
// The methods of [Keeper] belong to the loop, unless they say otherwise.
package lapsed

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/storage/segment"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
	"github.com/tidewater-freight/tideline/internal/storage/store"
)

// DefaultKeepFor is the usual [Options.KeepFor].
const DefaultKeepFor = 7 * 24 * time.Hour

const (
	// disks is how many must have a whole spool, as for a superseded value.
	disks = 4
	// custodians is twice that, so that a slow or stopped one seldom holds up a ballot.
	custodians = 8
	// lookEvery spaces the looks at who is in touch.
	lookEvery = 250 * time.Millisecond
	// retryAfter follows a job that has failed.
	retryAfter = time.Second
	// maxCandidates bounds the spools of one epoch's candidates, and maxMarks the files that say what is kept. The oldest go.
	maxCandidates, maxMarks = 4, 256
)

// Peer is another depot of the swarm.
type Peer struct {
	Name    string
	InTouch bool
}

// Node is the rest of the node.
type Node interface {
	// Peers lists the depots that have not been removed.
	Peers() []Peer
	// Ask sends a request to another depot's [Keeper.Answer].
	Ask(depot string, request []byte, wait time.Duration, done func(answer []byte, err error))
	// Epoch is the one that the node shows. Its manifest is nil if there is none.
	Epoch() (epoch.ID, *snapshot.Manifest)
	// Proposed reports that a ballot has named a candidate.
	Proposed(epoch.ID) bool
	// OthersFold reports that some other node has lately said that the ballot waits for its work.
	OthersFold() bool
	// InMajority reports that a depot which is out of touch is more likely to be away than this one.
	InMajority() bool
	// Add puts values in a depot's list, durably. It is called off the loop.
	Add(owner string, values []segment.Value) error
	// Kept reports that all that has been added to a depot's list here is on enough other disks.
	Kept(owner string) bool
	// Lost reports, once, that damage has taken some of that first.
	Lost(owner string) bool
	// WordOf is what a depot has said of its beaten values that an epoch dropped.
	WordOf(depot string, number uint64) store.Word
	// SayStoodIn, which is called off the loop, and LacksDropped are those of [store.Store].
	SayStoodIn(depot string, number uint64, shard string, count uint64) error
	LacksDropped(depot string) bool
	// IsOnlyDepot reports that no other can have a spool, so that what damage takes from one is lost.
	IsOnlyDepot() bool
	// Lose marks a list as short for good. It is called off the loop.
	Lose(owner string) error
	// GiveReceipts, which is called off the loop, and ReceiptsOf are for released.go.
	GiveReceipts(number uint64, receipts []string) error
	ReceiptsOf(depot string) (number uint64, receipts []string)
}

// Options are the settings that have defaults.
type Options struct {
	// KeepFor is how long a value stays listed, in running time, unless its time to live was longer.
	KeepFor time.Duration
	// Custodians is for tests, whose swarms are too small to have any depot that is not one.
	Custodians int
	// StandInAfter is how long a depot gets to list its own beaten values. It is for tests too.
	StandInAfter time.Duration
}

// Stats counts from the node's start.
type Stats struct {
	// Own is the values that it has put in its own list, and StoodIn those in other depots'.
	Own, StoodIn uint64
	// Spooled is the bytes that its folds have written, and Sent those that it has sent to other custodians.
	Spooled, Sent uint64
	// Refolds counts the folds that it repeated because no custodian bore witness.
	Refolds uint64
	// Waiting is how many spools it has now.
	Waiting int
}

// Keeper is one node's part.
type Keeper struct {
	host       host.Host
	node       Node
	name       string
	log        *slog.Logger
	opts       Options
	folder     *folder
	inbox      inbox
	collection collection

	peers    []Peer
	lookedAt time.Time
	witness  *witness // nil unless a fold waits to bear it
	duties   map[ID]*duty
	job      job
	stats    Stats

	isFolding atomic.Bool
	// surveys has one for each spool of a committed epoch whose index has been read. The map is never changed.
	surveys   atomic.Pointer[map[ID]survey]
	inquiries inquiries
	// stuck has the committed spools that the disk keeps this node from seeing to. Others are not told of those, and so do not wait for it.
	stuck sync.Map
	// actsUpto is the number of the node's epoch, or zero if it has spools and lacks a majority.
	actsUpto atomic.Uint64
	damage   error // the last that was found in a spool
}

// job is the work on the disk, of which one runs at a time.
type job struct {
	running   bool
	notBefore time.Time
	// failure is the last, if no job has succeeded since failingSince.
	failure      error
	failingSince time.Time
}

// Open finds the spools that a disk has.
func Open(h host.Host, name string, disk vfs.FS, log *slog.Logger, o Options, node Node) (*Keeper, error) {
	o.KeepFor, o.Custodians = cmp.Or(o.KeepFor, DefaultKeepFor), cmp.Or(o.Custodians, custodians)
	o.StandInAfter = cmp.Or(o.StandInAfter, defaultStandInAfter)
	f, err := openFolder(disk)
	return &Keeper{host: h, node: node, name: name, log: log, opts: o, folder: f, duties: map[ID]*duty{}}, err
}

// Tick does whatever is due.
func (k *Keeper) Tick() {
	k.tendWitness()
	k.tendReceipts()
	k.tendSpools()
	k.expireInbox()
}

// Stats is for metrics.
func (k *Keeper) Stats() Stats {
	stats := k.stats
	stats.Waiting = len(k.folder.list(spooled))
	return stats
}

// Alarm is empty unless a spool has been damaged, or the disk has been failing them for a minute.
func (k *Keeper) Alarm() api.Alarm {
	if k.damage != nil {
		return api.Alarmf(api.AlarmDamageFound, "lapsed values were damaged before they had been listed (%v). Other depots' copies take their place, if there are any. Check this depot's disk", k.damage)
	}
	if k.job.failure == nil || k.host.Now().Sub(k.job.failingSince) < time.Minute {
		return api.Alarm{}
	}
	return api.Alarmf(api.AlarmCannotStore, "values that have expired cannot be listed as lapsed (%v). They stay in the folder %q meanwhile; check this depot's disk", k.job.failure, Dir)
}

// start runs a job, unless one is running or has just failed. Damage is no failure, since to try again would not help.
func (k *Keeper) start(work func() error, done func(damage error)) {
	if k.job.running || k.host.Now().Before(k.job.notBefore) {
		return
	}
	var err error
	k.job.running = true
	k.host.GoUrgently(func(context.Context) { err = work() }, func() {
		if err != nil && !errors.Is(err, vfs.ErrDamaged) {
			if k.job.failure == nil {
				k.job.failingSince = k.host.Now()
				k.log.Warn("could not keep lapsed values; will try again", "error", err)
			}
			k.job.running, k.job.failure, k.job.notBefore = false, err, k.host.Now().Add(retryAfter)
			return
		}
		if k.job = (job{}); err != nil {
			k.damage = err
			k.log.Error(k.Alarm().Text)
		}
		if done != nil {
			done(err)
		}
		k.Tick()
	})
}

// startOn is [Keeper.start] for work with one spool. If that fails the spool stays, and waits ever longer for its next turn, so that it holds up no other.
func (k *Keeper) startOn(d *duty, work func() error, done func(damage error)) {
	now := k.host.Now()
	if k.job.running || now.Before(k.job.notBefore) || now.Before(d.retryAt) {
		return
	}
	d.pause = min(max(2*d.pause, 2*retryAfter), maxPollPause)
	d.retryAt = now.Add(d.pause)
	isCommitted := !d.committed.IsZero()
	k.start(func() error {
		err := work()
		if err == nil || errors.Is(err, vfs.ErrDamaged) {
			k.stuck.Delete(d.id)
		} else if isCommitted {
			k.stuck.Store(d.id, true)
		}
		return err
	}, func(damage error) {
		d.pause, d.retryAt = 0, time.Time{}
		done(damage)
	})
}

// look returns the other depots, as they were a moment ago.
func (k *Keeper) look() []Peer {
	if now := k.host.Now(); k.lookedAt.IsZero() || now.Sub(k.lookedAt) >= lookEvery {
		k.peers, k.lookedAt = k.node.Peers(), now
	}
	return k.peers
}

// ranking returns the other depots that can be asked, in an order that changes with each epoch and shard, and how many come before this one.
func (k *Keeper) ranking(id ID) (names []string, rank int) {
	type ranked struct {
		hash uint64
		name string
	}
	var order []ranked
	seed := id.Number ^ keysOf(id)
	own := xxh3.HashStringSeed(k.name, seed)
	for _, p := range k.look() {
		if p.InTouch {
			order = append(order, ranked{xxh3.HashStringSeed(p.Name, seed), p.Name})
		}
	}
	slices.SortFunc(order, func(a, b ranked) int { return cmp.Compare(a.hash, b.hash) })
	for _, r := range order {
		if names = append(names, r.name); r.hash < own {
			rank++
		}
	}
	return names, rank
}
