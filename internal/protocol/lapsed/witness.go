package lapsed

import (
	"cmp"
	"errors"
	"math/bits"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/vfs"
)

// A hash is proposed on the word of the nodes that have folded it, and every other node may then fetch the
// snapshot and drop the old one. So a fold that has dropped values keeps its word back until they are safe.
//
// A custodian asks the others whether they have the whole spool. It sends it to those that do not get there
// by themselves. Any other node just waits for the hash to be proposed. If that does not happen, no custodian
// could fold the cut, so it folds again as one. Nodes do that in groups that double in size.

const (
	// leastPatience is added to the time that this node's own fold took, in waiting for others'.
	leastPatience = time.Second
	// refoldPatience is added to four times that, for each group that comes before this node's. A custodian's fold may take over three times as long.
	refoldPatience = 5 * time.Second
	// lonePatience ends that wait if no other fold is at work, since its turn may be minutes away.
	lonePatience = 25 * time.Second
	// askWitnessEvery is the pause between two questions to a custodian that is still folding.
	askWitnessEvery = 250 * time.Millisecond
)

// witness is a fold that has ended, and has yet to say so.
type witness struct {
	id    ID
	ended time.Time
	took  time.Duration
	// folders are those of its shard, or nil. Of those that have its spool, only they see to its copies.
	folders       []string
	awaitsKeepers bool
	// refoldAt is zero for a custodian.
	refoldAt time.Time
	done     func(refold bool)
}

// Begin returns the spool for a fold of the epoch with some number. A refold takes everybody's values.
func (k *Keeper) Begin(number uint64, refold bool) *Spool {
	k.isFolding.Store(true)
	k.lookedAt = time.Time{}
	_, rank := k.ranking(ID{Number: number})
	return &Spool{folder: k.folder, self: k.name, whole: refold || rank < k.opts.Custodians, buffers: map[string]*buffer{}, beaten: map[string]*beatenBlock{}}
}

// Folded is told that a fold has ended, with the zero ID if it failed. It calls done once the
// node may bear witness, or the vote has gone on without it, or the node must fold again.
func (k *Keeper) Folded(s *Spool, id ID, took time.Duration, done func(refold bool)) {
	k.isFolding.Store(false)
	k.stats.Spooled += uint64(s.size)
	if id == (ID{}) || s.file == nil && !s.passedOver {
		done(false)
		return
	}
	delete(k.duties, id) // it may be about an earlier spool of this candidate
	k.witness = &witness{id: id, ended: k.host.Now(), took: took, done: done}
	if s.passedOver {
		_, rank := k.ranking(id)
		groups := max(1, bits.Len(uint(rank/k.opts.Custodians)))
		k.witness.refoldAt = k.witness.ended.Add(time.Duration(groups) * (4*took + refoldPatience))
	}
	k.tendWitness()
}

// Withholding reports that a candidate must stay on the disk, though the vote has yet to hear of it.
func (k *Keeper) Withholding() bool { return k.witness != nil }

func (k *Keeper) tendWitness() {
	w := k.witness
	if w == nil {
		return
	}
	shown, _ := k.node.Epoch()
	isMoot := shown.Number >= w.id.Number || k.node.Proposed(w.id)
	isCustodian := w.refoldAt.IsZero()
	switch {
	case isMoot || isCustodian && k.isOnEnoughDisks(w):
		k.witness = nil
		w.done(false)
	case isCustodian && k.folder.of(w.id)&hasWhole == 0: // it has proved to be damaged
		fallthrough
	case !isCustodian && (!k.host.Now().Before(w.refoldAt) || k.host.Now().Sub(w.ended) >= lonePatience && !k.node.OthersFold()):
		k.witness = nil
		k.stats.Refolds++
		k.log.Info("folding again, since no depot has kept all that lapses", "epoch", w.id)
		w.done(true)
	}
}

// isOnEnoughDisks also takes the next steps toward that. A depot that does not answer, or has no room, counts as out of touch.
func (k *Keeper) isOnEnoughDisks(w *witness) bool {
	if k.folder.of(w.id)&hasWhole == 0 {
		return false
	}
	d := k.dutyOf(w.id)
	if d.index == nil {
		k.load(d)
		return false
	}
	others, rank := k.ranking(w.id)
	before := slices.DeleteFunc(slices.Clone(others[:rank]), func(name string) bool { return w.folders != nil && !slices.Contains(w.folders, name) })
	others = slices.DeleteFunc(others, func(name string) bool { return d.peers[name] != nil && d.peers[name].failed })
	slices.SortStableFunc(others, func(a, b string) int { return slices.Index(d.folders, b) - slices.Index(d.folders, a) })
	others = others[:min(len(others), max(k.opts.Custodians, disks, len(d.folders))-1)]
	missing := min(disks-1, len(others))
	leads := true // no custodian that comes before this one has the spool
	for _, name := range others {
		if d.peer(name).has&hasWhole != 0 {
			missing, leads = missing-1, leads && !slices.Contains(before, name)
		}
	}
	if missing <= 0 {
		return true
	}
	patience := w.took + leastPatience
	if w.awaitsKeepers { // which first get the slices, and fold a shard of their own
		patience = 4*w.took + refoldPatience
	}
	if !leads { // only a custodian that sends learns that a depot has no room, so each has its turn
		patience += time.Duration(len(before)) * (4*w.took + refoldPatience)
	}
	maySend := d.index.size <= firstChunkBytes || k.host.Now().Sub(w.ended) >= patience
	if maySend && !d.index.verified { // or the others would refuse it, and seem to have no room
		k.verify(d)
		return false
	}
	for _, name := range others {
		switch p := d.peer(name); {
		case p.has&hasWhole != 0:
		case maySend && missing > 0:
			missing--
			k.send(d, name)
		default:
			k.poll(d, name, askWitnessEvery)
		}
	}
	return false
}

// verify reads a candidate's whole spool through. If it cannot, it deletes that, and the node folds again.
func (k *Keeper) verify(d *duty) {
	x := d.index
	k.start(func() error {
		err := x.verify(k.folder.disk)
		if errors.Is(err, vfs.ErrDamaged) || errors.Is(err, errUnread) {
			return cmp.Or(k.folder.remove(d.id, hasWhole), errors.Join(damaged(x.name), err))
		}
		return err
	}, func(damage error) { x.verified = damage == nil })
}
