package snapshot

import (
	"crypto/sha256"
	"maps"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// carry is what a fold has met before some key, as far as that bears on the keys from there on.
type carry struct {
	paths    []crdt.Path // that it has listed, in order
	gap      bool        // a key has vanished since the last document written
	epitaphs crdt.EpitaphCounts
}

func (c carry) equal(o carry) bool {
	return slices.Equal(c.paths, o.paths) && c.gap == o.gap && c.epitaphs == o.epitaphs
}

func (c carry) append(b []byte) []byte {
	return c.epitaphs.Append(wire.AppendBool(appendTexts(b, c.paths), c.gap))
}

func readCarry(r *wire.Reader) carry {
	return carry{paths: readTexts[crdt.Path](r, maxPaths), gap: r.Bool(), epitaphs: crdt.ReadEpitaphCounts(r)}
}

// What a join may ask a shard for.
const (
	askReport = iota
	askOutline
	askSample
	askRange // as a difference
)

// question is about the shard as it comes out with some carry. So any of its folders can answer, whatever it has been asked before.
type question struct {
	kind  byte
	carry *carry // nil in the first, which leaves the shard to guess
	which int    // of the shard's samples or ranges
	after string // the last key before that range, in any shard
	since uint64
}

// encode gives nothing for the first question.
func (q question) encode() []byte {
	if q.carry == nil {
		return nil
	}
	b := wire.AppendUvarint(q.carry.append([]byte{q.kind}), uint64(q.which))
	return wire.AppendUvarint(wire.AppendString(b, q.after), q.since)
}

func readQuestion(body []byte) (question, error) {
	if len(body) == 0 {
		return question{}, nil
	}
	r := wire.NewReader(string(body))
	q := question{r.Byte(), new(readCarry(r)), readSize(r), r.Text(), r.Uvarint()}
	return q, r.Done()
}

// report is what came of folding a shard. It has nothing that differs between disks.
type report struct {
	outline epoch.Hash
	// given and passedOn are the carry at its two ends.
	given, passedOn carry
	missedPath      bool
	tally
	ranges    []Range
	endsRange bool // the last would have ended there, whatever came next
	samples   []sampleSummary
}

type sampleSummary struct {
	bytes int
	hash  epoch.Hash
}

// tally is what shards add up.
type tally struct {
	digest       crdt.Digest
	oversized    []string
	expiring     bool
	counts       *pathCounts
	createdBytes int
	dropped      map[clock.WriterID]crdt.Tally
}

func (t *tally) noteDropped(w clock.WriterID, more crdt.Tally) {
	if t.dropped == nil {
		t.dropped = map[clock.WriterID]crdt.Tally{}
	}
	t.dropped[w] = t.dropped[w].Plus(more)
}

func (t *tally) add(o *tally) {
	t.digest, t.expiring = t.digest.Add(o.digest), t.expiring || o.expiring
	t.oversized = append(t.oversized, o.oversized...)
	t.createdBytes += o.createdBytes
	for w, more := range o.dropped {
		t.noteDropped(w, more)
	}
	for i, count := range o.counts.of {
		t.counts.of[i] += count
	}
}

// holdsFor reports whether the shard would have come out the same with another carry.
func (s *report) holdsFor(c carry) bool {
	n := len(s.given.paths)
	samePaths := n <= len(c.paths) && slices.Equal(s.given.paths, c.paths[:n]) && (n == len(c.paths) || !s.missedPath)
	sameGap := s.given.gap == c.gap || len(s.ranges) == 0 && !s.given.gap
	return samePaths && sameGap && c.epitaphs.KeepsTheSame(s.given.epitaphs, s.passedOn.epitaphs)
}

func (s *report) append(b []byte) []byte {
	b = s.passedOn.append(s.given.append(append(b, s.outline[:]...)))
	b = wire.AppendBool(wire.AppendBool(wire.AppendBool(b, s.missedPath), s.endsRange), s.expiring)
	b = appendTexts(wire.AppendUint64(wire.AppendUint64(b, s.digest[0]), s.digest[1]), s.oversized)
	b = appendRanges(wire.AppendUvarint(b, uint64(min(s.createdBytes, maxSize))), s.ranges)
	b = wire.AppendUvarint(b, uint64(len(s.samples)))
	for _, sample := range s.samples {
		b = append(wire.AppendUvarint(b, uint64(sample.bytes)), sample.hash[:]...)
	}
	b = wire.AppendUvarint(b, uint64(len(s.dropped)))
	for _, w := range slices.Sorted(maps.Keys(s.dropped)) {
		b = appendTally(wire.AppendUint64(b, uint64(w)), s.dropped[w])
	}
	for position, count := range s.counts.of {
		if count != 0 && position != 0 {
			b = wire.AppendVarint(wire.AppendUvarint(b, uint64(position)), count)
		}
	}
	return b
}

func readReport(answer string) (*report, error) {
	r := wire.NewReader(answer)
	s := &report{outline: epoch.ReadHash(r), given: readCarry(r), passedOn: readCarry(r), missedPath: r.Bool(), endsRange: r.Bool()}
	s.tally = tally{expiring: r.Bool(), digest: crdt.Digest{r.Uint64(), r.Uint64()}, oversized: readTexts[string](r, maxSize), createdBytes: readSize(r), counts: new(pathCounts)}
	s.ranges = readRanges(r)
	for range r.Count(sha256.Size) {
		s.samples = append(s.samples, sampleSummary{readSize(r), epoch.ReadHash(r)})
	}
	for range r.Count(9) {
		s.noteDropped(clock.WriterID(r.Uint64()), readTally(r))
	}
	for r.Len() > 0 {
		if position := r.Uvarint(); position <= maxPaths {
			s.counts.of[position] = r.Varint()
		} else {
			r.Fail()
		}
	}
	if len(s.passedOn.paths) < len(s.given.paths) {
		r.Fail()
	}
	return s, r.Done()
}
