package live

import "unsafe"

// An author's notes say what it last wrote in the fields of its busiest documents. They are a cache that both ends keep
// alike. A note is only a guess, so one that is cut short, or taken for another field's, costs only a few bytes.

const (
	maxNotedDots = 4
	// An author's notes start at one set, and double whenever it has made one for every other set.
	maxNoteSets  = 512
	noteSetBytes = int(unsafe.Sizeof(noteSet{}))
)

// note has a field's last causal context, or else a counter's last count.
type note struct {
	tag              uint32 // zero if it is unused
	seqs             [maxNotedDots]uint32
	writers          [maxNotedDots]uint16
	named            uint8 // how many of those there are
	namesIncarnation bool
}

// noteSet fills a line of the processor's cache. The first was used last.
type noteSet [2]note

// noteTag stands for a field of a document. It is never zero.
func noteTag(d doc, f *field) uint32 {
	const fieldBits = 10
	place := uint64(d.shelf.owner<<shelfBits+d.number)<<fieldBits + uint64(f.number)
	return uint32((place+1)*goldenRatio>>32) | 1
}

// noteSet needs the author to have some.
func (a *author) noteSet(tag uint32) *noteSet { return &a.notes[uint64(tag)*uint64(len(a.notes))>>32] }

// findNote returns nil if there is none.
func (a *author) findNote(tag uint32) *note {
	if len(a.notes) == 0 {
		return nil
	}
	set := a.noteSet(tag)
	if set[1].tag == tag {
		set[0], set[1] = set[1], set[0]
	}
	if set[0].tag == tag {
		return &set[0]
	}
	return nil
}

// addNote returns an empty one, in place of the older of its set.
func (m *memory) addNote(a *author, tag uint32) *note {
	if a.noted++; a.noted > len(a.notes)/2 && len(a.notes) < maxNoteSets {
		old := a.notes
		a.notes, a.noted = make([]noteSet, max(1, 2*len(old))), 0
		m.bytes += (len(a.notes) - len(old)) * noteSetBytes
		for _, set := range old {
			a.put(set[1])
			a.put(set[0])
		}
	}
	return a.put(note{tag: tag})
}

func (a *author) put(n note) *note {
	if n.tag == 0 {
		return nil
	}
	set := a.noteSet(n.tag)
	set[0], set[1] = n, set[0]
	return &set[0]
}
