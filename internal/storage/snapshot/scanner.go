package snapshot

import (
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// scanner walks the records of consecutive blocks. It reads a block only when
// asked for one of its records. After an error it has no more of them.
//
// Unless its reader has a cache, the strings of a record, and of a document
// decoded from it, last only until the next block is read.
type scanner struct {
	*reader
	paths    []crdt.Path // their manifest's
	blocks   []block     // those left; the first is the current one
	passed   int32       // records passed in the current block
	lastRead *block
	records  wire.Reader // its records after rec
	cold     []extent    // its cold extents after rec's
	coldLeft uint32      // bytes of rec's cold extent that come after rec
	// sharing is set if the blocks' parts may go into a new snapshot.
	sharing bool
	loaded  bool // lastRead is the current block
	peeked  bool // rec is the current record
	rec     record
	err     error
}

// peek makes the current record available as rec, if there is one.
func (s *scanner) peek() bool {
	if s.peeked {
		return true
	}
	if len(s.blocks) == 0 {
		return false
	}
	b, far, seal := &s.blocks[0], &s.rec.far, &s.rec.seal
	if !s.loaded && !s.load(b) {
		return false
	}
	far.from += far.size
	if s.rec.read(&s.records); far.size > 0 {
		if s.coldLeft == 0 && len(s.cold) > 0 {
			far.part, far.from, s.coldLeft, s.cold = s.cold[0].part, s.cold[0].from, s.cold[0].size, s.cold[1:]
		}
		seal.from, seal.size = seal.from+seal.size, sealBytes
	}
	if s.records.Err() != nil || far.size > s.coldLeft || seal.from+seal.size > seal.rawBytes {
		return s.fail(s.damage(&b.hot, "is malformed"))
	}
	s.coldLeft -= far.size
	s.peeked = true
	return true
}

func (s *scanner) load(b *block) bool {
	if s.sharing {
		if err := s.vouch(b); err != nil {
			return s.fail(err)
		}
	}
	if s.cache == nil {
		s.readAhead(s.blocks)
	}
	text, err := s.raw(&b.hot, &s.hotRoom)
	if err != nil {
		return s.fail(err)
	}
	s.records, s.loaded, s.lastRead, s.cold, s.coldLeft = *wire.NewReader(text), true, b, b.cold, 0
	s.rec.far, s.rec.seal = extent{}, extent{part: b.seals}
	return true
}

func (s *scanner) fail(err error) bool {
	s.err = err
	s.skipBlocks(len(s.blocks))
	return false
}

// decode decodes the record that peek found.
func (s *scanner) decode(d *document) bool {
	return d.decode(&s.rec, s.paths) == nil || s.fail(s.damage(&s.lastRead.hot, "is malformed"))
}

// pass moves beyond the record that peek found.
func (s *scanner) pass() {
	s.peeked = false
	if s.passed++; s.passed == s.blocks[0].docs {
		s.skipBlocks(1)
	}
}

// skipBlocks moves to the start of the nth block from the current one.
func (s *scanner) skipBlocks(n int) {
	s.blocks, s.passed, s.loaded, s.peeked = s.blocks[n:], 0, false, false
}

// untouched is the current block, if none of its records has been passed.
func (s *scanner) untouched() *block {
	if len(s.blocks) == 0 || s.passed > 0 {
		return nil
	}
	return &s.blocks[0]
}

// seek moves forward to the first record at or after key, and peeks at it.
func (s *scanner) seek(key string) bool {
	if len(s.blocks) > 0 && s.blocks[0].last < key {
		s.skipBlocks(findBlock(s.blocks, key))
	}
	for s.peek() && s.rec.key < key {
		s.pass()
	}
	return s.peeked
}
