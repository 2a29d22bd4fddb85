package lapsed

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/segment"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
	"github.com/tidewater-freight/tideline/internal/storage/store"
	"github.com/tidewater-freight/tideline/lab/memfs"
	"github.com/tidewater-freight/tideline/lab/simnet"
)

// The depots here have real keepers and disks. The vote, the folds and the lists are played by the test.

const (
	oneWay   = 300 * time.Millisecond
	foldTime = 2 * time.Second
	copyTime = 3 * time.Second
)

var parent, candidate = ID{Number: 1, Hash: epoch.Hash{1}}, ID{Number: 2, Hash: epoch.Hash{2}}

type swarm struct {
	stoodIn    uint64
	shortLists []string
	*simnet.World
	t      testing.TB
	depots []*depot
	byName map[string]*depot
	// Each depot has written so many of the values that lapse, with this body.
	each int
	body func(depot, i int) string

	proposed  ID
	witnesses []*depot
	// listed counts how often each value has been added to its owner's list, by key.
	listed map[string]int
	keep   time.Duration // of the last
	adds   int
}

type depot struct {
	*Keeper
	*swarm
	machine     *simnet.Node
	disk        *memfs.FS
	shown       ID
	away        bool
	word        store.Word
	receipts    []string
	receiptsFor uint64
	lost        map[string]bool
	addedAt     map[string]time.Time
	// These count what the depot has paid.
	rendered, sentBytes int
}

func newSwarm(t testing.TB, size, each int) *swarm {
	s := &swarm{World: simnet.NewWorld(1, simnet.Config{}), t: t, each: each, byName: map[string]*depot{}, listed: map[string]int{}}
	s.body = func(int, int) string { return fmt.Sprintf(`{"ship":"%016x"}`, s.Rand().Uint64()) }
	for i := range size {
		d := &depot{swarm: s, machine: s.AddNode(fmt.Sprint("depot-", i), fmt.Sprint(i, ":1")), disk: memfs.New(1), shown: parent}
		s.depots, s.byName[d.machine.Name] = append(s.depots, d), d
		d.start()
	}
	return s
}

func (d *depot) start() {
	var err error
	d.addedAt, d.away = map[string]time.Time{}, false
	if d.Keeper, err = Open(d.machine, d.machine.Name, d.disk, slog.New(slog.DiscardHandler), Options{}, d); err != nil {
		d.t.Fatal(err)
	}
	d.machine.Start(d)
}

func (d *depot) cutPower() {
	d.machine.Crash()
	d.disk.Crash()
	d.away = true
}

func (d *depot) LinkUp(host.Link, host.Peer)   {}
func (d *depot) LinkDown(host.Link)            {}
func (d *depot) Receive(host.Link, host.Frame) {}

func (d *depot) Peers() (peers []Peer) {
	for _, o := range d.depots {
		if o != d {
			peers = append(peers, Peer{Name: o.machine.Name, InTouch: !o.away && !d.away})
		}
	}
	return peers
}

func (d *depot) Ask(name string, request []byte, wait time.Duration, done func([]byte, error)) {
	to := d.byName[name]
	d.sentBytes += len(request)
	d.machine.After(oneWay, func() {
		if to.away || d.away || to.machine.Paused() {
			d.machine.After(wait-oneWay, func() { done(nil, errors.New("no answer")) })
			return
		}
		answer := to.Answer(request)
		d.machine.After(oneWay, func() { done(answer, nil) })
	})
}

func (d *depot) Epoch() (epoch.ID, *snapshot.Manifest) {
	return d.shown, &snapshot.Manifest{Number: d.shown.Number, Drops: []snapshot.Drop{{Epoch: candidate.Number, Plan: epoch.Plan{}.ID()}}}
}

func (d *depot) Proposed(id epoch.ID) bool { return d.proposed == id }
func (d *depot) OthersFold() bool          { return true }
func (d *depot) InMajority() bool          { return !d.away }

func (d *depot) Kept(owner string) bool {
	return !d.away && d.Now().Sub(d.addedAt[owner]) >= copyTime
}

func (d *depot) WordOf(name string, _ uint64) store.Word { return d.byName[name].word }

func (d *depot) SayStoodIn(_ string, _ uint64, _ string, count uint64) error {
	d.stoodIn += count
	return nil
}

func (d *depot) LacksDropped(string) bool { return false }
func (d *depot) IsOnlyDepot() bool        { return len(d.depots) == 1 }

func (d *depot) Lose(owner string) error {
	d.shortLists = append(d.shortLists, owner)
	return nil
}

func (d *depot) GiveReceipts(number uint64, receipts []string) error {
	d.receiptsFor, d.receipts = number, receipts
	return nil
}

func (d *depot) ReceiptsOf(name string) (uint64, []string) {
	return d.byName[name].receiptsFor, d.byName[name].receipts
}

func (d *depot) Lost(owner string) bool {
	defer delete(d.lost, owner)
	return d.lost[owner]
}

func (d *depot) Add(owner string, values []segment.Value) error {
	d.addedAt[owner] = d.Now()
	d.adds++
	for _, v := range values {
		if !strings.HasSuffix(v.Key, "/"+owner) {
			d.t.Errorf("%s is put in %s's list", v.Key, owner)
		}
		d.listed[v.Key]++
		d.keep = v.Keep
	}
	return nil
}

// fold takes its time, and then hands out every depot's values in key order.
func (d *depot) fold(id ID, refold bool) {
	spool := d.Begin(id.Number, refold)
	d.machine.After(foldTime, func() {
		var err error
		for i := range d.each {
			for at, owner := range d.depots {
				if name := owner.machine.Name; spool.Wants(name) && err == nil {
					d.rendered++
					l := crdt.Lapsed{Change: clock.Dot{Writer: 1, Seq: clock.Seq(i + 1)}, Doc: []byte(d.body(at, i)), Time: 1000, Deadline: 61_000, TTL: 60_000}
					err = spool.Keep(name, fmt.Sprintf("hold/%06d/%s", i, name), l)
				}
			}
		}
		folded := id
		if spool.End(id, err) != nil {
			folded = ID{}
		}
		d.Folded(spool, folded, foldTime, func(refold bool) {
			if refold {
				d.fold(id, true)
			} else if folded == id && d.proposed != id {
				d.witnesses = append(d.witnesses, d)
			}
		})
	})
}

func (s *swarm) await(what string, holds func() bool) time.Duration {
	s.t.Helper()
	began := s.Elapsed()
	if !s.RunUntil(holds, 20*time.Minute) {
		s.t.Fatalf("it never happened that %s", what)
	}
	return s.Elapsed() - began
}

// propose has some depots fold, and names the hash as soon as one bears witness. So many must have all the values by then.
func (s *swarm) propose(disks int, folders ...*depot) time.Duration {
	s.t.Helper()
	for _, d := range folders {
		d.fold(candidate, false)
	}
	took := s.await("a fold bears witness", func() bool { return len(s.witnesses) > 0 })
	if whole := s.holding(hasWhole); len(whole) < disks {
		s.t.Fatalf("a fold bears witness when only %d disks have all that lapses", len(whole))
	}
	s.proposed = candidate
	return took
}

// holding returns the depots whose disks would have a kind of file after a power cut.
func (s *swarm) holding(kind holding) (depots []*depot) {
	for _, d := range s.depots {
		disk := d.disk.Clone()
		if disk.Crash(); slices.Contains(disk.Files(), fileOf(candidate, kind)) {
			depots = append(depots, d)
		}
	}
	return depots
}

func (s *swarm) commit() {
	for _, d := range s.depots {
		d.shown = candidate
	}
}

// finish requires that every value gets listed, and that the spools then leave the disks. It returns how many were added twice.
func (s *swarm) finish() (repeats int) {
	s.t.Helper()
	s.commit()
	s.await("the spools have gone", func() bool {
		s.Run(time.Second)
		return !slices.ContainsFunc(s.depots, func(d *depot) bool { return !d.away && d.Stats().Waiting > 0 })
	})
	if len(s.listed) != s.each*len(s.depots) {
		s.t.Errorf("%d of %d values are listed", len(s.listed), s.each*len(s.depots))
	}
	for _, times := range s.listed {
		repeats += times - 1
	}
	return repeats
}

// ranked returns the depots in the order in which they are custodians.
func (s *swarm) ranked() []*depot {
	order := make([]*depot, len(s.depots))
	for _, d := range s.depots {
		_, rank := d.ranking(candidate)
		order[rank] = d
	}
	return order
}
