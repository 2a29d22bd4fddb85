package lapsed

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/tidewater-freight/tideline/internal/storage/segment"
	"github.com/tidewater-freight/tideline/internal/storage/store"
)

// The beaten values that a fold drops go into its whole spools too, and so are on as many disks before the epoch
// is agreed. Their depot finds them without any spool, and tells the swarm once its list has been copied. If it says that it
// has missed some, or is away, or says nothing for long, a custodian stands in.

// defaultStandInAfter allows for every returning depot to copy a long list at once. To stand in costs a segment for each shard.
const defaultStandInAfter = 30 * time.Minute

// beatenSuffix makes an owner of a depot's list of superseded values, apart from that of its lapsed ones.
const beatenSuffix = "\x00superseded"

// BeatenOf is the owner of a depot's beaten values, in a spool and to a [Node].
func BeatenOf(depot string) string { return depot + beatenSuffix }

// DepotOf is the inverse, and leaves any other owner as it is.
func DepotOf(owner string) (depot string, beaten bool) { return strings.CutSuffix(owner, beatenSuffix) }

// NameOf returns the depot of any kind of owner.
func NameOf(owner string) string {
	depot, _, _ := strings.Cut(owner, "\x00")
	return depot
}

// ValueOfBeaten is [ValueOf] for a superseded value.
func ValueOfBeaten(v store.Superseded) segment.Value {
	return segment.Value{Key: v.Key, Field: v.Path.Pointer(), Value: v.Value, Change: v.Change, Time: v.Time, By: v.By, Details: segment.Beaten{Epoch: v.Epoch, Incarnation: v.Incarnation, Search: v.Search}.Encode()}
}

// seeToBeaten is [Keeper.seeTo] for those.
func (k *Keeper) seeToBeaten(d *duty, depot string, pause time.Duration) {
	owner, now := BeatenOf(depot), k.host.Now()
	switch p := d.peer(owner); {
	case d.kept[owner]:
	case d.added[owner]:
		if count := d.counts[owner]; k.IsKept(owner) {
			k.startOn(d, func() error { return k.node.SayStoodIn(depot, d.id.Number, receiptFor(d.id), count) }, func(error) { d.kept[owner], d.tended = true, time.Time{} })
		}
	case now.Sub(p.heard) >= pause+time.Second:
		p.heard, p.word = now, k.node.WordOf(depot, d.id.Number)
		d.kept[owner] = p.word == store.AllListed
	case p.word == store.SomeMissed || k.givesUpOn(d, p, depot, k.opts.StandInAfter):
		k.add(d, owner)
	}
}

const (
	// awayWait lets a depot that has just returned be heard of everywhere, and lets a link flap.
	awayWait = 15 * time.Second
	// maxEpochsWaited ends a wait whose time keeps starting afresh, as the custodian restarts.
	maxEpochsWaited = 8
)

// givesUpOn reports that a depot is not about to list its own values.
func (k *Keeper) givesUpOn(d *duty, p *peer, depot string, patience time.Duration) bool {
	now := k.host.Now()
	if slices.ContainsFunc(k.look(), func(other Peer) bool { return other.InTouch && other.Name == depot }) || depot == k.name {
		p.awaySince = time.Time{}
	} else if p.awaySince = cmp.Or(p.awaySince, now); now.Sub(p.awaySince) >= awayWait {
		return true
	}
	shown, _ := k.node.Epoch()
	return now.Sub(d.committed) >= patience || shown.Number-d.id.Number >= maxEpochsWaited
}
