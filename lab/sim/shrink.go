package sim

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/lab/model"
)

// kindOf tells failures apart, so that shrinking does not turn one into another.
func kindOf(err error) string {
	var v *model.Violation
	if errors.As(err, &v) {
		return string(v.Rule) + v.Kind
	}
	kind, _, _ := strings.Cut(err.Error(), " ")
	return kind
}

// shrink leaves out every step, edit and field that the failure does not need.
func (steps tale) shrink(kind string) tale {
	stillFails := func(shorter tale) bool {
		err := shorter.tell(nil)
		return err != nil && kindOf(err) == kind
	}
	for stretch := len(steps) / 4; stretch > 1; stretch /= 2 {
		for from := len(steps) - stretch - 1; from >= 0; from -= stretch {
			if shorter := slices.Concat(steps[:from], steps[from+stretch:]); stillFails(shorter) {
				steps = shorter
			}
		}
	}
	for shrunk := true; shrunk; {
		shrunk = false
		for i := len(steps) - 1; i >= 0; i-- {
			for _, simpler := range steps[i].simpler() {
				shorter := slices.Concat(steps[:i], simpler, steps[i+1:])
				if stillFails(shorter) {
					steps, shrunk = shorter, true
					break
				}
			}
		}
	}
	return steps
}

// simpler lists what might take the step's place, starting with nothing.
func (s step) simpler() []tale {
	options := []tale{nil}
	with := func(i int, edits ...api.Edit) {
		changed := s
		changed.edits = slices.Concat(s.edits[:i], edits, s.edits[i+1:])
		options = append(options, tale{changed})
	}
	for i, e := range s.edits {
		with(i)
		fields := parseBody(string(e.Doc))
		for _, name := range slices.Sorted(maps.Keys(fields)) {
			fewer := maps.Clone(fields)
			delete(fewer, name)
			// The model follows a claim by its unique value.
			if e.Doc = fewer.json(); !isConditional(e) || strings.Contains(string(e.Doc), `"v`) {
				with(i, e)
			}
		}
	}
	return options
}

// recorded is where a step of a whole history was taken. It names changes and epochs as that
// history did, and a teller translates them, since it may have left some of them out.
type recorded struct {
	depot      string
	id         clock.Dot    // the step's last change, if it makes any
	holds      clock.Vector // before the step
	epoch      uint64       // likewise; for a compaction, the one that it makes
	now        int64
	wrongClock bool
}

// note records a step that the depot is about to take.
func (d *depot) note(s step, id clock.Dot) {
	s.recorded = &recorded{depot: d.identity(), id: id, holds: d.replica.Store().Clock(), epoch: d.disk.epoch, now: d.replica.TimeOfDay().UnixMilli(), wrongClock: d.misreadsTime()}
	d.s.tale = append(d.s.tale, s)
}

// noteWrite records one of the depot's own changes, which has just been added to the reference.
func (d *depot) noteWrite(w *write) {
	hasKind := func(kind crdt.Kind) bool {
		return slices.ContainsFunc(w.changes, func(c *change) bool { return c.entries[0].Kind == kind })
	}
	switch {
	case w.request != nil && w.request.entry != "":
		d.note(step{verb: verbSettle, edits: w.request.edits, entry: d.sending.described.Edits[0].Entry.Doc}, w.last())
	case w.request != nil:
		d.note(step{verb: verbWrite, edits: w.request.edits}, w.last())
	case hasKind(crdt.Close):
		d.note(step{verb: verbClose}, w.last())
	case hasKind(crdt.Record):
		d.note(step{verb: verbRebut}, w.last())
	case hasKind(crdt.Removal):
		d.note(step{verb: verbWithdraw}, w.last())
	}
}

// restage returns an actor that is in the place where a recorded step was taken.
func (t *teller) restage(at *recorded) *actor {
	i := slices.IndexFunc(t.actors, func(a *actor) bool { return a.name == at.depot })
	if i < 0 {
		i = len(t.actors)
		t.actors = append(t.actors, &actor{name: at.depot, superseded: supersededList{}})
	}
	a := t.actors[i]
	if !slices.Contains(a.writers, at.id.Writer) && at.id.Writer != 0 {
		a.writers = append(a.writers, at.id.Writer)
		a.closed = 0
	}
	a.epoch = t.model.epochs[0]
	for _, e := range t.model.epochs {
		if t.originalEpochs[e] <= at.epoch {
			a.epoch = e
		}
	}
	a.clock = a.epoch.Cut.Clone()
	for w, original := range t.originals {
		if at.holds.Covers(original) {
			a.clock.Raise(w.last())
		}
	}
	a.skew = 0
	t.nowMs = at.now
	if at.wrongClock {
		a.skew = time.Nanosecond // the time is wrong already, and this only marks it so
	}
	return a
}

// shortStory retells a history that broke one of the merge's rules with all that is needless left out.
// It is empty if the merge alone does not break the rule, as when a disk's damage plays a part.
func (steps tale) shortStory() string {
	err := steps.tell(nil)
	if err == nil {
		return ""
	}
	var story strings.Builder
	err = steps.shrink(kindOf(err)).tell(&story)
	return fmt.Sprintf("%s%v", &story, err)
}
