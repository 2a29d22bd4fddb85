package rig

import (
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/tidwall/gjson"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/store"
	"github.com/tidewater-freight/tideline/lab/workload"
)

const (
	// agedAtOnce is how many hours of the swarm's past go into one epoch. Every write of them is played.
	agedAtOnce = 6
	// flushes is how many tables the last epoch's changes arrive in.
	flushes = 16
	// liveWrites is how many each depot makes after the heal.
	liveWrites = 150
	// checkedOwners is how many depots' counters are checked at the end.
	checkedOwners = 12
)

func everyone(int) bool    { return true }
func stays(depot int) bool { return !leaves(depot) }

// Prepare fills an empty folder with both stores as they are at the heal, and with what the other depots will send.
func (r *Rig) Prepare() (err error) {
	defer func() { err = errors.Join(err, r.closeAll()) }()
	f := newFleet(r)
	var known facts
	if known.Claims, err = r.makeClaims(); err != nil {
		return fmt.Errorf("make the claims: %w", err)
	}
	for _, step := range []func(*facts) error{f.found, f.age, f.outage} {
		if err := errors.Join(step(&known), r.closeAll()); err != nil {
			return err
		}
	}
	return factsFile.save(r, known)
}

func (f *fleet) found(*facts) error {
	f.say("importing %d documents", Depots*f.work.Docs)
	return f.init(stayed, func(yield func(crdt.Doc, error) bool) {
		for i := range Depots * f.work.Docs {
			doc := workload.Doc{Depot: int32(i / f.work.Docs), Number: int32(i % f.work.Docs)}
			entries, err := crdt.Import(f.work.AppendDocument(nil, doc), importer, startMs-1)
			if !yield(crdt.Doc{Key: f.work.Key(doc), Entries: entries}, err) {
				return
			}
		}
	})
}

func (r *Rig) init(name string, docs iter.Seq2[crdt.Doc, error]) error {
	disk, err := r.disk(name)
	if err != nil {
		return err
	}
	n := &node{Rig: r, nowMs: startMs - 1}
	_, err = store.Init(r.ctx, n.config(disk, importer.Writer), epoch.Hash{1}, docs, importer)
	return err
}

// playInto gives a store some depots' writes between two hours, and compacts if they end on the hour.
func (f *fleet) playInto(n *node, of func(int) bool, from, to float64) error {
	s := stretch{of: of, from: f.writeAt(from), to: f.writeAt(to), folded: to == float64(int(to))}
	n.nowMs = f.timeOf(s.to)
	spans, err := f.play(s)
	if err == nil {
		err = n.feed(spans)
	}
	switch {
	case err != nil:
		return fmt.Errorf("play hours %.2f to %.2f: %w", from, to, err)
	case s.folded:
		return n.compact(unmetered)
	}
	return n.tidy()
}

// age plays until the depots leave, and gives the one that will return its copy.
func (f *fleet) age(known *facts) error {
	n, err := f.open(stayed, 2)
	for hour := 0; err == nil && hour < f.AgeHours; hour += agedAtOnce {
		f.say("playing from hour %d of %d", hour, f.AgeHours)
		err = f.playInto(n, everyone, float64(hour), float64(min(hour+agedAtOnce, f.AgeHours)))
	}
	if err == nil {
		err = f.playInto(n, everyone, float64(f.AgeHours), f.leftAt())
	}
	if err != nil {
		return err
	}
	id, _ := n.Epoch()
	known.LeftIn = id.Number
	f.leave()
	return errors.Join(f.closeAll(), f.clone(stayed, returned))
}

func (f *fleet) outage(known *facts) error {
	n, err := f.open(stayed, 3)
	lastCut := f.AgeHours + awayHours
	for hour := f.AgeHours; err == nil && hour < lastCut; hour++ {
		f.say("playing hour %d of the outage", hour-f.AgeHours+1)
		err = f.playInto(n, stays, max(float64(hour), f.leftAt()), float64(hour+1))
	}
	if err != nil {
		return err
	}
	known.ChangedFields = f.changedSince(f.timeOf(f.writeAt(float64(f.AgeHours))))

	f.say("making the backlogs")
	spans, err := f.play(stretch{of: leaves, from: f.writeAt(f.leftAt()), to: f.writeAt(f.healedAt()), alone: true})
	if err != nil {
		return err
	}
	spans = slices.DeleteFunc(spans, func(s crdt.Span) bool { return s.Writer == writerOf(self) })
	backlogs, err := n.pack(spans)
	if err == nil {
		err = backlogsFile.save(f.Rig, countRuns(backlogs, spans))
	}

	f.say("playing the last %.0f minutes", 60*f.Moment)
	at := func(flush int) float64 { return min(f.healedAt(), float64(lastCut)+f.Moment*float64(flush)/flushes) }
	for flush := 0; err == nil && flush < flushes-1; flush++ {
		err = f.playInto(n, stays, at(flush), at(flush+1))
	}
	if err == nil {
		err = f.playInto(n, stays, at(flushes-1), f.healedAt())
	}
	if err != nil {
		return err
	}
	return f.runOn(known)
}

// runOn makes the changes that follow the heal.
func (f *fleet) runOn(known *facts) (err error) {
	live := make([][]crdt.Span, liveWrites)
	for i := range live {
		if live[i], err = f.live(f.writeAt(f.healedAt()) + int64(i)); err != nil {
			return err
		}
	}
	known.Counters = map[string]int64{}
	for owner := range int32(checkedOwners) {
		for number, sum := range f.owners[owner].sums {
			known.Counters[f.work.Key(workload.Doc{Depot: owner, Number: number})] = sum
		}
	}
	return liveFile.save(f.Rig, live)
}

// Check follows the last phase. It holds the returned node's counters to the increments that the workload made.
func (r *Rig) Check() (err error) {
	defer func() { err = errors.Join(err, r.closeAll()) }()
	known, err := factsFile.load(r)
	if err != nil {
		return err
	}
	n, err := r.open(returned, 4)
	if err != nil {
		return err
	}
	v, err := n.View()
	if err != nil {
		return err
	}
	defer v.Close()
	for key, want := range known.Counters {
		doc, err := v.Get(key)
		if err != nil {
			return fmt.Errorf("read %s: %w", key, err)
		}
		if got := gjson.GetBytes(doc.Doc, workload.Counter).Int(); got != want {
			return fmt.Errorf("%s: %s is %d, after increments of %d", key, workload.Counter, got, want)
		}
	}
	return nil
}
