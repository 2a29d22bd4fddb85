package busy

import (
	"cmp"
	"slices"
	"sort"
)

// The editor would take days to make an hour's writes from 600 lagging views. This is a model of the part that names
// a value's rivals, which is what makes a shared field dear. A test holds it to the editor, write for write.

const maxRivalsNamed = 4

// A field has its versions, oldest first, until every writer has heard of their writers' next.
type field struct {
	versions []version
	pruned   int // how many there were after that was last seen to
}

type version struct {
	n, next   serial // next is the same writer's, or zero
	names     [maxRivalsNamed]serial
	removedBy [3]serial // the first that did
	writer    uint16
	named     uint8
}

// A namer works out what one write after another names.
type namer struct {
	*lags
	n         serial
	inherited []serial // what the writer's last value named
	// names is what the new value does, and removes what its Removal does. Outdated is those of inherited whose writers have written since.
	names, removes, outdated []serial
	// named has, by writer, one more than the last of its writes that the later values name.
	named []serial
}

// write adds write n to a field, and leaves its names in the namer.
func (m *namer) write(f *field, n serial) {
	if f.versions == nil {
		f.versions = append(make([]version, 0, 2), version{writer: uint16(m.writers)})
	}
	me := m.writerOf(n)
	m.n, m.inherited, m.names, m.removes, m.outdated = n, nil, m.names[:0], m.removes[:0], m.outdated[:0]
	for i := len(f.versions) - 1; i >= 0; i-- {
		if own := &f.versions[i]; serial(own.writer) == me {
			own.next, m.inherited = n, own.names[:own.named]
			break
		}
	}
	m.nameRivals(f.versions)
	slices.SortFunc(m.outdated, func(x, y serial) int { return cmp.Compare(m.writerOf(x), m.writerOf(y)) })
	for _, name := range m.outdated {
		if len(m.names) < maxRivalsNamed && m.placeAmong(m.names, m.writerOf(name)) < 0 {
			m.names = append(m.names, name)
		}
	}
	made := version{n: n, writer: uint16(me), named: uint8(len(m.names))}
	copy(made.names[:], m.names)
	if f.versions = append(f.versions, made); len(f.versions) > f.pruned+f.pruned/4+8 {
		f.versions = slices.DeleteFunc(f.versions, func(v version) bool { return v.next != 0 && v.next+m.most <= n })
		f.pruned = len(f.versions)
	}
}

func (m *namer) placeAmong(names []serial, writer serial) int {
	return slices.IndexFunc(names, func(name serial) bool { return m.writerOf(name) == writer })
}

// nameRivals goes through each other writer's latest version that has been heard of. Whatever names a value is
// later than it, so one pass from the newest finds what is live.
func (m *namer) nameRivals(versions []version) {
	if m.named == nil {
		m.named = make([]serial, m.writers+1)
	}
	clear(m.named)
	var inheritedOf [maxRivalsNamed]serial
	for k, name := range m.inherited {
		inheritedOf[k] = m.writerOf(name)
	}
	me, unmet := m.writerOf(m.n), len(m.inherited)
	phases := m.phases[me]
	tooNew := sort.Search(len(versions), func(i int) bool { return versions[i].n != 0 && versions[i].n+m.least > m.n })
	for i := tooNew - 1; i >= 0 && (unmet > 0 || len(m.names) < maxRivalsNamed); i-- {
		v := &versions[i]
		isHeard := func(n serial) bool { return n != 0 && m.arrival(n, phases[v.writer]) <= m.n }
		if serial(v.writer) == me || v.n != 0 && !isHeard(v.n) || isHeard(v.next) {
			continue
		}
		k := slices.Index(inheritedOf[:len(m.inherited)], serial(v.writer))
		if k >= 0 {
			unmet--
		}
		m.meet(v, k)
		for _, name := range v.names[:v.named] {
			writer := m.writerOf(name)
			m.named[writer] = max(m.named[writer], name+1)
		}
	}
}

// meet decides about one version. Its writer has place k among the inherited names, or else k is negative.
func (m *namer) meet(v *version, k int) {
	isInherited, hasRoom := k >= 0 && m.inherited[k] >= v.n, len(m.names) < maxRivalsNamed
	if k >= 0 && !isInherited {
		m.outdated = append(m.outdated, m.inherited[k])
	}
	isHeard := func(n serial) bool { return n != 0 && m.hasHeard(m.n, n) }
	switch {
	case isInherited && hasRoom:
		m.names = append(m.names, m.inherited[k])
	case !isInherited && !hasRoom, m.named[v.writer] > v.n, slices.ContainsFunc(v.removedBy[:], isHeard):
	case hasRoom && v.n == 0:
		m.names = append(m.names, 0)
	case hasRoom:
		m.names = append(m.names, m.lastHeard(m.n, serial(v.writer)))
	default: // or it would come back, now that nothing names it
		m.removes = append(m.removes, v.n)
		if free := slices.Index(v.removedBy[:], 0); free >= 0 {
			v.removedBy[free] = m.n
		}
	}
}
