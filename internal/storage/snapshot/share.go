package snapshot

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/tidewater-freight/tideline/internal/crdt"
)

// From format 9 on, a fold may be cut at any keys into *shares*, which are folded apart and then joined.
// The epoch's hash does not depend on the cuts. See journal 131.
//
//   - The verdicts and the list of writers are settled before any share begins.
//   - The digest, the counts and the oversized keys are added up.
//   - Blocks are cut again from each seam on, until they fall in with the share's own. Ranges and phrases come last.
//   - What is left is the [Carry], which nearly always makes no difference. So each share goes by a guess at
//     it, and is folded again only if it has relied on a wrong one.

// Carry is what a fold has met before some key, as far as that bears on the keys from there on. The zero value is the first guess.
type Carry struct {
	Paths    []crdt.Path // that it has listed, in order
	Gap      bool        // a key has vanished since the last document written
	Epitaphs crdt.EpitaphCounts
}

// Share is the result of folding some consecutive keys. It must be closed.
type Share struct {
	job      *job
	from, to string
	blocks   []block
	tally
	// given and passedOn are the carry at its two ends.
	given, passedOn Carry
	missedPath      bool
}

// tally is what shares add up.
type tally struct {
	digest       crdt.Digest
	oversized    []string
	expiring     bool
	counts       *pathCounts
	createdBytes int
}

// Close leaves the share's packs for [Shelf.Keep] to delete, unless a snapshot uses them.
func (s *Share) Close() { s.job.end() }

// Share folds the keys from one up to but not including another. The empty key stands for either end.
// The changes must be just those to these keys. Several shares may be folded at once.
// Lapses may be nil. If the share is folded again, it is given those values again.
func (f *Folding) Share(ctx context.Context, from, to string, changes iter.Seq2[crdt.Doc, error], guess Carry, lapses Lapses) (*Share, error) {
	if !f.child.forgets() {
		return nil, fmt.Errorf("a fold in format %d cannot be shared out", f.child.Format)
	}
	folder := f.newFolder(ctx, guess, lapses)
	share, err := folder.fold(from, to, changes)
	if err == nil && len(folder.writers.writers) > len(f.child.Writers) {
		err = errors.New("a change is by a writer that the cut lacks")
	}
	if err == nil {
		err = share.job.sync()
	}
	if err != nil {
		folder.job.end()
		return nil, fmt.Errorf("fold the keys from %q to %q: %w", from, to, err)
	}
	return share, nil
}

// Misguessed takes all the shares in order. It returns, by position, a better guess for each that must be folded
// again. The first of those is sure to be right. The others are too, unless their carry changes once more.
func (f *Folding) Misguessed(shares []*Share) map[int]Carry {
	again := map[int]Carry{}
	list := newPathList(f.parent.manifest, f.child.Number)
	var carry Carry
	for i, s := range shares {
		if !s.holdsFor(carry) {
			again[i] = carry
		}
		list.addAll(s.passedOn.Paths[len(s.given.Paths):])
		carry.Paths = slices.Clip(list.added)
		carry.Epitaphs = carry.Epitaphs.Advance(s.given.Epitaphs, s.passedOn.Epitaphs)
		carry.Gap = s.passedOn.Gap || carry.Gap && len(s.blocks) == 0
	}
	return again
}

// holdsFor reports whether the share would have come out the same with another carry.
func (s *Share) holdsFor(c Carry) bool {
	n := len(s.given.Paths)
	samePaths := n <= len(c.Paths) && slices.Equal(s.given.Paths, c.Paths[:n]) && (n == len(c.Paths) || !s.missedPath)
	sameGap := s.given.Gap == c.Gap || len(s.blocks) == 0 && !s.given.Gap
	return samePaths && sameGap && c.Epitaphs.KeepsTheSame(s.given.Epitaphs, s.passedOn.Epitaphs)
}

// Join makes the epoch out of shares that cover all keys, in order, and of which none is [Folding.Misguessed].
func (f *Folding) Join(ctx context.Context, shares []*Share) (*Snapshot, error) {
	snap, err := f.join(ctx, shares)
	if err != nil {
		return nil, fmt.Errorf("join the successor of epoch %s: %w", f.parent.id, err)
	}
	return snap, nil
}

func (f *Folding) join(ctx context.Context, shares []*Share) (*Snapshot, error) {
	if !coverAllKeys(shares) || len(f.Misguessed(shares)) > 0 {
		return nil, errors.New("the shares do not fit together")
	}
	folder := f.newFolder(ctx, Carry{}, nil)
	defer folder.job.end()
	var pieces [][]block
	for _, s := range shares {
		pieces = append(pieces, s.blocks)
		folder.list.addAll(s.passedOn.Paths[len(s.given.Paths):])
		folder.add(&s.tally)
	}
	folder.paths = folder.list.paths
	folder.restart(scanner{reader: folder.reader, manifest: folder.child, blocks: gather(pieces...), sharing: true})
	folder.tidyBytes = 0
	folder.copyUntil(maxSize)
	if folder.finish(); folder.err != nil {
		return nil, folder.err
	}
	return folder.conclude(f.parent, gather(folder.out))
}

func coverAllKeys(shares []*Share) bool {
	next := ""
	for i, s := range shares {
		if s.from != next || (s.to == "") != (i == len(shares)-1) || !before(s.from, s.to) {
			return false
		}
		next = s.to
	}
	return len(shares) > 0
}

func (t *tally) add(o *tally) {
	t.digest, t.expiring = t.digest.Add(o.digest), t.expiring || o.expiring
	t.oversized = append(t.oversized, o.oversized...)
	t.createdBytes += o.createdBytes
	for i, count := range o.counts.of {
		t.counts.of[i] += count
	}
}
