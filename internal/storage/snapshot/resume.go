package snapshot

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"sort"
	"sync/atomic"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot/column"
)

// Build starts on the epoch that m describes. The base is the newest epoch that
// this node has, or nil. Nothing that the disk holds is fetched again: the
// builder starts with every range whose hash it finds in the base or in an
// earlier build.
//
// If the shelf already holds the epoch, this is a repair: the builder starts
// with the ranges that pass their hashes, and Finish replaces the old copy.
func (s *Shelf) Build(ctx context.Context, m *Manifest, base *Snapshot) (*Builder, error) {
	b := &Builder{
		shelf: s, id: m.ID(), manifest: m, primer: newPrimer(m), job: s.startJob(),
		ranges: make([][]block, len(m.Ranges)), whole: make([]bool, len(m.Ranges)),
	}
	b.job.holding = true
	b.dictionaries.current = b.primer.phrases
	b.scratch = rewriter{
		layout: m.Layout, list: newPathList(m, 0, m.Format), job: b.job, newCells: &b.cells,
		coldMethod: column.Fast, patching: true, blanking: m.forgets(),
	}
	b.recorder = recorder{job: b.job, id: b.id, manifest: m, dictionaries: &b.dictionaries}
	if base != nil && m.canRead(base.manifest) {
		b.base = base.Retain()
		b.dictionaries.inherit(base.dictionaries, base.packs)
	}
	if err := b.resume(ctx); err != nil {
		b.failed = err
		b.Close()
		return nil, fmt.Errorf("start building epoch %s: %w", b.id, err)
	}
	return b, nil
}

func (b *Builder) resume(ctx context.Context) error {
	catalogs, repair, err := b.borrowCatalogs(ctx)
	if err != nil {
		return err
	}
	for _, c := range catalogs {
		// A candidate that lost has the number of an ancestor, but other content.
		if c.manifest != nil && b.manifest.Descends(c.id) {
			b.older = append(b.older, c)
		}
	}
	catalogs = append(catalogs, b.borrowOffers()...)
	if base := b.base; base != nil {
		c := &catalog{ranges: map[Range][]block{}}
		for rng, r := range base.manifest.Ranges {
			c.ranges[r] = base.rangeBlocks(rng)
		}
		catalogs = append(catalogs, c)
	}

	b.reader = *b.newReader(ctx)
	r := b.newReader(ctx)
	check := r.vouch
	if repair {
		check = r.verify
	}
	for rng, want := range b.manifest.Ranges {
		for _, c := range catalogs {
			blocks := c.ranges[want]
			if blocks == nil || b.ranges[rng] != nil {
				continue
			}
			switch err := eachBlock(blocks, check); {
			case err == nil:
				b.ranges[rng] = blocks
			case errors.Is(err, vfs.ErrDamaged):
				b.whole[rng] = true
			default:
				return err
			}
		}
	}
	return ctx.Err()
}

// beatsBase reports whether a snapshot is a nearer ancestor than the base. It may
// have been finished just as its fetch was overtaken, or just before a crash.
func (b *Builder) beatsBase(id epoch.ID) bool {
	return b.manifest.Descends(id) && (b.base == nil || id.Number > b.base.id.Number)
}

// borrowCatalogs reads, newest first, the unfinished builds, and any index of the epoch
// itself or of one that beats the base. It keeps their packs from being deleted. Builds
// of one epoch are merged.
func (b *Builder) borrowCatalogs(ctx context.Context) (catalogs []*catalog, repair bool, err error) {
	s := b.shelf
	s.disk.Lock()
	defer s.disk.Unlock()
	for _, l := range slices.Backward(s.sortedListings()) {
		if l.progress == 0 && l.id != b.id && !b.beatsBase(l.id) {
			continue
		}
		c, err := s.readCatalog(ctx, l)
		if err != nil {
			return nil, false, err
		}
		// A candidate that lost may have the same range, compressed with other phrases.
		if c.id != b.id && (c.manifest == nil || !b.manifest.canRead(c.manifest)) {
			continue
		}
		if c.manifest != nil {
			b.dictionaries.inherit(dictionaries{column.NewPhrases(c.manifest.Phrases), c.former}, c.packs())
		} else if l.progress != 0 && b.manifest.forgets() {
			continue // its dictionaries are lost, and only a repair would check what it reads without them
		}
		packs := slices.Collect(maps.Keys(c.packs()))
		s.mu.Lock()
		b.job.borrowed = append(b.job.borrowed, packs...)
		s.mu.Unlock()

		repair = repair || l.progress == 0 && l.id == b.id
		if n := len(catalogs) - 1; n >= 0 && catalogs[n].id == c.id && l.progress != 0 {
			maps.Copy(c.ranges, catalogs[n].ranges) // the later build wins
			catalogs[n].ranges = c.ranges
		} else {
			catalogs = append(catalogs, c)
		}
	}
	return catalogs, repair, nil
}

// basis is blocks of an ancestor that cover all the keys of one range.
type basis struct {
	manifest *Manifest
	blocks   []block
	damaged  *atomic.Bool
}

// bases lists what a range could be built on, newest first.
func (b *Builder) bases(rng int) iter.Seq[basis] {
	return func(yield func(basis) bool) {
		m, base := b.manifest, b.base
		// A base older than the list of ancestors is taken on trust. If it is no
		// ancestor, the ranges fail their hashes and are fetched whole.
		if base != nil && !m.Descends(base.id) &&
			(base.id.Number+uint64(len(m.Ancestors)) >= m.Number || base.manifest.Genesis != m.Genesis) {
			base = nil
		}
		for _, c := range b.older {
			if base != nil && c.id.Number <= base.id.Number {
				break
			}
			ranges := c.manifest.Ranges
			first := sort.Search(len(ranges), func(i int) bool { return ranges[i].Last > m.after(rng) })
			last := sort.Search(len(ranges), func(i int) bool { return ranges[i].Last >= m.Ranges[rng].Last })
			blocks, ok := c.span(first, min(last, len(ranges)-1))
			if ok && !yield(basis{manifest: c.manifest, blocks: blocks}) {
				return
			}
		}
		if base != nil {
			yield(basis{base.manifest, base.blocks, &base.damaged})
		}
	}
}
