package spill

import (
	"slices"
	"strings"
	"sync"
	"unsafe"
)

// A search of a [Map] mostly waits for memory, and a change to a copy copies a whole leaf. So work that
// looks in a dozen places for one subject is slow. A [Grouped] keeps what it knows of a subject as one
// of the map's values, and has that open for as long as the work lasts. See journal 255.

// Family is a sort of subject. Each key in its lists is the list's name, which is one letter, then a subject, and then the rest.
type Family struct {
	Lists string
	// SubjectBytes measures the subject with which some bytes begin.
	SubjectBytes func([]byte) int
	// BesideBytes, if not zero, says that a subject ends with one of the first family's, of that size. Its group is stored beside that one's.
	BesideBytes int
}

// Layout says which lists are grouped. Only it may have keys that begin with a byte below maxFamilies+1.
type Layout struct {
	families []Family
	of       [256]uint8 // one more than the position of a list's family, or zero
}

const maxFamilies, firstFamily = 4, "\x01"

// NewLayout takes up to four families.
func NewLayout(families ...Family) *Layout {
	l := &Layout{families: families}
	for i, f := range families {
		for _, list := range []byte(f.Lists) {
			l.of[list] = uint8(i + 1)
		}
	}
	return l
}

// Grouped has the methods of a [Map]. But in a list that is grouped, a prefix must have the whole of a subject,
// and the strings that it gives last only until the next [Grouped.Pause], [Grouped.Rest], copy or close.
type Grouped struct {
	stored *Map
	layout *Layout
	*desk  // nil while no group is open
	key    []byte
}

// desk is the groups that are open, and memory for the next.
type desk struct {
	byName map[string]*group
	groups []*group // the first so many are open
	open   int
	last   [maxFamilies + 1]*group
	bytes  int
	// text has the strings that have been given out. It is used again and again, since fresh memory is in no cache.
	text    []byte
	encoded []byte
}

var desks = sync.Pool{New: func() any { return &desk{byName: map[string]*group{}} }}

const (
	// maxOpenBytes has the groups stored while a processor's own cache still has the way to their leaves.
	maxOpenBytes = 48 << 10
	textBytes    = 256 << 10
)

// NewGrouped returns an empty one, which the caller should close.
func (p *Pool) NewGrouped(layout *Layout) *Grouped {
	return &Grouped{stored: p.NewMap(), layout: layout}
}

// Copy is [Map.Copy].
func (m *Grouped) Copy() *Grouped {
	return &Grouped{stored: m.Stored().Copy(), layout: m.layout}
}

// Stored closes the groups, and returns the map that has them.
func (m *Grouped) Stored() *Map {
	m.store()
	m.leaveDesk()
	return m.stored
}

// Hurry is [Map.Hurry].
func (m *Grouped) Hurry() { m.stored.Hurry() }

// Err is [Map.Err].
func (m *Grouped) Err() error { return m.stored.err }

// Close is [Map.Close].
func (m *Grouped) Close() {
	m.leaveDesk()
	m.stored.Close()
}

// Rest is for the end of some work. In a hurry it stores the open groups, while their leaves are sure to be in memory.
// Otherwise that can wait: a copy may soon be closed, or be the only one left, which need copy no leaf.
func (m *Grouped) Rest() {
	if m.stored.hurried {
		m.Stored()
	}
}

// Pause is for between two steps of some work. It closes the groups if many are open.
func (m *Grouped) Pause() {
	if m.desk != nil && m.bytes > m.stored.pool.openBytes() {
		m.store()
		m.text = m.text[:0]
	}
}

// store closes the open groups.
func (m *Grouped) store() {
	if m.desk == nil {
		return
	}
	for _, g := range m.groups[:m.open] {
		switch {
		case !g.changed || m.Err() != nil:
		case len(g.items) == 0 && g.apart == 0:
			m.stored.Delete(m.placeOf(g.name))
		default:
			m.encoded = g.append(m.encoded[:0])
			m.stored.SetIn(m.placeOf(g.name), "", stringOf(m.encoded))
		}
	}
	m.dropGroups()
}

func (d *desk) dropGroups() {
	for _, g := range d.groups[:d.open] {
		delete(d.byName, g.name)
		clear(g.items)
		*g = group{items: g.items[:0]}
	}
	d.open, d.bytes, d.last = 0, 0, [maxFamilies + 1]*group{}
}

func (m *Grouped) leaveDesk() {
	if d := m.desk; d != nil {
		d.dropGroups()
		d.text, m.desk = d.text[:0], nil
		desks.Put(d)
	}
}

func stringOf(b []byte) string { return unsafe.String(unsafe.SliceData(b), len(b)) }

// keep returns a copy that lasts.
func (d *desk) keep(s string) string {
	if d.bytes += len(s); len(s) > cap(d.text)-len(d.text) {
		if len(s) > textBytes/4 {
			return strings.Clone(s)
		}
		d.text = make([]byte, 0, textBytes)
	}
	d.text = append(d.text, s...)
	return stringOf(d.text[len(d.text)-len(s):])
}

// placeOf is a group's key in the map. It is good until the map is next used.
func (m *Grouped) placeOf(name string) string {
	beside := len(name) - m.layout.families[name[0]-1].BesideBytes
	if beside == len(name) {
		return name
	}
	return stringOf(m.stored.spell(firstFamily, name[beside:], name[:beside]))
}

// find returns the group that has a key, and the rest of the key, which is good until the next call. It returns nil if the map has it.
func (m *Grouped) find(parts ...string) (_ *group, list byte, rest string) {
	list = parts[0][0]
	family := m.layout.of[list]
	if family == 0 {
		return nil, 0, ""
	}
	if m.desk != nil && m.bytes > 2*m.stored.pool.openBytes() { // one step has opened a great many
		m.store()
	}
	if m.Err() != nil {
		return nil, 0, ""
	}
	if m.desk == nil {
		m.desk = desks.Get().(*desk)
	}
	key := m.key[:0]
	for _, part := range parts {
		key = append(key, part...)
	}
	if key[0] = family; cap(key) > cap(m.key) {
		m.key = key
	}
	end := 1 + m.layout.families[family-1].SubjectBytes(key[1:])
	g := m.last[family]
	if name := stringOf(key[:end]); g == nil || g.name != name {
		if g = m.byName[name]; g == nil {
			g = m.openGroup(m.keep(name))
		}
		m.last[family] = g
	}
	if g.apart.has(list) {
		return nil, 0, ""
	}
	return g, list, stringOf(key[end:])
}

func (m *Grouped) openGroup(name string) *group {
	if m.open == len(m.groups) {
		m.groups = append(m.groups, new(group))
	}
	g := m.groups[m.open]
	m.open++
	g.name, m.byName[name] = name, g
	m.stored.look(m.placeOf(name), func(value []byte) { g.read(m.keep(stringOf(value))) })
	m.bytes += int(unsafe.Sizeof(*g)) + len(g.items)*itemBytes
	return g
}

// Get is [Map.Get].
func (m *Grouped) Get(parts ...string) (value string, found bool) {
	g, list, rest := m.find(parts...)
	if g == nil {
		return m.stored.Get(parts...)
	}
	if i, found := g.search(list, rest); found {
		return g.items[i].value, true
	}
	return "", false
}

// After is [Map.After].
func (m *Grouped) After(prefix, bound string) (rest, value string, found bool) {
	g, list, from := m.find(prefix, bound)
	if g == nil {
		return m.stored.After(prefix, bound)
	}
	i, found := g.search(list, from)
	if found {
		i++
	}
	return g.at(i, list, from[:len(from)-len(bound)])
}

// Before is [Map.Before].
func (m *Grouped) Before(prefix, bound string) (rest, value string, found bool) {
	g, list, from := m.find(prefix, bound)
	if g == nil {
		return m.stored.Before(prefix, bound)
	}
	i, _ := g.search(list, from)
	return g.at(i-1, list, from[:len(from)-len(bound)])
}

// SubjectBefore steps back through the first family's subjects, which must all be of one size. It may find one that has no items.
func (m *Grouped) SubjectBefore(subject string) (earlier string, found bool) {
	m.store()
	if earlier, _, found = m.stored.Before(firstFamily, subject); found {
		earlier = earlier[:len(subject)]
	}
	return earlier, found
}

// Set is [Map.Set].
func (m *Grouped) Set(key, value string) { m.SetIn(key, "", value) }

// SetIn is [Map.SetIn].
func (m *Grouped) SetIn(prefix, rest, value string) {
	g, list, key := m.find(prefix, rest)
	if g == nil {
		m.stored.SetIn(prefix, rest, value)
		return
	}
	switch i, found := g.search(list, key); {
	case !found:
		g.items = slices.Insert(g.items, i, item{list, m.keep(key), m.keep(value)})
		g.bytes, m.bytes = g.bytes+g.items[i].bytes(), m.bytes+itemBytes
	case g.items[i].value != value:
		g.bytes += len(value) - len(g.items[i].value)
		g.items[i].value = m.keep(value)
	default:
		return
	}
	for g.changed = true; g.bytes > m.stored.pool.leafBytes()/2; {
		g.setApartLargest(func(it item) { m.stored.SetIn(string(rune(it.list))+g.name[1:], it.rest, it.value) })
	}
}

// Delete is [Map.Delete].
func (m *Grouped) Delete(parts ...string) {
	g, list, rest := m.find(parts...)
	if g == nil {
		m.stored.Delete(parts...)
	} else if i, found := g.search(list, rest); found {
		g.remove(i, i+1)
	}
}
