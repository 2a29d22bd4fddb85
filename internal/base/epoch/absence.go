package epoch

import (
	"slices"
	"strings"

	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// Absence is a site that may hold writes which no epoch has. A fold keeps longer what those may need: see journal 882.
type Absence struct {
	Name string
	// The swarm has all that it wrote before Since, and it has seen nothing that was made after Until. Both are Unix milliseconds.
	Since, Until int64
	// Writes has the prefixes of the keys that it may write. The empty one stands for all.
	Writes []string
	// IsBack says that the last ballot found it in touch, with nothing left to send.
	IsBack bool
}

// AppendAbsences adds a counted list, in order of name, to b.
func AppendAbsences(b []byte, all []Absence) []byte {
	b = wire.AppendUvarint(b, uint64(len(all)))
	for _, a := range all {
		b = wire.AppendBool(wire.AppendStrings(AppendTime(AppendTime(wire.AppendString(b, a.Name), a.Since), a.Until), a.Writes), a.IsBack)
	}
	return b
}

// ReadAbsences is the inverse of [AppendAbsences].
func ReadAbsences(r *wire.Reader) (all []Absence) {
	for i := range r.Count(5) {
		if all = append(all, Absence{r.Text(), ReadTime(r), ReadTime(r), r.Texts(), r.Bool()}); i > 0 && all[i-1].Name >= all[i].Name {
			r.Fail()
		}
	}
	return all
}

// Absences answers a fold's questions about some. Nil has none.
type Absences struct {
	all      []Absence
	byPrefix map[string][]*Absence
	lengths  []int // of those prefixes, longest first
}

// IndexAbsences takes them in order of name.
func IndexAbsences(all []Absence) *Absences {
	if len(all) == 0 {
		return nil
	}
	x := &Absences{all: all, byPrefix: map[string][]*Absence{}}
	for i := range all {
		for _, prefix := range all[i].Writes {
			x.byPrefix[prefix], x.lengths = append(x.byPrefix[prefix], &all[i]), append(x.lengths, len(prefix))
		}
	}
	slices.Sort(x.lengths)
	slices.Reverse(x.lengths)
	x.lengths = slices.Compact(x.lengths)
	return x
}

// Has reports whether a site is among them.
func (x *Absences) Has(name string) bool {
	if x == nil {
		return false
	}
	_, found := slices.BinarySearchFunc(x.all, name, func(a Absence, name string) int { return strings.Compare(a.Name, name) })
	return found
}

// MayEdit reports whether one of them may have edited a document in time, given when that was made and when it ran out.
// InShare says that one does whose prefixes name the key, where others may write any.
func (x *Absences) MayEdit(key string, created, deadline int64) (may, inShare bool) {
	if x == nil {
		return false, false
	}
	for _, n := range x.lengths {
		if n <= len(key) && slices.ContainsFunc(x.byPrefix[key[:n]], func(a *Absence) bool { return created <= a.Until && a.Since <= deadline }) {
			return true, n > 0
		}
	}
	return false, false
}
