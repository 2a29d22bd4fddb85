package view

import (
	"slices"
	"strings"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/overlay"
)

// A node looks for its own puts after each delete of a key. A busy lock has a delete for each hold,
// so the look must not read its whole history. It goes on from where the last one ended.

// maxRaceWatches bounds the keys for which that is remembered, from one swap to the next.
const maxRaceWatches = 4096

type raceWatch struct {
	*crdt.RaceWatch
	at overlay.Moment
}

// rulesOutRaces reports that a key has nothing to restate, if it can tell from what is new since the last look.
func (r *Recent) rulesOutRaces(v *View, key string, own func(clock.WriterID) bool) (bool, error) {
	watch, found := r.borrowRaceWatch(v, key)
	if !found {
		return false, nil
	}
	news, err := v.Overlay.Since(watch.at, key)
	if err != nil {
		return false, err
	}
	watch.Take(slices.DeleteFunc(news, func(e crdt.Entry) bool { return watch.at.Covers(e.Dot()) }))
	r.keepRaceWatch(v, key, watch.RaceWatch)
	return !watch.MayRestate(own), nil
}

// watchRaces takes all that a view holds for a key. A short history is quick to read again.
func (r *Recent) watchRaces(v *View, key string, entries []crdt.Entry) {
	if len(entries) >= crowdedEntries {
		r.keepRaceWatch(v, key, crdt.NewRaceWatch(entries))
	}
}

// borrowRaceWatch takes it away, so that its caller may change it.
func (r *Recent) borrowRaceWatch(v *View, key string) (raceWatch, bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	watch, found := r.races[key]
	delete(r.races, key)
	return watch, found && r.isExtendedBy(v, key, watch.at)
}

func (r *Recent) keepRaceWatch(v *View, key string, watch *crdt.RaceWatch) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.races == nil {
		r.races = map[string]raceWatch{}
	}
	if len(r.races) < maxRaceWatches {
		r.races[strings.Clone(key)] = raceWatch{watch, v.Overlay.Moment()}
	}
}
