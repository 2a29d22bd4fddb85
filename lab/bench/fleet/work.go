package fleet

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/klauspost/compress/zstd"

	"github.com/tidewater-freight/tideline/api"
)

// A document has about 300 bytes. Its site sets the status and its office the order, and both add to the moves.
type document struct {
	Status int    `json:"status"`
	Order  int    `json:"order"`
	Moves  int    `json:"moves"`
	Seal   string `json:"seal"`
	Note   string `json:"note"`
}

func prefixOf(site int) string   { return fmt.Sprintf("site/%05d/", site) }
func keyOf(site, doc int) string { return fmt.Sprintf("%s%06d", prefixOf(site), doc) }

var words = []string{"crane", "berth", "pallet", "reefer", "customs", "manifest", "tide", "pilot", "ballast", "hatch", "draught", "cargo"}

func (s *Scenario) firstDocument(site, doc int) document {
	random := rand.New(rand.NewPCG(s.Seed, uint64(site)<<32|uint64(doc)))
	d := document{Seal: fmt.Sprintf("%016x%08x", random.Uint64(), random.Uint32())}
	note := make([]byte, 0, 240)
	for len(note) < 220 {
		note = append(append(note, words[random.IntN(len(words))]...), ' ')
	}
	d.Note = string(note)
	return d
}

// A stream is the edits that one node makes of one site's documents. They follow from the seed, so an audit needs only their number.
type stream struct {
	Site     int
	IsOffice bool
	Made     int
}

func (st *stream) id() int {
	if st.IsOffice {
		return 2*st.Site + 1
	}
	return 2 * st.Site
}

// officeShare is how much of a site's rate is its office's.
const officeShare = 0.1

func (s *Scenario) rateOf(st *stream) float64 {
	if st.IsOffice {
		return s.Rate * officeShare
	}
	return s.Rate * (1 - officeShare)
}

// effect is that of some edits on one document. Set is zero if none of them has set its field.
type effect struct {
	set, added int
	last       int // the number of the last
}

// effects is the net effect of a stream's edits from one up to another. A document's chance falls as its rank rises, and three edits in ten increment.
func (s *Scenario) effects(st *stream, from, to int) map[int]effect {
	all, source := map[int]effect{}, new(rand.PCG)
	random, id := rand.New(source), uint64(st.id())
	for n := from; n < to; n++ {
		source.Seed(^s.Seed+id<<40, uint64(n)*0x9e3779b97f4a7c15)
		rank := min(int(math.Pow(float64(s.Docs+1), random.Float64()))-1, s.Docs-1)
		doc := (rank*7919 + st.Site) % s.Docs
		e := all[doc]
		if random.IntN(10) < 3 {
			e.added += 1 + random.IntN(9)
		} else {
			e.set = 1 + random.IntN(999_999)
		}
		e.last = n
		all[doc] = e
	}
	return all
}

// editsOf gives them in the order of their last edits. In the order of their keys, their changes' numbers and times would cost nothing to send.
func (s *Scenario) editsOf(st *stream, from, to int) (edits []api.Edit) {
	all, field := s.effects(st, from, to), "status"
	if st.IsOffice {
		field = "order"
	}
	for _, doc := range slices.SortedFunc(maps.Keys(all), func(a, b int) int { return all[a].last - all[b].last }) {
		if e := all[doc]; e.set != 0 {
			edits = append(edits, api.Edit{Op: api.Patch, Key: keyOf(st.Site, doc), Doc: fmt.Appendf(nil, `{%q:%d}`, field, e.set)})
		}
		if e := all[doc]; e.added != 0 {
			edits = append(edits, api.Edit{Op: api.Increment, Key: keyOf(st.Site, doc), Doc: fmt.Appendf(nil, `{"moves":%d}`, e.added)})
		}
	}
	return edits
}

// netChangeBytes is the size of those edits' net effect, with its keys, compressed.
func (s *Scenario) netChangeBytes(st *stream, from, to int) int {
	var text []byte
	for _, e := range slices.SortedStableFunc(slices.Values(s.editsOf(st, from, to)), func(a, b api.Edit) int { return strings.Compare(a.Key, b.Key) }) {
		text = append(append(text, e.Key...), e.Doc...)
	}
	return len(zstd.EncodeTo(nil, text))
}

// expected returns a site's documents, given how many edits it and its office have made.
func (s *Scenario) expected(site, own, office int) []document {
	docs := make([]document, s.Docs)
	owns, offices := s.effects(&stream{Site: site}, 0, own), s.effects(&stream{Site: site, IsOffice: true}, 0, office)
	for doc := range docs {
		d := s.firstDocument(site, doc)
		d.Status, d.Order, d.Moves = owns[doc].set, offices[doc].set, owns[doc].added+offices[doc].added
		docs[doc] = d
	}
	return docs
}
