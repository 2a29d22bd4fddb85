package rig

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	livecodec "github.com/tidewater-freight/tideline/internal/codec/live"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
)

// A Phase is one part of the work of a return.
type Phase struct {
	Name string
	Unit string // what its work is counted in
	// Returning says that it counts toward a returning node's processor time.
	Returning bool
	store     string
	// play gets ready, gives the meter its work just once, and then leaves what later phases need.
	play func(n *node, m meter) (Count, error)
}

// A meter runs the part of a phase that is measured.
type meter func(work func() error) error

// A Count is how much a phase had to do, and how many bytes of it cross a link.
type Count struct{ Units, Bytes int }

// Phases lists them in the order in which they must run.
var Phases = []Phase{
	{"make-differences", "changed field", false, stayed, makeDifferences},
	{"scan-for-one-run", "scan", false, stayed, scanForOneRun},
	{"make-runs", "row", false, stayed, makeRuns},
	{"write-offline", "edit", false, scratch, writeOffline},
	{"rebuild", "changed field", true, scratch, rebuild},
	{"sift", "row", true, returned, sift},
	{"take-in-runs", "row", true, returned, takeInRuns},
	{"merge-tables", "row", true, returned, mergeTables},
	{"receive-live", "change", false, returned, receiveLive},
	{"rebuild-by-tail", "row", false, stayed, rebuildByTail},
	{"fold", "row", false, stayed, fold},
	{"judge-claims", "claim", false, stayed, judgeClaims},
	{"fold-claims", "claim", false, stayed, foldClaims},
}

func makeDifferences(n *node, m meter) (Count, error) {
	known, err := factsFile.load(n.Rig)
	if err != nil {
		return Count{}, err
	}
	snap := n.snapshot()
	id, manifest := n.Epoch()
	made := differences{Epoch: id, Manifest: manifest.Encode(), Ranges: make([][]byte, len(manifest.Ranges))}
	err = m(func() (err error) {
		for i := 0; err == nil && i < len(made.Ranges); i++ {
			made.Ranges[i], err = snap.Difference(n.ctx, i, known.LeftIn)
		}
		return err
	})
	if err != nil {
		return Count{}, err
	}
	return Count{known.ChangedFields, len(slices.Concat(made.Ranges...))}, differencesFile.save(n.Rig, made)
}

// tails names where the changes begin that no epoch holds, for each depot that stayed.
func (n *node) tails() (after []clock.Dot) {
	_, manifest := n.Epoch()
	for depot := range Depots {
		if stays(depot) {
			after = append(after, clock.Dot{Writer: writerOf(depot), Seq: manifest.Cut[writerOf(depot)]})
		}
	}
	return after
}

func scanForOneRun(n *node, m meter) (Count, error) {
	return Count{Units: 1}, m(func() error {
		_, err := n.scan(n.tails()[:1])
		return err
	})
}

func makeRuns(n *node, m meter) (Count, error) {
	return n.sendRuns(m, tailsFile, n.tails(), func() error { return nil })
}

// sendRuns measures some first step together with scanning and packing.
func (n *node) sendRuns(m meter, to file[[]run], after []clock.Dot, first func() error) (Count, error) {
	var spans []crdt.Span
	var runs []run
	err := m(func() (err error) {
		if err = first(); err == nil {
			spans, err = n.scan(after)
		}
		if err == nil {
			runs, err = n.pack(spans)
		}
		return err
	})
	if err != nil {
		return Count{}, err
	}
	return tally(countRuns(runs, spans)), to.save(n.Rig, runs)
}

func rebuild(n *node, m meter) (Count, error) {
	known, err := factsFile.load(n.Rig)
	if err != nil {
		return Count{}, err
	}
	return Count{Units: known.ChangedFields}, n.rebuild(m)
}

func (n *node) rebuild(m meter) error {
	got, err := differencesFile.load(n.Rig)
	if err != nil {
		return err
	}
	return m(func() error {
		manifest, err := snapshot.DecodeManifest(got.Manifest, got.Epoch)
		if err != nil {
			return err
		}
		return n.build(manifest, got.Ranges, nil, n.swap)
	})
}

// build applies each range's difference, and hands over the result.
func (n *node) build(manifest *snapshot.Manifest, ranges [][]byte, tail snapshot.Tail, use func(*snapshot.Snapshot) error) error {
	builder, err := n.Shelf().Build(n.ctx, manifest, n.snapshot())
	if err != nil {
		return err
	}
	defer builder.Close()
	for _, i := range builder.Missing() {
		if err := builder.ApplyWith(n.ctx, i, builder.Since(i), ranges[i], tail); err != nil {
			return err
		}
	}
	built, err := builder.Finish(n.ctx)
	if err != nil {
		return err
	}
	return use(built)
}

// writeBacklog makes the real depot's writes of the outage, as the net effect of each five minutes.
func (n *node) writeBacklog() (edits int, err error) {
	const perRequest = 100
	step := n.writeAt(1.0 / 12)
	for from, end := n.writeAt(n.leftAt()), n.writeAt(n.healedAt()); from < end; from += step {
		to := min(from+step, end)
		n.nowMs = n.timeOf(to)
		for writes := range slices.Chunk(n.work.NetEffect(self, from, to), perRequest) {
			var batch []api.Edit
			for _, w := range writes {
				batch = append(batch, api.Edit{Op: api.Op(w.Op), Key: n.work.Key(w.Doc), Doc: n.work.Body(w)})
			}
			if _, err = n.Write(batch, ""); err == nil && n.CheckpointDue() {
				err = n.Checkpoint(n.ctx)
			}
			if err != nil {
				return 0, err
			}
			edits += len(batch)
		}
	}
	return edits, nil
}

func writeOffline(n *node, m meter) (c Count, err error) {
	err = m(func() (err error) {
		c.Units, err = n.writeBacklog()
		return err
	})
	return c, err
}

func unmetered(work func() error) error { return work() }

// sift plays the return again up to this point, since a store sifts only what it has written since it was opened.
func sift(n *node, m meter) (Count, error) {
	_, err := n.writeBacklog()
	if err == nil {
		err = n.rebuild(unmetered)
	}
	if err != nil {
		return Count{}, err
	}
	return n.sendRuns(m, ownFile, []clock.Dot{{Writer: n.Writer()}}, func() error { return n.Sift(n.ctx, 1) })
}

// othersRuns mixes backlogs and tails, as they would arrive.
func (r *Rig) othersRuns() (runs []run, err error) {
	tails, tailsErr := tailsFile.load(r)
	backlogs, err := backlogsFile.load(r)
	for len(tails)+len(backlogs) > 0 {
		t, b := min(2, len(tails)), min(1, len(backlogs))
		runs, tails, backlogs = append(append(runs, tails[:t]...), backlogs[:b]...), tails[t:], backlogs[b:]
	}
	return runs, errors.Join(tailsErr, err)
}

func takeInRuns(n *node, m meter) (Count, error) {
	runs, err := n.othersRuns()
	if err != nil {
		return Count{}, err
	}
	return tally(runs), m(func() error { return n.takeIn(runs) })
}

func mergeTables(n *node, m meter) (Count, error) {
	runs, err := n.othersRuns()
	if err != nil {
		return Count{}, err
	}
	return Count{Units: tally(runs).Units}, m(n.tidy)
}

// receiveLive has eight neighbours share the writers, and each send what five write numbers brought in one batch.
// At full size that is a tenth of a second.
func receiveLive(n *node, m meter) (c Count, err error) {
	const neighbours, writesPerBatch = 8, 5
	live, err := liveFile.load(n.Rig)
	if err != nil {
		return c, err
	}
	var encoders [neighbours]livecodec.Encoder
	var batches []string
	for some := range slices.Chunk(live, writesPerBatch) {
		for link := range encoders {
			var spans []crdt.Span
			for writer := link; writer < len(some[0]); writer += neighbours {
				for _, made := range some {
					spans = append(spans, made[writer])
				}
			}
			batch, err := encoders[link].Append(nil, spans)
			if err != nil {
				return c, err
			}
			batches = append(batches, string(batch))
			c = Count{c.Units + len(spans), c.Bytes + len(batch)}
		}
	}
	return c, m(func() error {
		var decoders [neighbours]livecodec.Decoder
		for i, batch := range batches {
			spans, err := decoders[i%neighbours].Decode(batch)
			if err == nil {
				err = n.ApplyPromptly(spans)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// closeTotals has some depots do that, as they would on hearing of a ballot.
func (n *node) closeTotals(of func(int) bool) (err error) {
	for depot := 0; err == nil && depot < Depots; depot++ {
		if last := n.Seq(writerOf(depot)); of(depot) {
			err = n.feed([]crdt.Span{{Writer: writerOf(depot), From: last, To: last + 1, Rows: closingRows(depot, last+1)}})
		}
	}
	return errors.Join(err, n.tidy())
}

// fold is the compaction that follows the return, at a node that stayed.
func fold(n *node, m meter) (Count, error) {
	tails, tailsErr := tailsFile.load(n.Rig)
	own, ownErr := ownFile.load(n.Rig)
	backlogs, err := backlogsFile.load(n.Rig)
	if err = errors.Join(tailsErr, ownErr, err); err == nil {
		err = n.takeIn(slices.Concat(backlogs, own))
	}
	if err == nil {
		err = n.closeTotals(everyone)
	}
	if err == nil {
		err = n.compact(m)
	}
	return Count{Units: tally(slices.Concat(tails, own, backlogs)).Units}, err
}

func judgeClaims(n *node, m meter) (Count, error) {
	known, factsErr := factsFile.load(n.Rig)
	runs, err := claimsFile.load(n.Rig)
	if err = errors.Join(factsErr, err); err == nil {
		err = m(func() error { return n.takeIn(runs) })
	}
	if err == nil && n.Undecided() < known.Claims/2 { // a run leaves out some that have been released
		err = fmt.Errorf("the store has only %d of the %d claims", n.Undecided(), known.Claims)
	}
	return Count{known.Claims, tally(runs).Bytes}, err
}

func foldClaims(n *node, m meter) (Count, error) {
	known, err := factsFile.load(n.Rig)
	if err == nil {
		err = n.compact(m)
	}
	return Count{Units: known.Claims}, err
}
