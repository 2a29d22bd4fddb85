package rig

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/codec"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/protocol/rounds"
	"github.com/tidewater-freight/tideline/internal/storage/store"
)

// The paces are played one after another, from beganAt into an epoch.
const beganAt = 3 * time.Minute

var paces = []time.Duration{time.Second, 5 * time.Second, 10 * time.Second, time.Minute, 10 * time.Minute}

// packetShare is what the headers of IP, TCP, TLS and the frames add to full packets.
const packetShare = 1.045

// An Update is what one of a leaf's cost.
type Update struct {
	Pace  time.Duration
	Bytes int
	// These are the processor's time at the upstream, and at the leaf.
	Packing, Applying time.Duration
}

// LeafResult is what a leaf with every key costs.
type LeafResult struct {
	Updates []Update
	// EpochBytes is one hour's difference, and the manifest.
	EpochBytes int
}

// RunLeaf plays one hour of an aged swarm into a store, which feeds a second one as an upstream does a leaf.
func (r *Rig) RunLeaf() (result LeafResult, err error) {
	defer func() { err = errors.Join(err, r.closeAll()) }()
	r.Moment = beganAt.Hours()
	f := newFleet(r)
	for _, step := range []func(*facts) error{f.found, f.age} {
		if err := errors.Join(step(new(facts)), r.closeAll()); err != nil {
			return result, err
		}
	}
	up, err := f.openUpstream()
	for i := 0; i < len(paces) && err == nil; i++ {
		r.say("an update of %v", paces[i])
		result.Updates = append(result.Updates, Update{Pace: paces[i]})
		if err = up.play(paces[i]); err == nil {
			err = up.update(&result.Updates[i])
		}
	}
	if err == nil {
		r.say("the rest of the hour")
		result.EpochBytes, err = up.endEpoch()
	}
	return result, err
}

// upstream is a [rounds.Source], and the host of its rounds.
type upstream struct {
	host.Host
	keyed
	fleet  *fleet
	leaf   keyed
	rounds *rounds.Rounds
	feed   *rounds.Feed
	// played is how far into the epoch it has come.
	played time.Duration
	tail   map[clock.WriterID][]crdt.Span
	done   []func()
}

// keyed is a [rounds.Keys].
type keyed struct{ *node }

func (k keyed) UseKeys(ctx context.Context, _ epoch.ID, use func(codec.Keys)) error {
	snap := k.Snapshot()
	defer snap.Close()
	keys := snap.Keys(ctx)
	use(keys)
	return keys.Err()
}

func (f *fleet) openUpstream() (u *upstream, err error) {
	u = &upstream{fleet: f, played: beganAt}
	if u.node, err = f.open(stayed, 3); err != nil {
		return nil, err
	}
	if u.leaf.node, err = f.open(returned, 4); err != nil {
		return nil, err
	}
	u.rounds = rounds.New(u, u, slog.Default())
	u.feed = u.rounds.Feed()
	return u, u.feed.Seek(string(u.sink().Position(host.Peer{})))
}

func (u *upstream) sink() rounds.Sink { return rounds.Sink{Store: u.leaf.Store, Keys: u.leaf} }
func (u *upstream) Now() time.Time    { return time.UnixMilli(startMs).Add(u.played) }
func (u *upstream) Leaving(clock.Dot) {}

func (u *upstream) Go(work func(context.Context), done func()) {
	work(u.ctx)
	u.done = append(u.done, done)
}

func (u *upstream) Epoch() (epoch.ID, clock.Vector, bool) {
	id, manifest := u.Store.Epoch()
	return id, manifest.Cut, true
}

func (u *upstream) Recent(after clock.Dot, _ int) []crdt.Span { return u.tail[after.Writer] }

func (u *upstream) hours() float64 {
	return float64(u.AgeHours) + (u.played + time.Microsecond).Hours()
}

func isMadeUp(depot int) bool { return depot != self }

// play gives the store some more of the swarm's writes: one by one, if they are few.
func (u *upstream) play(length time.Duration) error {
	u.feed.Lag() // so that it knows since when the leaf has waited
	u.rounds.Tick()
	from := u.hours()
	u.played, u.tail = u.played+length, map[clock.WriterID][]crdt.Span{}
	if length >= time.Minute {
		return u.fleet.playInto(u.node, isMadeUp, from, u.hours())
	}
	for index := u.writeAt(from); index < u.writeAt(u.hours()); index++ {
		spans, err := u.fleet.live(index)
		if err == nil {
			err = u.node.feed(spans)
		}
		if err != nil {
			return err
		}
		for _, s := range spans {
			u.tail[s.Writer] = append(u.tail[s.Writer], s)
		}
	}
	return nil
}

func (u *upstream) update(cost *Update) error {
	var parts []string
	began, _ := Used()
	for u.feed.Begin(u.Now()); ; {
		part, end := u.feed.Next()
		if end != nil {
			break
		} else if part != "" {
			parts, cost.Bytes = append(parts, part), cost.Bytes+len(part)
			continue
		}
		for u.rounds.Tick(); len(u.done) > 0; u.done = u.done[1:] {
			u.done[0]()
		}
	}
	packed, _ := Used()
	err := u.sink().Apply(u.ctx, parts)
	for errors.Is(err, store.ErrBusy) && u.leaf.Checkpoint(u.ctx) == nil {
		err = u.sink().Apply(u.ctx, parts)
	}
	err = errors.Join(err, u.leaf.tidy())
	applied, _ := Used()
	if cost.Packing, cost.Applying = packed-began, applied-packed; err == nil && !u.leaf.Clock().Includes(u.Clock()) {
		return errors.New("the leaf lacks some of its update")
	}
	return err
}

func (u *upstream) endEpoch() (bytes int, err error) {
	parent, _ := u.Store.Epoch()
	if err := u.fleet.playInto(u.node, isMadeUp, u.hours(), float64(u.AgeHours+1)); err != nil {
		return 0, err
	}
	snap := u.snapshot()
	bytes = len(snap.Manifest().Encode())
	for i := 0; i < len(snap.Manifest().Ranges) && err == nil; i++ {
		var difference []byte
		difference, err = snap.Difference(u.ctx, i, parent.Number)
		bytes += len(difference)
	}
	return bytes, err
}

// Report returns the result as text.
func (r LeafResult) Report() string {
	const month = 30 * 24 * time.Hour
	gb := func(bytes int, every time.Duration) float64 {
		return packetShare * float64(bytes) * float64(month/every) / 1e9
	}
	var out strings.Builder
	w := tabwriter.NewWriter(&out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(w, "pace\tupdate, MB\tpacking, s\tapplying, s\tGB in 30 days, with epochs and headers")
	for _, u := range r.Updates {
		fmt.Fprintf(w, "%v\t%.3f\t%.2f\t%.2f\t%.1f\n", u.Pace, float64(u.Bytes)/1e6, u.Packing.Seconds(), u.Applying.Seconds(), gb(u.Bytes, u.Pace)+gb(r.EpochBytes, time.Hour))
	}
	fmt.Fprintf(w, "epochs alone\t%.3f\t\t\t%.1f\n", float64(r.EpochBytes)/1e6, gb(r.EpochBytes, time.Hour))
	_ = w.Flush() // a Builder never fails
	return out.String()
}
