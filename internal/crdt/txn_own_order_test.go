package crdt

import "testing"

// Four depots create one document. Each write that edits two creations is a transaction, and
// waits for both. The writer's last needs only the creation that it writes to.
func TestAWritersEarlierValueIsNoConflictWhileItsReplacementWaits(t *testing.T) {
	for _, c := range []struct{ earlier, latest string }{{`2`, `4`}, {`2`, `{"x":4}`}, {`{"x":2}`, `4`}, {`{}`, `4`}} {
		t.Run(c.earlier+" then "+c.latest, func(t *testing.T) {
			s := newSwarm(t, 1, 4)
			reader, writer, unheard, heard := s.replicas[0], s.replicas[1], s.replicas[2], s.replicas[3]
			s.must(reader, Patch, `{"a":1}`)
			s.must(heard, Patch, `{"v":"heard"}`)
			s.must(unheard, Patch, `{"v":"unheard"}`)
			s.must(writer, Patch, `{"n":1,"v":1}`)
			s.overhear(heard, writer)
			s.must(writer, Patch, `{"n":2,"v":`+c.earlier+`}`)
			s.overhear(reader, writer)
			s.overhear(unheard, writer)
			s.must(writer, Patch, `{"n":3,"v":3}`)
			last := s.edit("k", Patch, `{"n":4,"v":`+c.latest+`}`, false, 0)
			_, _ = s.run(writer, false, step{"k", func(c *Change, whole *State, by Author) ([]Entry, error) {
				return last.make(c, Resolve(whole.Compact(), whole.outlook), by) // as a node's cache has it
			}})
			s.overhear(heard, reader)
			s.overhear(writer, reader)
			s.wantAt(reader, "k", `{"a":1,"n":4,"v":`+c.latest+`}`)
		})
	}
}

// The write that waits has made the field an object. The next adds to that, and needs no other creation.
func TestAWritersEarlierValueIsNoConflictWhileTheObjectThatReplacesItWaits(t *testing.T) {
	s := newSwarm(t, 1, 3)
	reader, unheard, writer := s.replicas[0], s.replicas[1], s.replicas[2]
	s.must(reader, Patch, `{"a":1}`)
	s.must(unheard, Patch, `{"v":"unheard"}`)
	s.overhear(reader, writer)
	s.must(writer, Patch, `{"v":1}`)
	s.overhear(unheard, writer)
	s.must(writer, Patch, `{"v":{}}`)
	last := s.edit("k", Patch, `{"v":{"x":2}}`, false, 0)
	_, _ = s.run(writer, false, step{"k", func(c *Change, whole *State, by Author) ([]Entry, error) {
		return last.make(c, Resolve(whole.Compact(), whole.outlook), by)
	}})
	s.overhear(writer, reader)
	s.wantAt(reader, "k", `{"a":1,"v":{"x":2}}`)
}

// The writer's set raced a removal, and what shows is its later increment. A fold forgets who made that.
func TestAFoldKeepsTheConflictsBesideAWritersIncrementWhileItsSetWaits(t *testing.T) {
	s := newSwarm(t, 1, 3)
	reader, writer, unheard := s.replicas[0], s.replicas[1], s.replicas[2]
	s.must(reader, Increment, `{"v":1}`)
	s.must(unheard, Patch, `{"u":1}`)
	s.overhear(reader, writer)
	s.must(writer, Patch, `{"v":50}`)
	s.must(reader, Patch, `{"v":null}`)
	s.overhear(unheard, writer)
	s.must(writer, Patch, `{"u":2,"v":60}`)
	s.must(writer, Increment, `{"v":7}`)
	s.closeTotals(writer)
	s.overhear(writer, reader)
	before := len(reader.state().Conflicts())
	s.compact(reader)
	if after := len(reader.state().Conflicts()); before != 1 || after != 1 {
		t.Errorf("%d conflicts before the fold and %d after; want the set in both", before, after)
	}
}
