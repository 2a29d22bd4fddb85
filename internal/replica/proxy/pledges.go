package proxy

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"maps"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/protocol/ask"
	"github.com/tidewater-freight/tideline/internal/replica/front"
	"github.com/tidewater-freight/tideline/internal/storage/store"
)

// An upstream has a partial leaf drop the changes that it lacks itself. That must not happen to a write which the leaf has acknowledged.
// So the leaf notes each on its disk, and has nothing sent or judged by an upstream until that has them all. See journal 391.

const (
	pledgesFile, pledgesVersion = "pledges", 1
	// alarmAfter is how long upstreams may lack a pledged change before that is an alarm.
	alarmAfter = time.Minute
)

// pledge is the last of a writer's changes that an acknowledged write needs, and the depots that had it then.
type pledge struct {
	last    clock.Dot
	holders []string
}

type pledges struct {
	list []pledge // until the leaf's epoch has them
	// awaited are those of the pledged writes that have yet to show. The store shares the slice.
	awaited []store.Awaited
	// unsaved wait for the next save.
	unsaved []func(error)
	saving  bool
	// held is what the upstream on heldOn is known to have.
	held   clock.Vector
	heldOn host.Link
	// askedOn is the link whose upstream is being asked, and probing counts the holders that are.
	askedOn host.Link
	probing int
	// lackedSince is zero unless the last upstream to be asked has lacked some.
	lackedSince time.Time
}

func (f *Forwarder) loadPledges() {
	body, err := vfs.Load(f.cfg.Disk, pledgesFile, pledgesVersion)
	for r := wire.NewReader(string(body)); err == nil && r.Len() > 0; err = r.Err() {
		p, keys := pledge{clock.ReadDot(r), r.Texts()}, r.Texts()
		if len(keys) == 0 {
			f.list = append(f.list, p)
		} else {
			f.await(p.last, keys)
		}
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		f.list = nil
		f.cfg.Store.Raise(api.Alarmf(api.AlarmDamageFound, "this leaf cannot read which writes depots have made for it: %v. Check its disk", err))
	}
}

// PledgeGrant is for a write that a home has made for the leaf, and that the leaf shows. It calls done once the disk says so.
func (f *Forwarder) PledgeGrant(change, home string, done func(error)) {
	changes, err := front.ParseChange(change)
	if err != nil {
		done(err)
		return
	}
	holders := []string{home}
	if up := f.cfg.Upstream(); up != nil {
		holders = append(holders, up.Name)
		f.noteHeld(up.Link, changes[:1]) // it has just sent it
	}
	f.Pledge(changes[:1], holders, done)
}

// Pledge calls done once the disk says that the leaf needs some changes, and which depots have them.
func (f *Forwarder) Pledge(changes []clock.Dot, holders []string, done func(error)) {
	holders = slices.Compact(slices.Sorted(slices.Values(holders)))
	for _, d := range slices.DeleteFunc(slices.Clone(changes), f.cfg.Store.OwnChanges().Covers) {
		if i := slices.IndexFunc(f.list, func(p pledge) bool { return p.last.Writer == d.Writer }); i < 0 {
			f.list = append(f.list, pledge{d, holders})
		} else if f.list[i].last.Seq < d.Seq {
			f.list[i] = pledge{d, holders}
		}
	}
	f.savePledges(done)
}

// IsPledged reports whether the leaf still insists on a change.
func (f *Forwarder) IsPledged(change clock.Dot) bool {
	return slices.ContainsFunc(f.list, func(p pledge) bool { return p.last.Writer == change.Writer && p.last.Seq >= change.Seq })
}

// await keeps the leaf's own writes off some keys, until a change shows.
func (f *Forwarder) await(change clock.Dot, keys []string) {
	a := store.Awaited{Change: change, Keys: map[string]bool{}}
	for _, key := range keys {
		a.Keys[key] = true
	}
	f.awaited = append(f.awaited, a)
	f.cfg.Store.Await(f.awaited)
}

// endAwaited forgets the writes that show, or whose pledges have ended.
func (f *Forwarder) endAwaited() {
	isOver := func(a store.Awaited) bool {
		return f.cfg.Store.Seq(a.Change.Writer) >= a.Change.Seq || !slices.ContainsFunc(f.list, func(p pledge) bool { return p.last.Writer == a.Change.Writer })
	}
	if slices.ContainsFunc(f.awaited, isOver) {
		f.awaited = slices.DeleteFunc(slices.Clone(f.awaited), isOver)
		f.cfg.Store.Await(f.awaited)
	}
}

// savePledges lets all who come during one save share the next.
func (f *Forwarder) savePledges(done ...func(error)) {
	if f.unsaved = append(f.unsaved, done...); f.saving || len(f.unsaved) == 0 {
		return
	}
	var body []byte
	for _, p := range f.list {
		body = wire.AppendStrings(wire.AppendStrings(p.last.Append(body), p.holders), nil)
	}
	for _, a := range f.awaited {
		body = wire.AppendStrings(wire.AppendStrings(a.Change.Append(body), nil), slices.Sorted(maps.Keys(a.Keys)))
	}
	waiting := f.unsaved
	f.unsaved, f.saving = nil, true
	var err error
	f.host.GoUrgently(func(context.Context) { err = vfs.Save(f.cfg.Disk, pledgesFile, pledgesVersion, body) }, func() {
		f.saving = false
		for _, done := range waiting {
			done(err)
		}
		f.savePledges()
	})
}

func (f *Forwarder) noteHeld(link host.Link, changes []clock.Dot) {
	if up := f.cfg.Upstream(); up == nil || up.Link != link {
		return
	} else if f.heldOn != link {
		f.held, f.heldOn = clock.Vector{}, link
	}
	for _, d := range changes {
		f.held.Raise(d)
	}
}

// unbacked lists the pledges that the upstream is not known to hold. One that it follows has all of the leaf's epoch.
func (f *Forwarder) unbacked() (list []pledge) {
	up := f.cfg.Upstream()
	for _, p := range f.list {
		if up == nil || up.Link != f.heldOn || !f.held.Covers(p.last) {
			list = append(list, p)
		}
	}
	return list
}

// IsBacked reports that the upstream has every write that a depot has made for the leaf, and that the leaf has acknowledged.
func (f *Forwarder) IsBacked() bool { return len(f.unbacked()) == 0 }

func (f *Forwarder) tendPledges() {
	_, manifest := f.cfg.Store.Epoch()
	before := len(f.list)
	if f.list = slices.DeleteFunc(f.list, func(p pledge) bool {
		return manifest == nil || manifest.Cut.Covers(p.last) || len(f.remaining(p)) == 0
	}); len(f.list) < before {
		f.savePledges(func(error) {}) // after a failure, the next start finds the same again
	}
	for _, p := range f.list {
		f.cfg.Store.Shows(p.last) // so that the leaf expects it, and hears when an epoch has it
	}
	f.endAwaited()
	up, unbacked := f.cfg.Upstream(), f.unbacked()
	if len(unbacked) == 0 {
		f.lackedSince = time.Time{}
	} else if up != nil && up.Link != f.askedOn {
		f.askUpstream(up.Link, up.Name, unbacked)
	}
}

// remaining lists the holders that may yet bring a pledged change.
func (f *Forwarder) remaining(p pledge) []string {
	return slices.DeleteFunc(slices.Clone(p.holders), f.cfg.IsGone)
}

func (f *Forwarder) askUpstream(link host.Link, name string, about []pledge) {
	var changes []clock.Dot
	for _, p := range about {
		changes = append(changes, p.last)
	}
	f.askedOn = link
	f.cfg.AwaitAt(name, changes, leastWait, func(has bool) {
		if f.askedOn == link {
			f.askedOn = 0
		}
		if has {
			f.noteHeld(link, changes)
			return
		} else if f.lackedSince.IsZero() {
			f.lackedSince = f.host.Now()
		}
		if f.probing == 0 {
			f.askHolders()
		}
	})
}

// askHolders strikes off those that have lost a pledged change with their disks.
func (f *Forwarder) askHolders() {
	for _, p := range f.unbacked() {
		for _, holder := range f.remaining(p) {
			f.probing++
			f.cfg.Ask(holder, (&Request{Verb: lacks, ID: p.last.String()}).encode(), leastWait, func(o ask.Outcome) {
				var a answer
				i := slices.IndexFunc(f.list, func(now pledge) bool { return now.last == p.last })
				if f.probing--; i >= 0 && json.Unmarshal(o.Answer, &a) == nil && a.Lacks {
					f.list[i].holders = slices.DeleteFunc(slices.Clone(f.list[i].holders), func(name string) bool { return name == holder })
				}
			})
		}
	}
}

// Alarm is zero unless the leaf has long gone without updates for the sake of a pledge.
func (f *Forwarder) Alarm() api.Alarm {
	unbacked := f.unbacked()
	if len(unbacked) == 0 || f.lackedSince.IsZero() || f.host.Now().Sub(f.lackedSince) < alarmAfter || f.cfg.Upstream() == nil {
		return api.Alarm{}
	}
	return api.Alarmf(api.AlarmLagging, "this leaf takes no updates, since its upstream lacks the write %s, which the leaf has acknowledged or built on. "+
		"Bring one of %q back in touch with the swarm, or remove them if they are gone for good", unbacked[0].last, f.remaining(unbacked[0]))
}

// Inspect reads a stopped leaf's pledges.
func Inspect(disk vfs.FS) error { return vfs.Inspect(disk, pledgesFile, pledgesVersion) }
