package snapshot

import "github.com/tidewater-freight/tideline/internal/base/wire"

// scanner walks the records of consecutive blocks. It reads a block's records,
// and its cells, only when asked for one. After an error it has no more of them.
//
// Unless its reader has a cache, the strings of a record, and of a document
// decoded from it, last only until the next block is read.
type scanner struct {
	*reader
	manifest *Manifest // the blocks'
	blocks   []block   // those left; the first is the current one
	passed   int32     // records passed in the current block
	// sharing is set if the blocks' parts may go into a new snapshot.
	sharing bool
	err     error

	lastRead *block
	loaded   bool        // lastRead is the current block
	hotText  string      // all of its records
	records  wire.Reader // those after rec
	cold     []extent    // its cold extents after rec's
	coldLeft uint32      // bytes of rec's cold extent that come after rec
	peeked   bool        // rec is the current record
	rec      record

	cellsLoaded bool   // the two below are the current block's
	cellsLeft   string // its cells, from those of some document on
	cellsPassed int32  // how many documents come before that one
}

// peek makes the current record available as rec, if there is one.
func (s *scanner) peek() bool {
	if s.peeked {
		return true
	}
	if len(s.blocks) == 0 {
		return false
	}
	b, long, valueHash := &s.blocks[0], &s.rec.long, &s.rec.valueHash
	if !s.loaded && !s.load(b) {
		return false
	}
	long.from += long.size
	s.rec.read(&s.records)
	if long.size > 0 {
		if s.coldLeft == 0 && len(s.cold) > 0 {
			long.part, long.from = s.cold[0].part, s.cold[0].from
			s.coldLeft, s.cold = s.cold[0].size, s.cold[1:]
		}
		valueHash.from, valueHash.size = valueHash.from+valueHash.size, valueHashBytes
	}
	if s.records.Err() != nil || long.size > s.coldLeft || valueHash.from+valueHash.size > valueHash.rawBytes {
		return s.fail(s.damage(&b.hot.part, "is malformed"))
	}
	s.coldLeft -= long.size
	s.peeked = true
	return true
}

func (s *scanner) load(b *block) bool {
	if s.sharing {
		if err := s.vouch(b); err != nil {
			return s.fail(err)
		}
	}
	text, err := s.recordsOf(s.blocks)
	if err != nil {
		return s.fail(err)
	}
	s.lastRead, s.loaded = b, true
	s.hotText = text
	s.rewind()
	return true
}

// rewind goes back to the start of the current block, which must be loaded.
func (s *scanner) rewind() {
	s.passed, s.peeked = 0, false
	s.records = *wire.NewReader(s.hotText)
	s.cold, s.coldLeft = s.lastRead.cold, 0
	s.rec.long, s.rec.valueHash = extent{}, extent{part: s.lastRead.valueHashes.part}
}

// currentCells returns the cells of the record that peek found. It may fail the scanner.
func (s *scanner) currentCells() string {
	if !s.cellsLoaded {
		text, err := s.cellsOf(s.blocks)
		if err != nil {
			s.fail(err)
			return ""
		}
		s.cellsLoaded = true
		s.cellsLeft, s.cellsPassed = text, 0
	}
	for ; s.cellsPassed < s.passed; s.cellsPassed++ {
		_, s.cellsLeft = splitDoc(s.cellsLeft)
	}
	cells, _ := splitDoc(s.cellsLeft)
	return cells
}

func (s *scanner) fail(err error) bool {
	s.err = err
	s.skipBlocks(len(s.blocks))
	return false
}

// decodeRecord decodes the record that peek found, without its cells.
func (s *scanner) decodeRecord(d *document) bool {
	return d.decode(&s.rec, s.manifest.Paths) == nil || s.fail(s.damage(&s.lastRead.hot.part, "is malformed"))
}

// decode decodes the document that peek found.
func (s *scanner) decode(d *document) bool {
	cells := s.currentCells()
	if s.err != nil || !s.decodeRecord(d) {
		return false
	}
	return d.applyCells(cells, s.manifest) == nil || s.fail(s.damage(&s.lastRead.cells.part, "is malformed"))
}

// pass moves beyond the record that peek found.
func (s *scanner) pass() {
	s.peeked = false
	s.passed++
	if s.passed == s.blocks[0].docs {
		s.skipBlocks(1)
	}
}

// skipBlocks moves to the start of the nth block from the current one.
func (s *scanner) skipBlocks(n int) {
	s.blocks = s.blocks[n:]
	s.passed, s.peeked = 0, false
	s.loaded, s.cellsLoaded = false, false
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
