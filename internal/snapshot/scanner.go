package snapshot

import "tideline/internal/wire"

// scanner walks the records of consecutive blocks. It reads a block only when
// asked for one of its records. After an error it has no more of them.
type scanner struct {
	*reader
	blocks []block     // those left; the first is the current one
	passed int32       // records passed in the current block
	source *block      // the block that was read last
	hot    wire.Reader // its records after rec
	cold   []part      // its cold parts after rec's
	loaded bool        // source is the current block
	peeked bool        // rec is the current record
	rec    record
	err    error
}

// peek makes the current record available as rec, if there is one.
func (s *scanner) peek() bool {
	if s.peeked {
		return true
	}
	if len(s.blocks) == 0 {
		return false
	}
	b, far := &s.blocks[0], &s.rec.far
	if !s.loaded {
		text, err := s.raw(&b.hot)
		if err != nil {
			return s.fail(err)
		}
		s.hot, s.loaded, s.source, s.cold, *far = *wire.NewReader(text), true, b, b.cold, extent{part: &noPart}
	}
	far.offset += far.size
	s.rec.read(&s.hot)
	if far.size > 0 && far.offset == int(far.part.rawBytes) && len(s.cold) > 0 {
		far.part, far.offset, s.cold = &s.cold[0], 0, s.cold[1:]
	}
	if s.hot.Err() != nil || far.offset+far.size > int(far.part.rawBytes) {
		return s.fail(s.damage(&b.hot, "is malformed"))
	}
	s.peeked = true
	return true
}

// noPart is the empty cold part that comes before a block's first.
var noPart part

func (s *scanner) fail(err error) bool {
	s.err = err
	s.skipBlocks(len(s.blocks))
	return false
}

// decode decodes the record that peek found.
func (s *scanner) decode(d *document) bool {
	return d.decode(&s.rec) == nil || s.fail(s.damage(&s.source.hot, "is malformed"))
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
