package spill

import (
	"slices"
	"strings"
	"unsafe"

	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// group is one subject's items, while a [Grouped] has them open.
type group struct {
	name  string // its family and its subject
	items []item // in order
	bytes int    // of those, encoded
	// apart is the lists that have outgrown it. Their items are the map's own.
	apart   lists
	changed bool
}

type item struct {
	list        byte
	rest, value string
}

const itemBytes = int(unsafe.Sizeof(item{}))

func (it *item) bytes() int { return 3 + len(it.rest) + len(it.value) }

// lists has a bit for each letter.
type lists uint64

func (l lists) has(list byte) bool { return l>>(list%64)&1 != 0 }

func (g *group) append(b []byte) []byte {
	b = wire.AppendUvarint(b, uint64(g.apart))
	for i := range g.items {
		it := &g.items[i]
		b = wire.AppendString(wire.AppendString(append(b, it.list), it.rest), it.value)
	}
	return b
}

func (g *group) read(encoded string) {
	r := wire.NewReader(encoded)
	for g.apart = lists(r.Uvarint()); r.Len() > 0; {
		it := item{r.Byte(), r.Text(), r.Text()}
		g.items, g.bytes = append(g.items, it), g.bytes+it.bytes()
	}
}

// search returns where an item is, or would be.
func (g *group) search(list byte, rest string) (i int, found bool) {
	lo, hi := 0, len(g.items)
	for lo < hi {
		mid := int(uint(lo+hi) / 2)
		if it := &g.items[mid]; it.list < list || it.list == list && it.rest < rest {
			lo = mid + 1
		} else {
			hi = mid
		}
	}
	return lo, lo < len(g.items) && g.items[lo].list == list && g.items[lo].rest == rest
}

// at returns an item without a prefix, if it has that.
func (g *group) at(i int, list byte, prefix string) (rest, value string, found bool) {
	if i < 0 || i == len(g.items) || g.items[i].list != list || !strings.HasPrefix(g.items[i].rest, prefix) {
		return "", "", false
	}
	return g.items[i].rest[len(prefix):], g.items[i].value, true
}

func (g *group) remove(lo, hi int) {
	for i := lo; i < hi; i++ {
		g.bytes -= g.items[i].bytes()
	}
	g.items, g.changed = slices.Delete(g.items, lo, hi), true
}

// setApartLargest gives away the items of its largest list.
func (g *group) setApartLargest(give func(item)) {
	var bytes [256]int
	var largest byte
	for i := range g.items {
		it := &g.items[i]
		if bytes[it.list] += it.bytes(); bytes[it.list] > bytes[largest] {
			largest = it.list
		}
	}
	lo, _ := g.search(largest, "")
	hi, _ := g.search(largest+1, "")
	for _, it := range g.items[lo:hi] {
		give(it)
	}
	g.remove(lo, hi)
	g.apart |= 1 << (largest % 64)
}
