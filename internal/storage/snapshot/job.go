package snapshot

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/tidewater-freight/tideline/internal/storage/snapshot/column"
)

// spillBytes is how much a fold lets wait in memory before it writes.
const spillBytes = 256 << 10

// job is a fold or build under way, and the packs that it writes. Each kind of
// part has packs of its own, because they die at different ages: a pack of cells
// is usually all garbage one epoch later, and is then deleted with no copying.
// It also lets a fold or rebuild read each kind in order. Among gigabytes of
// cold parts, each value hash would be a trip to the disk.
type job struct {
	shelf                         *Shelf
	hot, cells, valueHashes, cold packWriter
	written                       int
	// holding keeps parts in memory until an explicit flush, however many.
	holding bool

	// These are guarded by shelf.mu, and keep files from being deleted.
	own, borrowed []serial
	progress      *listing
	offered       *catalog // see [job.offer]
}

func (s *Shelf) startJob() *job {
	j := &job{shelf: s}
	for _, w := range j.writers() {
		w.job = j
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.jobs = append(s.jobs, j)
	return j
}

func (j *job) writers() [4]*packWriter {
	return [...]*packWriter{&j.hot, &j.cells, &j.valueHashes, &j.cold}
}

// end leaves whatever was not published or recorded for Keep to delete.
func (j *job) end() {
	for _, w := range j.writers() {
		w.close()
	}
	s := j.shelf
	s.mu.Lock()
	defer s.mu.Unlock()
	s.jobs = slices.DeleteFunc(s.jobs, func(o *job) bool { return o == j })
}

func (j *job) newPack() (serial, *pack) {
	s := j.shelf
	s.mu.Lock()
	defer s.mu.Unlock()
	s.lastSerial++
	j.own = append(j.own, s.lastSerial)
	return s.lastSerial, s.addPack(s.lastSerial)
}

func (j *job) spill() error {
	waiting := 0
	for _, w := range j.writers() {
		waiting += len(w.waiting)
	}
	if j.holding || waiting < min(spillBytes, j.shelf.opts.PackBytes) {
		return nil
	}
	return j.flush()
}

func (j *job) flush() error {
	for _, w := range j.writers() {
		if err := w.flush(); err != nil {
			return err
		}
	}
	return nil
}

func (j *job) discard() {
	for _, w := range j.writers() {
		w.waiting = w.waiting[:0]
	}
}

// sync makes every part durable, which it must be before any file names it.
func (j *job) sync() error {
	for _, step := range []func() error{j.flush, j.hot.sync, j.cells.sync, j.valueHashes.sync, j.cold.sync, j.shelf.syncDir} {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

// publish puts a snapshot on the shelf. It takes over blocks, which must come from [gather].
func (j *job) publish(r *reader, m *Manifest, blocks []block, toEmpty map[serial]bool, purgedUntil int64) (*Snapshot, error) {
	j.holding = false
	if err := j.flush(); err != nil {
		return nil, err
	}
	if err := j.vacate(r, blocks, toEmpty); err != nil {
		return nil, fmt.Errorf("move blocks out of old packs: %w", err)
	}
	if err := j.sync(); err != nil {
		return nil, err
	}
	if err := r.pace.ctx.Err(); err != nil {
		return nil, err
	}
	snap := newSnapshot(j.shelf, m.ID(), m, blocks, r.dictionaries.forBlocks(r.dictionaries.current, blocks).former)
	snap.purgedUntil.Store(purgedUntil)
	if err := j.shelf.add(snap, r.pace); err != nil {
		return nil, fmt.Errorf("write the index of epoch %s: %w", snap.id, err)
	}
	return snap, nil
}

// A pack is worth emptying once this share of it is garbage. A builder has a
// rejoin waiting, and leaves most of that to the next fold.
const (
	foldGarbage  = 0.4
	buildGarbage = 0.9
)

// wasteful chooses the old packs that a new snapshot should stop using, those
// with most garbage first. A share of minGarbage is worth the whole budget. A
// sixteenth of the budget goes on any garbage at all, and on small packs: so a
// small data set keeps no deleted value on disk, and files do not pile up.
func (j *job) wasteful(blocks []block, d dictionaries, budget int64, minGarbage float64) map[serial]bool {
	live := liveBytes(blocks)
	for _, n := range j.own {
		delete(live, n)
	}
	garbage, unclean := map[serial]float64{}, j.unclean(blocks, live, d)
	for n, bytes := range live {
		switch pk := j.shelf.pack(n); {
		case pk == nil || pk.suspect.Load():
			garbage[n] = 1
		case unclean[n] || bytes < int64(j.shelf.opts.PackBytes/16):
			garbage[n] = 1 - float64(bytes)/float64(pk.size.Load())
		}
	}
	worstFirst := func(a, b serial) int { return cmp.Or(cmp.Compare(garbage[b], garbage[a]), cmp.Compare(a, b)) }
	chosen, spare := map[serial]bool{}, budget/16
	for _, n := range slices.SortedFunc(maps.Keys(garbage), worstFirst) {
		if garbage[n] >= minGarbage && live[n] <= budget {
			chosen[n], budget = true, budget-live[n]
		} else if live[n] <= spare {
			chosen[n], spare = true, spare-live[n]
		}
	}
	return chosen
}

// vacate copies the blocks' parts out of the chosen packs.
func (j *job) vacate(r *reader, blocks []block, chosen map[serial]bool) error {
	move := func(x *extent, to *packWriter, how column.Method) error {
		stored, err := r.alone(x, how)
		if err != nil {
			return err
		}
		*x = part{x.size, to.addStored(stored)}.whole()
		return j.spill()
	}
	moveWhole := func(p *patchable, to *packWriter, how column.Method) error {
		if !chosen[p.pack] && !chosen[p.base.pack] {
			return nil
		}
		x := p.whole()
		err := move(&x, to, how)
		*p = patchable{part: x.part}
		return err
	}
	for i := 0; i < len(blocks) && len(chosen) > 0; i++ {
		b := &blocks[i]
		if b.unblanked && (chosen[b.hot.pack] || chosen[b.hot.base.pack]) {
			hot, err := r.blanked(blocks[i:])
			if err != nil {
				return err
			}
			b.hot, b.unblanked = patchable{part: j.hot.compress(column.BytesOf(hot), column.Fast, nil)}, false
		}
		err := cmp.Or(j.spill(), moveWhole(&b.hot, &j.hot, column.Fast), moveWhole(&b.cells, &j.cells, column.Plain), moveWhole(&b.valueHashes, &j.valueHashes, column.Plain))
		if err != nil {
			return err
		}
		for k := range b.cold {
			if !chosen[b.cold[k].pack] {
				continue
			}
			if err := move(&b.cold[k], &j.cold, column.Sliceable); err != nil {
				return err
			}
		}
	}
	return nil
}

// liveBytes is how much of each pack the blocks use.
func liveBytes(blocks []block) map[serial]int64 {
	live := map[serial]int64{}
	// Neighbouring blocks share a few packs, so most additions are spared the map.
	var recent [32]struct {
		pack  serial
		bytes int64
	}
	add := func(pack serial, bytes int64) {
		r := &recent[pack%serial(len(recent))]
		if r.pack != pack {
			live[r.pack] += r.bytes
			r.pack, r.bytes = pack, 0
		}
		r.bytes += bytes
	}
	for i := range blocks {
		b := &blocks[i]
		for _, p := range b.patchables() {
			if p.rawBytes > 0 {
				add(p.pack, int64(p.bytes))
			}
			if p.isPatch() { // its base has what it replaces too, and it copies about half at least
				add(p.base.pack, int64(p.base.bytes)/2)
			}
		}
		for k := range b.cold {
			add(b.cold[k].pack, b.cold[k].share())
		}
	}
	for _, r := range recent {
		live[r.pack] += r.bytes
	}
	delete(live, 0)
	return live
}

func packsOf(blocks []block) map[serial]bool {
	packs := map[serial]bool{}
	for n := range liveBytes(blocks) {
		packs[n] = true
	}
	return packs
}
