package workload

import "slices"

// Every node takes in and folds every played write, so a large swarm's setup costs what those writes number. An epoch keeps
// only a field's last values and a counter's sum. The functions here send little more than that. See journal 293.
//
// They leave a Write of no Op in the place of each that they drop. A player that counts those toward its batches
// makes as many changes as before, and so their numbers compress no better.

// CondensedHistory is [Workload.History] in one part, with each increment moved to the equally
// popular document of the depot's own. The sums are as large, but a counter has one writer.
func (w *Workload) CondensedHistory(depot, hours int) []Write {
	writes := w.History(depot, 0, hours)
	places := map[Doc]int{}
	for i, write := range writes {
		if write.Op != Increment {
			continue
		}
		own := w.placed(depot, w.unplaced(write.Doc))
		if at, ok := places[own]; ok {
			writes[at].By += write.By
			writes[i] = Write{Doc: write.Doc}
		} else {
			places[own], writes[i].Doc = i, own
		}
	}
	return writes
}

// CondensedEffects returns [Workload.GroupEffect] for some depots of a group, in each stretch between two bounds. An epoch must follow each stretch.
// The last keeps all its writes. The others lack the values that a later one replaces, and a counter's increments
// in them are all added to its very last. So the last epoch holds the same, and each field last changes in the same epoch.
func (w *Workload) CondensedEffects(depots, group []int, bounds []int64) []map[int][]Write {
	effects := make([]map[int][]Write, len(bounds)-1)
	ends := make([]ending, w.rowOf(Board)+1)
	last := make(turns, len(ends))
	for i := range effects {
		played := []stretch{{w, bounds[i], bounds[i+1]}}
		clear(last)
		for _, depot := range group {
			for edits := range w.editsIn(played, depot) {
				last.note(edits)
				for _, e := range slices.DeleteFunc(edits, func(e edit) bool { return e.by == 0 }) {
					ends[e.row].noteIncrement(int16(i), i+1 == len(effects), int16(depot), e)
				}
			}
		}
		for row, turns := range last {
			for f, turn := range turns {
				if turn > 0 {
					ends[row].setIn[f] = int16(i)
				}
			}
		}
		effects[i] = map[int][]Write{}
		for _, depot := range depots {
			effects[i][depot] = summaryOf(w.unreplaced(played, depot, last)).lasting()
		}
	}
	for i, effect := range effects {
		for depot, writes := range effect {
			for at, write := range writes {
				if write.Op == Patch || write.Op == Increment {
					writes[at] = ends[w.rowOf(write.Doc)].condense(int16(i), i+1 == len(effects), int16(depot), write)
				}
			}
		}
	}
	return effects
}

// An ending says where a document's edits end.
type ending struct {
	setIn [Fields]int16 // the last stretch to set each field
	// The last increment was made in this stretch, by this depot, at this turn.
	addedIn, addedBy int16
	addedAt          int32
	// carried sums the increments before the last stretch.
	carried int32
}

func (e *ending) noteIncrement(stretch int16, isLast bool, depot int16, increment edit) {
	if stretch > e.addedIn || increment.turn >= e.addedAt {
		e.addedIn, e.addedBy, e.addedAt = stretch, depot, increment.turn
	}
	if !isLast {
		e.carried += increment.by
	}
}

func (e *ending) condense(stretch int16, isLast bool, depot int16, write Write) Write {
	if !isLast {
		write.By = 0
	}
	if write.Op == Increment && stretch == e.addedIn && depot == e.addedBy {
		write.By += int64(e.carried)
	}
	for f := range write.Set {
		if stretch < e.setIn[f] {
			write.Set[f] = 0
		}
	}
	if write.By == 0 && write.Set == [Fields]Value{} {
		write.Op = ""
	}
	return write
}
