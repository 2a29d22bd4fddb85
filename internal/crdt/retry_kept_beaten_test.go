package crdt

import (
	"slices"
	"testing"
)

func TestALapsedDocumentComesBackWithoutWhatHadLost(t *testing.T) {
	beatByARemoval := func(o outage) {
		o.must(o.home, Increment, `{"n":1}`)
		o.heal()
		o.must(o.home, Patch, `{"n":100,"ship":"Ada"}`)
		o.must(o.away, Patch, `{"n":null}`)
		o.heal()
	}
	for want, race := range map[string]func(o outage){
		`{"berth":{"quay":9},"ship":"Ada"}`: func(o outage) {
			o.must(o.home, Put, `{"berth":"none"}`)
			o.must(o.away, Put, `{"berth":{"quay":9},"ship":"Ada"}`)
		},
		`{"berth":"none","ship":"Ada"}`: func(o outage) {
			o.must(o.away, Put, `{"berth":{"quay":9},"ship":"Ada"}`)
			o.must(o.home, Put, `{"berth":"none"}`)
		},
		`{"ship":"Ada"}`: beatByARemoval,
		`{"n":5,"ship":"Ada"}`: func(o outage) {
			beatByARemoval(o)
			o.must(o.home, Increment, `{"n":5}`)
		},
	} {
		for _, backwards := range []bool{false, true} {
			o := newOutage(t, "", false, 0)
			race(o)
			o.heal()
			o.writeFor(o.home, Patch, `{}`, false, minute)
			o.expireAtHome()
			entries := slices.Clone(o.newest.lapsed["k"])
			if backwards {
				slices.Reverse(entries)
			}
			for _, l := range entries {
				if err := o.bringBack(l); (err != nil) != (string(l.Doc) == `{"n":100}`) {
					t.Errorf("the retry of %s gave %v", l.Doc, err)
				}
			}
			o.ends(want)
		}
	}
}

func (o outage) bringBack(l Lapsed) error {
	k := Kept{Doc: l.Doc, Change: l.Change, Time: l.Time, Lapsed: true, Deadline: l.Deadline}
	for _, p := range l.Counters {
		k.Counters = append(k.Counters, p.Pointer())
	}
	for _, p := range l.Beaten {
		k.Beaten = append(k.Beaten, p.Pointer())
	}
	retry := func(c *Change, s *State, by Author) ([]Entry, error) { return c.RetryKept("k", s, k, true, by) }
	_, err := o.run(o.home, true, step{"k", retry})
	return err
}
