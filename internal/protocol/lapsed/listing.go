package lapsed

import (
	"cmp"
	"errors"
	"io/fs"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/storage/segment"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
)

const (
	// ownerWait is how long a depot that has a spool, or is still folding, gets to list its own values.
	ownerWait = 2 * time.Minute
	// leaderWait is how long each custodian gets before the next one tries too. It may have many lists to send over a thin link.
	leaderWait = time.Hour
	// The pause between two questions to a depot grows with the epoch's age, between these bounds.
	minPollPause, maxPollPause = 200 * time.Millisecond, 30 * time.Second
	// maxAsking bounds the questions that are open about one spool. Each may start a search of the swarm.
	maxAsking = 32
)

// duty is what a node knows of one of its spools. It is lost at a restart, which only repeats work.
type duty struct {
	id    ID
	index *index // nil until it has been read
	// folders are the team of its shard, if this node has folded that. They are custodians whatever their ranks.
	folders []string
	// committed is when the node found that, and tended when it last went through the owners.
	committed, tended time.Time
	peers             map[string]*peer
	asking            int
	// added has the owners whose values this node has put in their lists, and kept those whose values are on enough disks.
	added, kept map[string]bool
	counts      map[string]uint64 // of the values that it has added
	// harmed says that some of the spool could not be read, so only another custodian can tell that all is kept.
	harmed bool
	// retryAt and pause are for [Keeper.startOn].
	retryAt time.Time
	pause   time.Duration
}

func (k *Keeper) dutyOf(id ID) *duty {
	if k.duties[id] == nil {
		k.duties[id] = &duty{id: id, peers: map[string]*peer{}, added: map[string]bool{}, kept: map[string]bool{}, counts: map[string]uint64{}}
	}
	return k.duties[id]
}

func (d *duty) peer(name string) *peer {
	if d.peers[name] == nil {
		d.peers[name] = &peer{}
	}
	return d.peers[name]
}

// wasCommitted is for a candidate that is not newer than the node's epoch. One that is too old for the manifest to tell is taken to have been.
func wasCommitted(id, shown ID, m *snapshot.Manifest) bool {
	return id == shown || m.Descends(id) || keysOf(id) != 0 && followedPlan(id, m) || m.Number-id.Number > uint64(len(m.Ancestors))
}

func (k *Keeper) tendSpools() {
	shown, manifest := k.node.Epoch()
	surveys, spools := map[ID]survey{}, k.folder.list(spooled)
	for id := range k.duties {
		if !slices.Contains(spools, id) {
			delete(k.duties, id)
			k.stuck.Delete(id)
		}
	}
	for _, id := range spools {
		isOpen := manifest == nil || id.Number > shown.Number
		switch {
		case isOpen && (k.folder.cameAfter(id) < maxCandidates || k.node.Proposed(id)):
		case isOpen || !wasCommitted(id, shown, manifest) || k.folder.of(id)&allKept != 0:
			k.start(func() error { return k.folder.remove(id, spooled) }, nil)
		default:
			d := k.dutyOf(id)
			if k.list(d); d.index != nil {
				surveys[id] = k.survey(d)
			}
		}
	}
	if k.folder.hasStrays() {
		k.start(k.folder.removeStray, nil)
	}
	k.surveys.Store(&surveys)
	if len(spools) == 0 || k.node.InMajority() {
		k.actsUpto.Store(shown.Number)
	} else {
		k.actsUpto.Store(0)
	}
}

// load reads a spool's index. If that is damaged the spool goes, and the node is as one that fetched the epoch.
func (k *Keeper) load(d *duty) {
	kind := hasOwn
	if k.folder.of(d.id)&hasWhole != 0 {
		kind = hasWhole
	}
	var x *index
	canRefold, isAlone := d.committed.IsZero(), k.node.IsOnlyDepot()
	k.startOn(d, func() (err error) {
		if x, err = readIndex(k.folder.disk, fileOf(d.id, kind)); errors.Is(err, vfs.ErrDamaged) || errors.Is(err, fs.ErrNotExist) || canRefold && errors.Is(err, errUnread) {
			if isAlone && !canRefold {
				if err := k.node.Lose(k.name); err != nil {
					return err
				}
			}
			return cmp.Or(k.folder.remove(d.id, kind), damaged(fileOf(d.id, kind)))
		}
		return err
	}, func(error) { d.index = x })
}

// list takes the next steps with a committed epoch's spool.
func (k *Keeper) list(d *duty) {
	now, has, self := k.host.Now(), k.folder.of(d.id), k.name
	if d.committed.IsZero() {
		d.committed, d.peers = now, map[string]*peer{} // what they said was about a candidate
	}
	isWhole := has&hasWhole != 0
	if _, isStuck := k.stuck.Load(d.id); isStuck && k.hearsAllIsKept(d) {
		return
	}
	if d.index == nil || isWhole && d.index.name != fileOf(d.id, hasWhole) {
		k.load(d)
		return
	}
	_, hasOwnValues := slices.BinarySearch(d.index.owners, self)
	d.kept[self] = d.kept[self] || has&ownKept != 0 || !hasOwnValues
	switch {
	case k.job.running:
	case !d.kept[self] && !d.added[self]:
		k.add(d, self)
	case !isWhole && d.harmed: // so that a custodian stands in
		k.start(func() error { return k.folder.remove(d.id, hasOwn) }, nil)
	case hasOwnValues && has&(ownKept|hasOwn) != ownKept && !d.harmed && (d.kept[self] || k.IsKept(self)):
		k.mark(d, ownKept)
	case !isWhole:
	case now.Sub(d.tended) >= lookEvery:
		d.tended = now
		k.seeToOthers(d)
	}
}

func (k *Keeper) add(d *duty, owner string) {
	x, count, isAlone := d.index, uint64(0), k.node.IsOnlyDepot()
	k.startOn(d, func() error {
		err := x.each(k.folder.disk, owner, func(values []segment.Value) error {
			count += uint64(len(values))
			return k.List(owner, values)
		})
		if count += x.given[owner]; errors.Is(err, errUnread) {
			x.given[owner] = count
		} else if isAlone && errors.Is(err, vfs.ErrDamaged) {
			return cmp.Or(k.node.Lose(owner), err)
		}
		return err
	}, func(damage error) {
		d.counts[owner] = count
		delete(x.given, owner)
		d.added[owner], d.tended, d.harmed = true, time.Time{}, d.harmed || damage != nil
		if owner == k.name {
			k.stats.Own += count
		} else {
			k.stats.StoodIn += count
		}
	})
}

// List puts values in a depot's list, durably, for as long as they must be kept. It is called off the loop.
func (k *Keeper) List(owner string, values []segment.Value) error {
	for i := range values {
		// The write was made before now, so when that much time has passed its ttl has surely run out.
		values[i].Keep = max(k.opts.KeepFor+min(values[i].Keep, awaitedFor), DetailsOf(&values[i]).TTL)
	}
	return k.node.Add(owner, values)
}

// IsKept is for an owner whose values have been added. If they have been lost since, it has them added again.
func (k *Keeper) IsKept(owner string) bool {
	if !k.node.Lost(owner) {
		return k.node.Kept(owner)
	}
	k.addAgain(owner)
	return false
}

func (k *Keeper) addAgain(owner string) {
	for _, d := range k.duties {
		delete(d.added, owner)
	}
}

func (k *Keeper) mark(d *duty, kept holding) {
	k.start(func() error {
		if marks := k.folder.list(ownKept | allKept); len(marks) >= maxMarks {
			if err := k.folder.remove(marks[0], ownKept|allKept); err != nil {
				return err
			}
		}
		return k.folder.mark(d.id, kept)
	}, nil)
}

// pollPause grows with the epoch's age.
func (k *Keeper) pollPause(d *duty) time.Duration {
	return min(max(k.host.Now().Sub(d.committed)/4, minPollPause), maxPollPause)
}

func (d *duty) mayBeCustodian(rank int, name string) bool {
	return rank < 2*custodians || slices.Contains(d.folders, name)
}

// hearsAllIsKept keeps asking the other custodians, and lets the spool go once one has seen to every owner.
func (k *Keeper) hearsAllIsKept(d *duty) bool {
	ranked, _ := k.ranking(d.id)
	for i, name := range ranked {
		if !d.mayBeCustodian(i, name) {
			continue
		}
		if d.peer(name).has&allKept != 0 {
			k.mark(d, allKept)
			return true
		}
		k.poll(d, name, k.pollPause(d))
	}
	return false
}

// seeToOthers is for a custodian. The first that is in touch, and has the spool, sees to every owner. The rest wait to hear that it has.
func (k *Keeper) seeToOthers(d *duty) {
	if k.hearsAllIsKept(d) {
		return
	}
	pause := k.pollPause(d)
	ranked, rank := k.ranking(d.id)
	leads, knows := true, true
	for i, name := range ranked {
		if !d.mayBeCustodian(i, name) {
			continue
		}
		p := d.peer(name)
		wait := ownerWait // for it to get the epoch
		if p.has&acts != 0 {
			wait = time.Duration(min(rank, 2*custodians)) * leaderWait
		}
		if i < rank && p.has&hasWhole != 0 && k.host.Now().Sub(d.committed) < wait {
			leads = false
		}
		knows = knows && (i >= rank || !p.heard.IsZero())
	}
	if !leads || !k.node.InMajority() || !knows {
		return
	}
	allAreKept := true
	for _, owner := range d.index.owners {
		if depot, beaten := DepotOf(owner); beaten {
			k.seeToBeaten(d, depot, pause)
		} else if depot, released := ReleasedBy(owner); released {
			k.seeToReleased(d, depot, pause)
		} else {
			k.seeTo(d, owner, keysOf(d.id) == 0 && slices.Contains(ranked, owner), pause)
		}
		allAreKept = allAreKept && d.kept[owner]
	}
	if allAreKept && d.harmed { // so that the next custodian leads
		k.start(func() error { return k.folder.remove(d.id, spooled) }, nil)
	} else if allAreKept {
		k.mark(d, allKept)
	}
}

// seeTo stands in for an owner, unless that is going to list its values itself.
func (k *Keeper) seeTo(d *duty, owner string, canBeAsked bool, pause time.Duration) {
	p := d.peer(owner)
	isAboutTo := p.heard.IsZero() || p.has&(spooled|folding) != 0
	switch {
	case d.kept[owner]:
	case p.has&ownKept != 0:
		d.kept[owner] = true
	case d.added[owner]:
		d.kept[owner] = k.IsKept(owner)
	case canBeAsked && isAboutTo && k.host.Now().Sub(d.committed) < ownerWait:
		k.poll(d, owner, pause)
	default:
		k.add(d, owner)
	}
}
