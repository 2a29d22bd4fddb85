package column

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tidewater-freight/tideline/internal/base/wire"
)

const (
	// MaxPhrases is what a code of two bytes can name.
	MaxPhrases     = 1 << 15
	maxPhraseBytes = 64
	// The first so many phrases have a code of one byte.
	shortCodes = 0x80
)

// Phrases compresses text by naming its phrases in a list that both ends have.
//
// Long values are stored a few documents at a time, and a range's difference has
// a few dozen new ones. That is too little for a general compressor to learn
// from, but a list learnt once serves even a single document.
type Phrases struct {
	text     []byte   // the phrases end to end, with a word to spare; small enough to stay in the cache
	starts   []uint32 // and then the end of the last
	matcher  func() matcher
	compared atomic.Pointer[comparison]
}

// word is what two instructions copy. Nearly all phrases are shorter.
type word [32]byte

// ValidPhrases reports whether [NewPhrases] can use a list: it is empty, or within
// the limits and has every single byte.
func ValidPhrases(list []string) bool {
	var has [256]bool
	for _, phrase := range list {
		if len(phrase) > maxPhraseBytes {
			return false
		}
		if len(phrase) == 1 {
			has[phrase[0]] = true
		}
	}
	return len(list) == 0 || len(list) <= MaxPhrases && !slices.Contains(has[:], false)
}

// NewPhrases prepares a valid list for use. It returns nil for an empty one.
func NewPhrases(list []string) *Phrases {
	if len(list) == 0 {
		return nil
	}
	p := &Phrases{starts: []uint32{0}, matcher: sync.OnceValue(func() matcher { return newMatcher(newTrie(list, len(list))) })}
	for _, phrase := range list {
		p.text = append(p.text, phrase...)
		p.starts = append(p.starts, uint32(len(p.text)))
	}
	p.text = append(p.text, new(word)[:]...)
	return p
}

// A run is some phrases, as their bounds in [Phrases.text]. To look up many before copying any lets their cache misses overlap.
type run [128]struct{ start, end uint32 }

// put copies the first n phrases of a run to room[at:], and returns where they end. It reports false if one would start in the room's slack.
func (p *Phrases) put(room []byte, at int, r *run, n int) (_ int, ok bool) {
	for _, phrase := range r[:n] {
		if at >= len(room)-slackBytes {
			return 0, false
		}
		size, to, from := int(phrase.end-phrase.start), (*word)(room[at:]), (*word)(p.text[phrase.start:])
		*(*[16]byte)(to[:]), *(*[16]byte)(to[16:]) = [16]byte(from[:]), [16]byte(from[16:])
		if size > len(word{}) {
			copy(room[at:], p.text[phrase.start:phrase.end])
		}
		at += size
	}
	return at, true
}

// appendText writes the form [Text]: each position as a width and bits.
func (p *Phrases) appendText(dst []byte, text string) []byte {
	m := p.matcher()
	widths := make([]byte, 0, len(text)/4)
	bits := BitWriter{out: make([]byte, 0, len(text)/4)}
	for text != "" {
		phrase, size := m.match(text)
		widths = append(widths, bits.Unsigned(uint64(phrase)))
		text = text[size:]
	}
	dst = wire.AppendString(append(dst, byte(Text)), bits.Finish())
	return Compress(wire.AppendUvarint(dst, uint64(len(widths))), widths, Entropy, nil)
}

// expandText fills all of room but its slack.
func (p *Phrases) expandText(room []byte, body string) ([]byte, error) {
	in := wire.NewReader(body)
	bits := BitReader{in: BytesOf(in.Text())}
	count := readSize(in)
	if count > len(room) {
		return nil, wire.ErrMalformed
	}
	widths, err := Decompress(nil, BytesOf(in.Rest()), count, nil)
	if err != nil {
		return nil, err
	}
	var r run
	var size int
	var ok bool
	for some := range slices.Chunk(BytesOf(widths), len(r)) {
		for i, width := range some {
			n := uint(width-1) & 15 // or 15 for the first phrase, which has no bits
			isFirst := (n + 1) >> 4
			n &= isFirst - 1
			phrase := (1<<n | bits.Bits(int(n))) - uint64(isFirst)
			if phrase >= uint64(len(p.starts)-1) {
				return nil, wire.ErrMalformed
			}
			r[i].start, r[i].end = p.starts[phrase], p.starts[phrase+1]
		}
		if size, ok = p.put(room, size, &r, len(some)); !ok {
			return nil, wire.ErrMalformed
		}
	}
	if !bits.Done() {
		return nil, wire.ErrMalformed
	}
	return room[:size], nil
}

// appendSliceable writes the form [Sliceable].
func (p *Phrases) appendSliceable(dst []byte, text string) []byte {
	return p.AppendCodes(append(dst, byte(Sliceable)), text)
}

// AppendCodes adds text to something that is stored in the form [Sliceable].
func (p *Phrases) AppendCodes(dst []byte, text string) []byte {
	if text == "" {
		return dst
	}
	return p.matcher().appendCodes(dst, text)
}

func (m matcher) appendCodes(dst []byte, text string) []byte {
	for text != "" {
		phrase, size := m.match(text)
		if phrase < shortCodes {
			dst = append(dst, byte(phrase))
		} else {
			dst = append(dst, shortCodes|byte(phrase>>8), byte(phrase))
		}
		text = text[size:]
	}
	return dst
}

// readCode returns the phrase that is named at codes[at], and where the next code is.
func (p *Phrases) readCode(codes []byte, at int) (phrase, next int, ok bool) {
	first := int(codes[at])
	long := first >> 7 // a branch on this would be guessed wrong a third of the time
	second := int(codes[min(at+1, len(codes)-1)])
	phrase, next = first&^shortCodes<<(8*long&8)|second&-long, at+1+long
	return phrase, next, phrase < len(p.starts)-1 && next <= len(codes)
}

// expandSliceable fills all of room but its slack.
func (p *Phrases) expandSliceable(room, codes []byte) ([]byte, error) {
	var r run
	var size int
	var ok bool
	for at := 0; at < len(codes); {
		n := 0
		for ; n < len(r) && at < len(codes); n++ {
			var phrase int
			if phrase, at, ok = p.readCode(codes, at); !ok {
				return nil, wire.ErrMalformed
			}
			r[n].start, r[n].end = p.starts[phrase], p.starts[phrase+1]
		}
		if size, ok = p.put(room, size, &r, n); !ok {
			return nil, wire.ErrMalformed
		}
	}
	return room[:size], nil
}

// AppendSlice is [Phrases.AppendCodes] for the bytes [from, end) of a text that was stored with these phrases or others.
// It copies their codes where it can, so that a document can be cut out of a part, or put
// into one, without compressing its neighbours again. It reports false if the
// text is not in the form [Sliceable], or is too short.
func (p *Phrases) AppendSlice(dst, stored []byte, with *Phrases, from, end int) (_ []byte, ok bool) {
	if p == nil || with == nil || MethodOf(stored) != Sliceable {
		return dst, false
	}
	var lacked []bool
	if with != p {
		lacked = with.lackedBy(p)
	}
	start := len(dst)
	copied := 1        // the codes from here on are whole phrases of the slice, and not in dst yet
	var pending []byte // text that comes before those
	for at, offset := 1, 0; ; {
		if offset >= end {
			return append(p.AppendCodes(dst, StringOf(pending)), stored[copied:at]...), true
		}
		if at == len(stored) {
			return dst[:start], false
		}
		phrase, next, ok := with.readCode(stored, at)
		if !ok {
			return dst[:start], false
		}
		size := int(with.starts[phrase+1] - with.starts[phrase])
		if offset+size <= from {
			copied = next
		} else if offset < from || offset+size > end || lacked != nil && lacked[phrase] {
			if copied < at {
				dst, pending = append(p.AppendCodes(dst, StringOf(pending)), stored[copied:at]...), pending[:0]
			}
			pending = append(pending, with.at(phrase)[max(from-offset, 0):min(end-offset, size)]...)
			copied = next
		}
		at, offset = next, offset+size
	}
}
