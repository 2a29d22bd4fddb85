package crdt

import (
	"crypto/sha256"
	"encoding/base64"
	"slices"
	"strings"
)

// Notes and farewells outlast their document, and its fields' names must not. They are only there for a retry that comes late,
// and that spells the names itself. So from format 11 on, a fold that leaves a key no field puts a *hash* in the place of each name.
// A reader puts back those that some other note or farewell spells, before it goes by any of them.

// hashMark begins a hash. No name is escaped in this way.
const hashMark = "\x01\x04"

func (p Path) hasHashes() bool { return strings.Contains(string(p), "\x00"+hashMark) }

// renamed passes each of a path's names, as it is escaped, through a function.
func (p Path) renamed(rename func(name string) string) Path {
	names := strings.Split(string(p), "\x00")
	for i := 1; i < len(names); i++ {
		names[i] = rename(names[i])
	}
	return Path(strings.Join(names, "\x00"))
}

// longestKept is the length of the names that stay. A hash would hide nothing of those, and multiply the size of a deep path.
const longestKept = 2

// hashOf leaves a hash as it is. It need only tell apart the names of one key.
func hashOf(name string) string {
	if len(name) <= longestKept || strings.HasPrefix(name, hashMark) {
		return name
	}
	sum := sha256.Sum256([]byte(name))
	return hashMark + base64.RawURLEncoding.EncodeToString(sum[:8])
}

func (p Path) hashed() Path { return p.renamed(hashOf) }

// paths yields all that a Settle has.
func (d *settling) paths(yield func(*Path) bool) {
	for i := range d.notes {
		if !yield(&d.notes[i].path) {
			return
		}
	}
	for i := range d.handovers {
		if !yield(&d.handovers[i].path) {
			return
		}
	}
	for i := range d.overwrote {
		if !yield(&d.overwrote[i].path) {
			return
		}
	}
}

// renameInRetries does so to the paths of Settles and farewells, in place.
func renameInRetries(entries []Entry, rename func(name string) string) []Entry {
	for i := range entries {
		switch e := &entries[i]; {
		case isFarewell(e):
			e.Path = e.Path.renamed(rename)
		case e.Kind == Settle:
			d := wholeSettlingOf(e)
			for p := range d.paths {
				*p = p.renamed(rename)
			}
			e.Value = d.encode()
		}
	}
	return inSlotOrder(entries)
}

// hashNames is the last step of a fold. An original that is yet to come would be found by its path, so that holds it up.
func (f *folder) hashNames() {
	needsNames := func(e Entry) bool {
		if e.Kind == Settle {
			return !f.at.Covers(settlingOf(&e).upto)
		}
		return e.Kind == Create || e.Path != "" && !isFarewell(&e) || !allKnown(e.CausalContext, f.at)
	}
	if f.at.keepsBy(namesAreHashed) && !slices.ContainsFunc(f.out, needsNames) {
		f.out = renameInRetries(f.out, hashOf)
	}
}

// pathsInRetries yields those of the Settles and farewells.
func (s *State) pathsInRetries(yield func(Path) bool) {
	for _, by := range s.copies.settles {
		for p := range by.paths {
			if !yield(*p) {
				return
			}
		}
	}
	for i := 0; i < len(s.entries) && s.entries[i].Incarnation.Writer == 0; i++ {
		if e := &s.entries[i]; isFarewell(e) && !yield(e.Path) {
			return
		}
	}
}

// withNamesPutBack returns the entries to be weighed in the place of the state's, or nil if no name can be put back.
func (s *State) withNamesPutBack() []Entry {
	if len(s.copies.settles) == 0 {
		return nil
	}
	for p := range s.pathsInRetries {
		s.copies.hasHashes = s.copies.hasHashes || p.hasHashes()
	}
	if !s.copies.hasHashes {
		return nil
	}
	names, spelt := map[string]bool{}, map[string]string{}
	for p := range s.pathsInRetries {
		for _, name := range strings.Split(string(p), "\x00")[1:] {
			names[name] = true
		}
	}
	for name := range names {
		if hash := hashOf(name); hash != name && names[hash] {
			spelt[hash] = name
		}
	}
	if len(spelt) == 0 {
		return nil
	}
	return renameInRetries(slices.Clone(s.entries), func(name string) string {
		if was, found := spelt[name]; found {
			return was
		}
		return name
	})
}

// comparable is a path as it can be compared with those of any note.
func (all *copies) comparable(p Path) Path {
	if all.hasHashes {
		return p.hashed()
	}
	return p
}

func (p provenance) hasHashes() bool {
	return slices.ContainsFunc(p.counts, func(c copiedCount) bool { return c.path.hasHashes() })
}

func (p provenance) hashed() provenance {
	p.counts = slices.Clone(p.counts)
	for i := range p.counts {
		p.counts[i].path = p.counts[i].path.hashed()
	}
	slices.SortFunc(p.counts, compareCounts)
	return p
}
