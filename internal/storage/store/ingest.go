package store

import (
	"cmp"
	"context"
	"iter"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/codec"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/overlay"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
)

// maxIngestedTxns bounds the transactions of runs that are taken together. They are judged in
// one step, of some tens of microseconds for each, and none shows until that has ended. See journal 104.
const maxIngestedTxns = 15_000

// The transactions of depots that were in touch build on one another. Taken in parts, they would nearly all wait for the
// last, and cost twice as much. So a node at which manyParked lack a change takes up to maxIngestedTogether. See journal 310.
const manyParked, maxIngestedTogether = 500, 250_000

func (s *Store) txnsToIngest() int {
	if s.judge.Parked() >= manyParked {
		return maxIngestedTogether
	}
	return maxIngestedTxns
}

// Ingest is [Store.Apply] for packed runs of different writers, by a way that costs less for each row: see
// [overlay.Overlay.Ingest]. It may take long, but holds nothing up. It takes none
// unless those that it can take have leastBytes between them. It returns the
// indexes of those that it took, which are then durable. After an error it has taken none.
func (s *Store) Ingest(ctx context.Context, packed []string, leastBytes int) (taken []int, err error) {
	if err := s.makeWayFor(ctx, packed, leastBytes); err != nil {
		return nil, err
	}
	var runs []overlay.Run
	var parts []codec.Parts
	txns, room := 0, cmp.Or(s.cfg.MaxIngestedTxns, s.txnsToIngest())
	for i := range packed {
		p := codec.Split(packed[i])
		span, next, err := codec.UnpackBlocks(p.Rest)
		if err != nil {
			return nil, err
		}
		more := codec.Transactions(p.Rest)
		fits := more == 0 || txns == 0 || txns+more <= room
		if fits && span.Writer != s.Writer() && s.overlay.Takes(span) {
			txns += more
			runs = append(runs, overlay.Run{Span: span, Next: next, InPlace: p.InPlace, Epoch: p.Epoch})
			parts, taken = append(parts, p), append(taken, i)
			leastBytes -= len(packed[i])
		}
	}
	if failure := s.failed(); len(runs) == 0 || leastBytes > 0 || failure != nil {
		return nil, failure
	}
	if slices.ContainsFunc(runs, func(run overlay.Run) bool { return run.InPlace != nil }) {
		snap := s.Snapshot()
		if snap == nil {
			return nil, ErrRepairing
		}
		defer snap.Close() // by then the table holds it
		if err := checkInPlace(runs, parts, snap.Keys(ctx)); err != nil {
			return nil, err
		}
	}
	if err := s.ingestRuns(ctx, runs); err != nil {
		return nil, err
	}
	return taken, nil
}

// A node that has fallen off its neighbours' tails gets runs of writers that are still in its memtables. To spell those out
// and log them would cost it as much as the live changes that it could not keep up with. See journal 851.
// So a depot flushes first, once manyBlocked such runs come together, with the bytes that are worth blockedTables tables.
const manyBlocked, blockedTables = 4, 16

func (s *Store) makeWayFor(ctx context.Context, packed []string, leastBytes int) error {
	blocked, bytes := 0, 0
	for _, run := range packed {
		// A malformed run is refused later.
		if span, _, err := codec.UnpackBlocks(codec.Split(run).Rest); err == nil && span.Writer != s.Writer() && s.overlay.TakesOnceSettled(span) {
			blocked, bytes = blocked+1, bytes+len(run)
		}
	}
	if blocked < manyBlocked || bytes < blockedTables*leastBytes || s.cfg.IsLeaf || s.failed() != nil {
		return nil
	}
	if err := s.Checkpoint(ctx); err != nil {
		return err
	}
	s.overlay.Settle()
	return nil
}

// runsPerTable bounds the memory that one takes to write. It holds a block of each, of about 2 MB.
const runsPerTable = 32

func (s *Store) ingestRuns(ctx context.Context, runs []overlay.Run) error {
	var tables overlay.Ingestions
	var spans []crdt.Span
	var onceShown []func(context.Context, Kept)
	for some := range slices.Chunk(runs, runsPerTable) {
		note, shown := func(crdt.Doc) {}, func(context.Context, Kept) {}
		if s.cfg.Ingesting != nil {
			note, shown = s.cfg.Ingesting()
		}
		in, err := s.overlay.Ingest(ctx, some, note)
		if err != nil {
			return err
		}
		defer in.Close()
		clear(some) // or their blocks would stay in memory
		tables, spans, onceShown = append(tables, in), append(spans, in.Spans...), append(onceShown, shown)
	}
	if err := s.commitIngestion(tables, spans); err != nil {
		return err
	}
	for i, shown := range onceShown {
		shown(ctx, tables[i])
	}
	s.announce(spans)
	return nil
}

// checkInPlace also gives the runs their sizes.
func checkInPlace(runs []overlay.Run, parts []codec.Parts, keys *snapshot.Keys) (err error) {
	for i := 0; i < len(runs) && err == nil; i++ {
		if runs[i].InPlace != nil {
			_, runs[i].Size, err = parts[i].Check(keys)
		}
	}
	return cmp.Or(keys.Err(), err)
}

// Kept is the rows of some runs that were kept as they came. See [overlay.Ingestion].
type Kept interface {
	KeptFields() []crdt.Entry
	Kept(ctx context.Context, prefix string) iter.Seq2[crdt.Doc, error]
}

// shelfKeys implements [overlay.Epochs].
type shelfKeys struct{ *snapshot.Shelf }

func (s shelfKeys) Keys(id epoch.ID) (overlay.Keys, error) {
	snap, err := s.Open(id)
	if err != nil {
		return nil, vfs.AsDamage(err)
	}
	return openKeys{snap.Keys(context.Background()), snap}, nil
}

type openKeys struct {
	*snapshot.Keys
	snap *snapshot.Snapshot
}

func (k openKeys) Close() { k.snap.Close() }

func (s *Store) commitIngestion(in overlay.Ingestions, spans []crdt.Span) error {
	return s.judge.AdmitBacklog(spans, s.layers, in, func(admit func() error) error { return s.commitJudged(in, spans, admit) })
}

func (s *Store) commitJudged(in overlay.Ingestions, spans []crdt.Span, admit func() error) error {
	s.checkpointMu.Lock()
	defer s.checkpointMu.Unlock()
	err := in.Commit(func() error {
		s.applyMu.Lock()
		defer s.applyMu.Unlock()
		return admit()
	})
	if err != nil {
		return err
	}
	s.files.Skips.Note(spans)
	// No log has these runs, so only the superblock can tell if the overlay is ever put back to before them.
	s.files.Flushed = s.files.Flushed.Clone()
	for _, span := range spans {
		s.files.Flushed.Raise(span.Last())
	}
	if s.saveSuperblock(s.superblock()) != nil {
		s.files.RenewDue.Store(true)
	}
	s.saveVerdicts()
	return nil
}
