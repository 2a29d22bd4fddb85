package rig

import (
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/share"
	"github.com/tidewater-freight/tideline/internal/storage/extract"
	"github.com/tidewater-freight/tideline/lab/workload"
)

// [Rig.RunPartial] leaves these two folders, for real nodes to start on. The leaf's is three epochs behind.
const UpstreamFolder, PartialFolder = stayed, "partial"

// UpstreamName is the name of the depot that both were made under, and their only voter.
const UpstreamName = "oslo"

const (
	// sampledShares is how many leaves' updates are made, to time the upstream. Only the first leaf is real.
	sampledShares = 20
	// liveSeconds is long enough for a memtable to fill at the full rate.
	liveSeconds = 40
)

// Hundredth is the prefixes of one of the hundred shares that make up all the documents.
func Hundredth(number int) (prefixes []string) {
	for depot := number % 100; depot < Depots; depot += 100 {
		prefixes = append(prefixes, workload.Prefix(depot))
	}
	return prefixes
}

// partialRun is an upstream, and its sources for some partial leaves.
type partialRun struct {
	*fleet
	out     io.Writer
	up      *node
	sources []*extract.Source
	leaf    *node
	holder  *extract.Holder
}

// RunPartial measures what a leaf with a hundredth of the keys costs itself, its link and its upstream.
func (r *Rig) RunPartial(out io.Writer) (err error) {
	defer func() { err = errors.Join(err, r.closeAll()) }()
	p := &partialRun{fleet: newFleet(r), out: out}
	for _, step := range []func(*facts) error{p.found, p.age} {
		if err := errors.Join(step(new(facts)), r.closeAll()); err != nil {
			return err
		}
	}
	fmt.Fprintf(out, "%-24s %10s %14s %12s\n", "update", "kB", "upstream, ms", "leaf, ms")
	for _, step := range []func() error{p.fetch, p.keepPace, p.stayAway} {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

func (p *partialRun) fetch() (err error) {
	if p.up, err = p.open(stayed, 3); err != nil {
		return err
	}
	disk, err := p.disk(scratch)
	if err != nil {
		return err
	}
	p.leaf = &node{Rig: p.Rig, nowMs: p.up.nowMs}
	shareOf := func(number int) share.Share { return share.Share{Read: Hundredth(number), Write: Hundredth(number)} }
	if p.leaf.Store, p.holder, err = extract.Open(p.ctx, p.leaf.config(disk, clock.WriterID(4)), shareOf(0), extract.Sizes{}); err != nil {
		return err
	}
	p.closers = append(p.closers, func() error { defer p.holder.Close(); return p.leaf.Close() })
	for i := 0; i < sampledShares && err == nil; i++ {
		p.sources = append(p.sources, extract.NewSource(p.up.Store, shareOf(i), extract.Sizes{}))
		err = p.sources[i].Seek(string(p.holder.Position(true)))
	}
	return errors.Join(err, p.report("the first fetch", 1, func(int) error { return nil }), p.leaf.Resume())
}

func (p *partialRun) keepPace() error {
	next := p.writeAt(p.leftAt())
	second := func(int) error {
		for end := next + int64(p.work.Rate); next < end; next++ {
			spans, err := p.live(next)
			if err = errors.Join(err, p.up.feed(spans)); err != nil {
				return err
			}
		}
		return nil
	}
	err := errors.Join(p.report("a second, on a new link", liveSeconds, second), p.report("a second, later", liveSeconds, second))
	return errors.Join(err, p.leaf.Checkpoint(p.ctx), p.clone(scratch, PartialFolder))
}

func (p *partialRun) stayAway() error {
	from := p.leftAt() + (2*liveSeconds*time.Second + time.Microsecond).Hours()
	return p.report("an epoch", awayHours, func(hour int) error {
		end := float64(p.AgeHours + hour + 1)
		return p.playInto(p.up, func(depot int) bool { return depot != self }, max(from, end-1), end)
	})
}

// report prints the mean cost of some updates, each of which follows a call of play.
func (p *partialRun) report(what string, updates int, play func(int) error) error {
	p.say("updates of %s", what)
	var bytes int
	var upstream, leaf time.Duration
	for i := range updates {
		if err := play(i); err != nil {
			return err
		}
		for number, source := range p.sources {
			for isLast := false; !isLast; {
				began, _ := Used()
				part, last, err := source.Next(p.ctx)
				made, _ := Used()
				if isLast = last; err == nil && part != nil && number == 0 {
					err = p.holder.Apply(p.ctx, string(part))
					applied, _ := Used()
					leaf += applied - made
				}
				if bytes, upstream = bytes+len(part), upstream+made-began; err != nil {
					return err
				}
			}
		}
	}
	all := float64(updates * len(p.sources))
	fmt.Fprintf(p.out, "%-24s %10.2f %14.2f %12.2f\n", what, float64(bytes)/1e3/all, 1e3*upstream.Seconds()/all, 1e3*leaf.Seconds()/float64(updates))
	return nil
}
