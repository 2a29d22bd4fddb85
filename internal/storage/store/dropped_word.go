package store

import (
	"encoding/json"
	"fmt"
	"maps"
	"strconv"
	"strings"

	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

// A depot tells a fold's custodians, in one of the swarm's own documents, what it has made of the values that were dropped.

// Word is what a depot has said of one epoch's.
type Word uint8

// It has said nothing; or they are all in its list, which is on enough disks; or it could not find them all.
const (
	NoWord Word = iota
	AllListed
	SomeMissed
)

// finding is what came of looking for the values that were dropped after one epoch, and up to another.
type finding struct {
	after, upto uint64
	found, want crdt.Tally
}

// wordOn is for an epoch that dropped some of the depot's values. To have found more than were dropped proves nothing.
func (f *finding) wordOn(number uint64) Word {
	if f != nil && f.after < number && number <= f.upto && f.found == f.want {
		return AllListed
	}
	return SomeMissed
}

func droppedKey(depot string) string { return crdt.SystemPrefix + "dropped/" + depot }

// missed is what the document has for [SomeMissed]. For [AllListed] it has the sum of the values' tally.
const missed = "missed"

func spellTally(t crdt.Tally) string { return strconv.FormatUint(t.Sum, 16) }

// saidBy returns a depot's document, by epoch.
func saidBy(v *view.View, depot string) (said map[uint64]string, err error) {
	return membersOf[uint64, string](v, droppedKey(depot))
}

// membersOf reads one of the swarm's own documents, which need not exist.
func membersOf[K comparable, V any](v *view.View, key string) (members map[K]V, err error) {
	entries, err := v.Entries(key)
	if state := crdt.Resolve(entries, v); err == nil && state.Exists() {
		err = json.Unmarshal(state.JSON(), &members)
	}
	return members, err
}

// noteMember is where the document has a finding until the word is given, so that a restart need not make custodians stand in.
const noteMember = 0

// NoteFinding follows [Store.Adopt], if that has listed values. It takes the list's drafts that have yet to be copied.
func (s *Store) NoteFinding(number uint64, drafts []string) {
	if f := s.finding.Load(); f != nil && f.upto == number && f.found == f.want {
		doc, _ := json.Marshal(map[uint64]string{noteMember: fmt.Sprint(f.after, f.upto, " ", strings.Join(drafts, " "))}) // strings always encode
		_, _ = s.WriteSystem(droppedKey(s.cfg.Name), doc)                                                                  // without it, custodians stand in
	}
}

// RecallFinding is the inverse, for a node that has started since. The finding counts only if await succeeds.
func (s *Store) RecallFinding(await func(drafts []string) error) error {
	v, err := s.layers()
	if err != nil {
		return err
	}
	defer v.Close()
	said, err := saidBy(v, s.cfg.Name)
	var f finding
	if _, none := fmt.Sscan(said[noteMember], &f.after, &f.upto); none != nil || s.finding.Load() != nil {
		return err
	}
	if err = await(strings.Fields(said[noteMember])[2:]); err == nil {
		s.finding.CompareAndSwap(nil, &f)
	}
	return err
}

// ForgetListing is told that damage has taken some of this depot's list before that was copied.
func (s *Store) ForgetListing() { s.finding.Store(new(finding)) }

// SayListed gives this depot's word on each epoch that lacks it. It reports whether that must be done again once its list has been copied.
func (s *Store) SayListed(copiedUpto uint64) (again bool, err error) {
	v, err := s.layers()
	if err != nil {
		return true, err
	}
	defer v.Close()
	said, err := saidBy(v, s.cfg.Name)
	dropped, patch, found := map[uint64]crdt.Tally{}, map[uint64]*string{}, s.finding.Load()
	for _, b := range s.ownBacklogs(v, v.Snapshot.Manifest(), 0) {
		dropped[b.Epoch] = dropped[b.Epoch].Plus(b.Dropped)
	}
	for number, tally := range dropped {
		switch word := found.wordOn(number); {
		case said[number] != "":
		case word == SomeMissed:
			patch[number] = new(missed)
		case word == AllListed && number <= copiedUpto:
			patch[number] = new(spellTally(tally))
		case word == AllListed:
			again = true
		}
	}
	if len(patch) == 0 || err != nil {
		return again, err
	}
	for number := range maps.Keys(said) {
		if _, remembered := dropped[number]; !remembered && number < v.Epoch().Number {
			patch[number] = nil
		}
	}
	doc, _ := json.Marshal(patch) // strings always encode
	_, err = s.WriteSystem(droppedKey(s.cfg.Name), doc)
	return again, err
}

// WordOf returns what a depot has said of an epoch. It holds [AllListed] to the tally of all the writers that this node knows by that name.
func (s *Store) WordOf(depot string, number uint64) Word {
	v, err := s.layers()
	if err != nil {
		return NoWord
	}
	defer v.Close()
	said, _ := saidBy(v, depot) // after an error there is nothing
	if said[number] == "" {
		return NoWord
	}
	var dropped crdt.Tally
	for _, b := range v.Snapshot.Manifest().DropIn(number).Backlogs {
		if name, _ := v.NodeOf(b.Writer); name == depot || name == "" { // a fold takes one with no name for its own depot's
			dropped = dropped.Plus(b.Dropped)
		}
	}
	if said[number] == spellTally(dropped) {
		return AllListed
	}
	return SomeMissed
}
