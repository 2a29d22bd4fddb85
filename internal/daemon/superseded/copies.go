package superseded

import (
	"context"
	"encoding/json"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/syndtr/goleveldb/leveldb"

	"github.com/tidewater-freight/tideline/internal/daemon/localdb"
)

// progress is what a keeper knows of its copy of an edition.
type progress struct {
	Owner string `json:"owner"`
	Kept  uint64 `json:"kept"` // the serial number up to which the copy is complete
	// Until is the age of this list at which all of the copy's values will have had their time, by their owner's setting.
	Until int64 `json:"until"`
	// Found says that the copy came with a backup or another depot's folder, and that the swarm has yet to hear of it.
	Found bool `json:"found,omitempty"`
	// WasOwn says that the owner is the depot whose folder or backup that was, and may prove to be this one under an old name.
	WasOwn bool `json:"was_own,omitempty"`
}

// readProgress returns the zero progress if there is no such copy.
func readProgress(db *localdb.DB, id string) (p progress, err error) {
	text, err := db.Find(progressPrefix + id)
	if err != nil || text == nil {
		return p, err
	}
	return p, asDamage(db, json.Unmarshal(text, &p))
}

func (p *progress) put(b *leveldb.Batch, id string) { b.Put([]byte(progressPrefix+id), marshal(p)) }

func (l *List) putProgress(id string, p progress) error {
	return l.change(durably, func(_ *localdb.DB, b *leveldb.Batch) error {
		p.put(b, id)
		return nil
	})
}

// copiesHeld returns every copy's progress, by id.
func (l *List) copiesHeld() (map[string]progress, error) {
	held := map[string]progress{}
	return held, l.read(func(db *localdb.DB) error {
		var failure error
		err := db.Each(db, localdb.WithPrefix(progressPrefix), func(key, text []byte) bool {
			var p progress
			failure = asDamage(db, json.Unmarshal(text, &p))
			held[string(key[len(progressPrefix):])] = p
			return failure == nil
		})
		return errors.Join(err, failure)
	})
}

// extentOf says how far this depot has an edition, as its owner or in a copy, and for how many steps more its values stay.
func (l *List) extentOf(e edition) (kept uint64, stays int64, err error) {
	s := l.current()
	var p progress
	err = l.read(func(db *localdb.DB) (err error) {
		p, err = readProgress(db, e.id)
		return err
	})
	if e.owner == l.cfg.Name {
		kept, _ = s.extent(e.id)
		return kept, l.keepSteps(), err
	}
	return p.Kept, p.Until - s.Age, err
}

// putCopies stores values in a copy, and the records of those that have left. The caller holds l.writing.
func (l *List) putCopies(b *leveldb.Batch, id string, values []Value) {
	for _, v := range values {
		delete(l.leftSums, id)
		b.Put([]byte(copyPrefix+id+v.place()), (&record{Value: v, Age: l.state.Age}).encode())
	}
}

// addCopies is for a copy that is filled in the order of its places. It counts for nothing until its progress is put.
func (l *List) addCopies(id string, values []Value) error {
	if err := l.cfg.HasRoom(); err != nil {
		return err
	}
	var settled []string
	err := l.change(durably, func(db *localdb.DB, b *leveldb.Batch) error {
		for _, v := range values {
			old, found, err := find(db, copyPrefix+id+v.place())
			if err != nil {
				return err
			}
			if found { // the source may not have heard of a discard
				v, _ = join(old.Value, v)
			}
			l.putCopies(b, id, []Value{v})
			if dropped, err := l.settleOwn(db, b, v); err != nil {
				return err
			} else if dropped {
				settled = append(settled, v.Key)
			}
		}
		return nil
	})
	if len(settled) > 0 {
		l.conflictsChanged(settled...)
	}
	return err
}

// keep adds to this depot's copy of another's list, if that leaves no gap.
func (l *List) keep(q request) error {
	if err := l.cfg.HasRoom(); err != nil {
		return err
	}
	commit := durably
	if q.From == q.To {
		commit = lazily // the owner only asks how far the copy goes
	}
	return l.change(commit, func(db *localdb.DB, b *leveldb.Batch) error {
		p, err := readProgress(db, q.Copy)
		if p.Kept == q.From && q.To > q.From {
			l.putCopies(b, q.Copy, q.Values)
			p.Kept = q.To
		}
		p.Owner, p.Until = q.Owner, l.state.Age+q.Stays
		p.put(b, q.Copy)
		return err
	})
}

// dropCopy takes the progress first, so that what is left never passes for the whole.
func (l *List) dropCopy(id string) error {
	return errors.Join(l.deleteAll(progressPrefix+id), l.deleteAll(copyPrefix+id), l.deleteAll(discardPrefix+id))
}

func (l *List) deleteAll(prefix string) (err error) {
	for count := maxExamined; count == maxExamined && err == nil; {
		count = 0
		err = l.change(durably, func(db *localdb.DB, b *leveldb.Batch) error {
			clear(l.leftSums)
			return db.Each(db, localdb.WithPrefix(prefix), func(key, _ []byte) bool {
				b.Delete(key)
				count++
				return count < maxExamined
			})
		})
	}
	return err
}

// keeping is a depot's part in the copying of other depots' lists.
type keeping struct {
	*List
	// loneSince has the editions of which too few keepers are in touch, and not the owner.
	loneSince map[string]time.Time
	passed    map[holding]passing
	compared  map[pairing]comparison
}

// tend sees to it that each list in which this depot has a part is on enough disks that are in touch.
func (k *keeping) tend(ctx context.Context, sv survey) error {
	held, err := k.copiesHeld()
	if err != nil {
		return err
	}
	if changed, err := k.placeFound(ctx, sv, held); changed || err != nil {
		k.wake()
		return err
	}
	err = k.handBack(ctx, sv, held)
	lone := map[string]time.Time{}
	for _, e := range sv.editions {
		switch {
		case e.owner == k.cfg.Name:
		case slices.Contains(e.keepers, k.cfg.Name):
			err = errors.Join(err, k.look(ctx, sv, e, held[e.id]))
			if p := held[e.id]; p.Owner != "" && p.Kept >= e.serial {
				err = errors.Join(err, k.compareWithFellows(ctx, sv, e), k.passOn(ctx, sv, e))
			}
			delete(held, e.id)
		case k.isCurrent() && !sv.inTouch(e.owner):
			err = errors.Join(err, k.standIn(ctx, sv, e, lone))
		}
	}
	k.loneSince = lone
	// The rest were replaced, or never finished.
	for _, id := range slices.Sorted(maps.Keys(held)) {
		if k.isCurrent() && held[id].Until <= k.current().Age && lone[id].IsZero() {
			err = errors.Join(err, k.dropCopy(id))
		}
	}
	return err
}

// look compares a copy that this depot should have with the others. An owner
// that hears that it is short sends the rest. If the owner is away, a fellow keeper is asked for it.
func (k *keeping) look(ctx context.Context, sv survey, e edition, p progress) (err error) {
	if sv.removed(e.owner) && p.Kept >= e.serial && p.Until <= k.current().Age {
		return k.letGo(sv, e)
	}
	for _, holder := range e.holders() {
		if !k.worthAsking(sv, e, holder) {
			continue
		}
		if !k.saidToHave(sv, e, holder) || p.Kept < e.serial && holder == e.owner {
			_, failure := k.askHolder(ctx, holder, e, request{Op: opCheck})
			err = errors.Join(err, failure)
		}
		if p.Kept < e.serial && !sv.inTouch(e.owner) && k.saidToHave(sv, e, holder) {
			return k.fetchCopy(ctx, e, holder)
		}
	}
	return err
}

// letGo drops a closed depot's list, once its values have had their time.
func (k *keeping) letGo(sv survey, e edition) error {
	changes := map[string]*string{}
	for _, name := range sv.settingsOf(e) {
		changes[name] = nil
	}
	if err := k.takeDown(e.owner, func(string) bool { return len(sv.editionsOf(e.owner)) == 1 }); err != nil {
		return err
	}
	if err := k.tell(changes); err != nil {
		return err
	}
	return k.dropCopy(e.id)
}

// standIn makes this depot a further keeper of a list whose owner has gone or is away, if
// that leaves too few copies in touch. A few depots are in line for each list, in case the first cannot.
func (k *keeping) standIn(ctx context.Context, sv survey, e edition, lone map[string]time.Time) (err error) {
	present := sv.thoseInTouch(e.keepers)
	if len(present) == 0 || len(present) >= max(2, k.cfg.Keepers) {
		return nil
	}
	if lone[e.id] = k.loneSince[e.id]; lone[e.id].IsZero() {
		lone[e.id] = time.Now()
	}
	turn := slices.Index(sv.candidates(e.id, e.holders()...), k.cfg.Name)
	if turn < 0 || turn >= standIns {
		return nil
	}
	if !sv.removed(e.owner) {
		turn++ // the owner may only be restarting
	}
	if time.Since(lone[e.id]) < time.Duration(turn)*k.patience() {
		return nil
	}
	for _, keeper := range present {
		if !k.worthAsking(sv, e, keeper) {
			continue
		}
		_, failure := k.askHolder(ctx, keeper, e, request{Op: opCheck})
		if err = errors.Join(err, failure); k.saidToHave(sv, e, keeper) {
			return k.fetchCopy(ctx, e, keeper)
		}
	}
	return err
}

// fetchCopy fills this depot's copy from another keeper's, and tells the swarm.
func (k *keeping) fetchCopy(ctx context.Context, e edition, from string) error {
	kept, _, err := k.extentOf(e)
	if err != nil {
		return err
	}
	if kept < e.serial || kept == 0 { // or else it is left from the owner's last absence
		maps.DeleteFunc(k.compared, func(p pairing, _ comparison) bool { return p.own == e.id }) // the values to come were not compared
		whole, err := k.readAll(ctx, from, e, func(values []Value) error { return k.addCopies(e.id, values) })
		if err != nil || whole.Kept < e.serial {
			return err
		}
		kept = whole.Kept
	}
	a, err := k.askHolder(ctx, from, e, request{Op: opCheck})
	if err == nil {
		err = k.putProgress(e.id, progress{Owner: e.owner, Kept: kept, Until: k.current().Age + a.Stays})
	}
	if err == nil {
		err = k.tell(map[string]*string{e.setting(k.cfg.Name): serialText(e.serial)})
	}
	k.heard.forget(func(h holding) bool { return h.id == e.id }) // so that the next round tells the others
	k.wake()
	return err
}
