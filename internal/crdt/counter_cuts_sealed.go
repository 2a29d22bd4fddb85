package crdt

import (
	"cmp"
	"fmt"
	"iter"
	"slices"
	"strings"
	"sync"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// The past cuts grow for ever, and few questions are about old ones. So from format 11 on a fold *seals* those: it moves
// them into blocks that never change, which the snapshot keeps under keys of its own. See journal 880.
//
// A block has some consecutive cuts of 64 writers, and is left out if none of those advanced. One writer's blocks have consecutive keys.

// CutsPrefix starts the key of each block.
const CutsPrefix = SystemPrefix + "cuts/"

const writersPerBlock = 64

// CutsBlock is one of those. Its body is the number of the cut that it follows, and for each writer its place in that cut and its later advances.
type CutsBlock struct{ Key, Body string }

// blocksOf starts the keys of the blocks that have the writer at a position.
func blocksOf(at int) string { return fmt.Sprintf("%s%06x/", CutsPrefix, at/writersPerBlock) }

func blockKey(at, lastCut int) string { return fmt.Sprintf("%s%08x", blocksOf(at), lastCut) }

// Archive yields the bodies of the blocks that have a prefix, from a key on. If it cannot, its owner must see that nobody relies on what was worked out meanwhile.
type Archive func(prefix, from string) iter.Seq[string]

// In returns the same cuts, with a way to read the sealed ones, or with none.
func (c *Cuts) In(blocks Archive) *Cuts {
	if c == nil || c.sealed == 0 || c.courses != nil {
		return c
	}
	with := *c
	if with.archive = nil; blocks != nil {
		with.archive = &archive{blocks: blocks}
	}
	return &with
}

// Seal returns the cuts with all sealed but the last n to 2n, and the new blocks in key order, which have n cuts each.
func (c *Cuts) Seal(n int) (*Cuts, []CutsBlock) {
	steps := (len(c.starts) - 1 - n) / n * n
	if steps <= 0 {
		return c, nil
	}
	var blocks []CutsBlock
	cut := c.numbered(c.sealed + 1)
	for first := 1; first <= steps; first += n {
		courses := c.transpose(first, first+n)
		cut = append(cut, make([]clock.Seq, len(courses)-len(cut))...)
		for at := 0; at < len(courses); at += writersPerBlock {
			body, isIdle := wire.AppendUvarint(nil, uint64(c.sealed+first)), true
			for i, course := range courses[at:min(at+writersPerBlock, len(courses))] {
				body, isIdle = wire.AppendString(wire.AppendUvarint(body, uint64(cut[at+i])), course), isIdle && course == ""
				cut[at+i] += seqAfter(course, n)
			}
			if !isIdle {
				blocks = append(blocks, CutsBlock{blockKey(at, c.sealed+first+n), string(body)})
			}
		}
	}
	slices.SortFunc(blocks, func(a, b CutsBlock) int { return cmp.Compare(a.Key, b.Key) })
	rest, err := DecodeCuts(strings.Repeat("\x00", c.sealed+steps) + string(appendStep(nil, c.writers[:len(cut)], cut)) + c.encoded[c.starts[steps+1]:])
	if err != nil {
		panic("crdt: sealed cuts do not decode as they were encoded")
	}
	return rest, blocks
}

// Sealed is how many of the cuts are.
func (c *Cuts) Sealed() int {
	if c == nil {
		return 0
	}
	return c.sealed
}

// transpose returns, by position, each writer's advances in some of the steps that are in memory. It leaves out the zeros at the end.
func (c *Cuts) transpose(first, end int) []string {
	var courses [][]byte
	var reached []int
	for i, start := range c.starts[:end] {
		r := wire.NewReader(c.encoded[start:])
		fresh := r.Count(8)
		r.Fixed(8 * fresh)
		if courses, reached = append(courses, make([][]byte, fresh)...), append(reached, make([]int, fresh)...); i >= first {
			eachAdvance(r, len(courses), func(at int, by clock.Seq) {
				courses[at], reached[at] = wire.AppendUvarint(appendIdle(courses[at], i-first-reached[at]), uint64(by)), i-first+1
			})
		}
	}
	texts := make([]string, len(courses))
	for at, course := range courses {
		texts[at] = string(course)
	}
	return texts
}

// archive remembers the last answers, since every read of one document asks the same.
type archive struct {
	blocks Archive

	mu   sync.Mutex
	seqs map[[2]int]clock.Seq // by position and number
}

// maxRememberedSeqs bounds [archive.seqs], which is emptied when it is full.
const maxRememberedSeqs = 1 << 14

// stretchOfCourse is one writer's part of a block.
type stretchOfCourse struct {
	after int // the number of a cut
	start clock.Seq
	steps string
}

// stretches yields a writer's, from the first block that ends at or after a cut.
func (a *archive) stretches(at, number int) iter.Seq[stretchOfCourse] {
	return func(yield func(stretchOfCourse) bool) {
		if a == nil {
			return
		}
		for body := range a.blocks(blocksOf(at), blockKey(at, number)) {
			r := wire.NewReader(body)
			s := stretchOfCourse{after: int(r.Uvarint())}
			for range at%writersPerBlock + 1 { // a block from before the writer's first cut ends early, and so gives zeros
				s.start, s.steps = clock.Seq(r.Uvarint()), r.Text()
			}
			if !yield(s) {
				return
			}
		}
	}
}

// seqAt is how far a sealed cut had a writer, given how far the first that is not sealed has.
func (a *archive) seqAt(at, number int, later clock.Seq) clock.Seq {
	if a == nil {
		return 0
	}
	a.mu.Lock()
	seq, found := a.seqs[[2]int{at, number}]
	a.mu.Unlock()
	if found {
		return seq
	}
	for s := range a.stretches(at, number) {
		seq = s.start + seqAfter(s.steps, number-s.after)
		a.mu.Lock()
		defer a.mu.Unlock()
		if a.seqs == nil || len(a.seqs) == maxRememberedSeqs {
			a.seqs = map[[2]int]clock.Seq{}
		}
		a.seqs[[2]int{at, number}] = seq
		return seq
	}
	return later // which is not remembered, since the archive may have failed
}
