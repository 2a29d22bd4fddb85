package snapshot

import (
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// phraseTable has the phrases end to end, in little enough memory to stay in the cache.
type phraseTable struct {
	text   []byte   // with a word to spare
	starts []uint32 // and then the end of the last
}

// word is what one instruction copies. Most phrases are shorter.
type word [16]byte

func newPhraseTable(phrases []string) *phraseTable {
	t := &phraseTable{starts: []uint32{0}}
	for _, phrase := range phrases {
		t.text = append(t.text, phrase...)
		t.starts = append(t.starts, uint32(len(t.text)))
	}
	t.text = append(t.text, new(word)[:]...)
	return t
}

// expand is [decompress] for what follows the byte phrased.
func (t *phraseTable) expand(room *[]byte, body string, rawBytes int) (string, error) {
	in := wire.NewReader(body)
	bits, count := bitReader{in: bytesOf(in.Text())}, readSize(in)
	if count > rawBytes {
		return "", wire.ErrMalformed
	}
	widths, err := decompress(nil, bytesOf(in.Rest()), count)
	if err != nil {
		return "", err
	}
	*room = slices.Grow((*room)[:0], rawBytes+maxPhraseBytes)
	raw, size := (*room)[:rawBytes+maxPhraseBytes], 0
	for i := range len(widths) {
		phrase := bits.getUnsigned(widths[i])
		if phrase >= uint64(len(t.starts)-1) || size >= rawBytes {
			return "", wire.ErrMalformed
		}
		start, end := int(t.starts[phrase]), int(t.starts[phrase+1])
		if end-start <= len(word{}) {
			short := word(t.text[start:])
			*(*word)(raw[size:]) = short
		} else {
			copy(raw[size:], t.text[start:end])
		}
		size += end - start
	}
	if size != rawBytes || !bits.done() {
		return "", wire.ErrMalformed
	}
	return stringOf(raw[:size]), nil
}
