package crdt

import (
	"maps"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// RaceWatch follows one key's entries as they arrive, and knows whose puts may have raced a delete. It goes by no verdicts:
// a put is safe only if its incarnation has its creation, and every tombstone of that has seen the put.
// It forgets each incarnation that ends, so a lock costs it no more after a day than after a minute.
type RaceWatch struct {
	open map[clock.Dot]watchedLife
	// raced has the writers of puts that are not safe, and seen those of the puts that it has forgotten.
	raced, seen map[clock.WriterID]bool
}

type watchedLife struct {
	puts []clock.Dot
	// isPartial says that it was first met without its creation. So it may be one that was forgotten.
	isPartial bool
}

// NewRaceWatch starts from all of a key's entries.
func NewRaceWatch(entries []Entry) *RaceWatch {
	w := &RaceWatch{map[clock.Dot]watchedLife{}, map[clock.WriterID]bool{}, map[clock.WriterID]bool{}}
	w.Take(entries)
	return w
}

// Take adds entries that it has not had before. They must be in order.
func (w *RaceWatch) Take(news []Entry) {
	var seen []clock.Dot
	for lo, hi := 0, 0; lo < len(news); lo = hi {
		hi = incarnationEnd(news, lo)
		seen = append(seen, w.takeIncarnation(news[lo:hi])...)
	}
	for _, put := range seen {
		w.seen[put.Writer] = true
	}
}

// takeIncarnation returns the puts that it forgets.
func (w *RaceWatch) takeIncarnation(news []Entry) (seen []clock.Dot) {
	id := news[0].Incarnation
	life, isOpen := w.open[id]
	if !isOpen {
		life.isPartial = news[0].Kind != Create || isBacking(&news[0])
	}
	var ends []*Entry
	for i := 0; i < len(news) && news[i].Kind <= Touch; i++ {
		if e := &news[i]; e.Kind == End {
			ends = append(ends, e)
		} else if e.IsOfAPut() {
			life.puts = append(life.puts, e.Dot())
		}
	}
	switch {
	case life.isPartial:
		for _, put := range life.puts {
			w.raced[put.Writer] = true
		}
		if len(ends) > 0 {
			maps.Copy(w.raced, w.seen)
		}
		w.open[id] = watchedLife{isPartial: true}
	case len(ends) == 0:
		w.open[id] = life
	default:
		for _, put := range life.puts {
			if slices.ContainsFunc(ends, func(end *Entry) bool { return !hasSeen(end, put) }) {
				w.raced[put.Writer] = true
			}
		}
		delete(w.open, id)
		return life.puts
	}
	return nil
}

// MayRestate is false only if [State.Restatements] would return nothing.
func (w *RaceWatch) MayRestate(own func(clock.WriterID) bool) bool {
	return slices.ContainsFunc(slices.Sorted(maps.Keys(w.raced)), own)
}
