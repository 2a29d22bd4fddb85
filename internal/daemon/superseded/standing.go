package superseded

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tidewater-freight/tideline/api"
)

// Standing says which superseded values this disk may be the only one to have, and which it lacks.
type Standing struct {
	// Uncopied counts this depot's own values that no other is known to have. It may overstate.
	Uncopied uint64
	// Unsafe names the depots whose lists this one has a part in, and that are not known to be on two disks.
	Unsafe []string
	// Fetching says that the node has just started, and that a depot in touch may have values that it should have and lacks.
	Fetching bool
	Alarms   []string
}

// Standing works that out afresh. If the disk does not answer promptly, it says that it cannot tell.
func (l *List) Standing(ctx context.Context) Standing { return l.standingSince(ctx, 0) }

func (l *List) standingSince(ctx context.Context, doubt int) Standing {
	select {
	case result := <-l.assessing.DoChan(strconv.Itoa(doubt), func() (any, error) { return l.assess(doubt) }):
		if standing, ok := result.Val.(Standing); ok && result.Err == nil {
			return standing
		}
	case <-ctx.Done():
	case <-time.After(assessWithin):
	}
	return Standing{Unsafe: []string{l.cfg.Name}}
}

// ConfirmCopies asks the other holders of this depot's lists afresh, and waits until each list is
// on two disks, with the word of the values that have left it. It reports false if ctx ends first.
func (l *List) ConfirmCopies(ctx context.Context) bool {
	doubt, end := l.heard.doubt()
	defer end()
	serial := l.current().Serial
	l.discarded.Store(serial)
	for len(l.standingSince(ctx, doubt).Unsafe) > 0 || !l.hasToldAKeeper(ctx, serial, doubt) {
		if !pause(ctx, nil, lookEvery) {
			return false
		}
	}
	return true
}

func (l *List) hasToldAKeeper(ctx context.Context, serial uint64, doubt int) bool {
	s := l.current()
	if s.listed() == 0 {
		return true
	}
	sv, err := l.survey(ctx)
	sv.since = doubt
	told := err == nil && (sv.alone(l.cfg.Name) || l.countTold(sv, s, min(serial, s.Serial)) > 0)
	if !told {
		l.wake()
	}
	return told
}

func (l *List) assess(doubt int) (st Standing, err error) {
	sv, err := l.survey(context.Background())
	if err != nil {
		return st, err
	}
	sv.since = doubt
	held, err := l.copiesHeld()
	if err != nil {
		return st, err
	}
	s, self := l.current(), l.cfg.Name
	alone, copied := sv.alone(self), l.isCopiedTo(1, sv, s)
	if !copied && !alone {
		st.Uncopied = s.listed()
		for _, keeper := range s.Keepers {
			serial, _ := l.copied(sv, s, keeper)
			st.Uncopied = min(st.Uncopied, s.listed()-min(serial, s.listed()))
		}
		st.Unsafe = append(st.Unsafe, self)
	}
	if failure := l.copyFailure.Load(); failure != nil && *failure != nil && !alone && !l.isCopiedTo(l.attainable(sv), sv, s) {
		st.Alarms = append(st.Alarms, fmt.Sprintf("this depot's superseded values cannot be copied to another, so no more are withdrawn: %v", *failure))
	}
	for _, p := range held {
		if p.Found || p.WasOwn && sv.removed(p.Owner) {
			st.Unsafe = append(st.Unsafe, p.Owner)
		}
	}
	if l.isAboutToAsk(sv) {
		st.Unsafe, st.Fetching = append(st.Unsafe, self), true
	}
	for _, e := range sv.editions {
		others := slices.DeleteFunc(e.holders(), func(name string) bool { return name == self || sv.removed(name) })
		// Those that have not said otherwise may have it all.
		others = slices.DeleteFunc(others, func(name string) bool { return l.saidToLack(sv, e, name) })
		// A keeper that has all that it was ever sent is only waiting its turn, if there is more to be had.
		awaitsItsTurn := held[e.id].Kept >= sv.serialOf(e.setting(self)) && len(others) > 0
		switch {
		case !slices.Contains(e.holders(), self):
			if len(e.keepers) == 0 && sv.removed(e.owner) {
				st.Alarms = append(st.Alarms, lostAlarm(e))
			}
		case e.owner == self && !s.has(e), e.owner != self && held[e.id].Kept < e.serial && !awaitsItsTurn:
			st.lacks(sv, e, others)
		case alone, e.owner == self && copied:
		case len(others) == 0:
			st.Unsafe = append(st.Unsafe, e.owner)
			st.Alarms = append(st.Alarms, fmt.Sprintf("the second copy of %s's superseded values has gone. Until it has been made again, this disk has the only one", e.owner))
		case !slices.ContainsFunc(others, func(name string) bool { return sv.inTouch(name) && l.saidToHave(sv, e, name) }):
			st.Unsafe = append(st.Unsafe, e.owner)
		}
	}
	st.Unsafe = slices.Compact(slices.Sorted(slices.Values(st.Unsafe)))
	if len(st.Unsafe) > 0 {
		l.wake()
	}
	if l.isCurrent() && !st.Fetching {
		l.fetched.Store(true)
	}
	st.Fetching = st.Fetching && !l.fetched.Load()
	return st, nil
}

// lacks is for an edition that this depot should have, and that only some others may.
func (st *Standing) lacks(sv survey, e edition, others []string) {
	if len(others) == 0 {
		st.Alarms = append(st.Alarms, lostAlarm(e))
		return
	}
	st.Alarms = append(st.Alarms, fmt.Sprintf("this disk lacks some of %s's superseded values, and has yet to get them from %s, which may have the only copy",
		e.owner, strings.Join(others, " or ")))
	if slices.ContainsFunc(others, sv.inTouch) {
		st.Unsafe, st.Fetching = append(st.Unsafe, e.owner), true
	}
}

func lostAlarm(e edition) string {
	return fmt.Sprintf("some of %s's superseded values have gone with all the disks that had them, so its list is refused. "+
		"Restore a backup at any depot, or give them up with: tideline losses clear %s", e.owner, e.id)
}

// ClearLoss gives up whatever no copy of an edition has any more. It reports false if no edition has that id.
func (l *List) ClearLoss(ctx context.Context, id string) (found bool, err error) {
	sv, err := l.survey(ctx)
	at := slices.IndexFunc(sv.editions, func(e edition) bool { return e.id == id })
	if err != nil || at < 0 {
		return false, err
	}
	e := sv.editions[at]
	changes := map[string]*string{}
	for _, name := range sv.settingsOf(e) {
		changes[name] = nil
	}
	for _, keeper := range e.keepers {
		changes[e.setting(keeper)] = serialText(0) // so that whatever it has counts as the whole
	}
	defer l.wake()
	return true, l.tell(changes)
}

// Whole reports whether this disk has all of this depot's own values. If not, a read may leave some out.
// It is for a node that is current, since only that knows how far the list should go.
func (l *List) Whole() bool {
	if l.whole.Load() == nil {
		if sv, err := l.surveyLists(); err == nil {
			l.noteWhole(sv)
		}
	}
	whole := l.whole.Load()
	return whole != nil && *whole
}

func (l *List) noteWhole(sv survey) {
	if whole := l.checkWhole(sv) == nil; !whole || l.isCurrent() {
		l.whole.Store(&whole)
	}
}

// checkWhole keeps a list that is short from passing for the whole.
func (l *List) checkWhole(sv survey) error {
	s := l.current()
	for _, e := range sv.editionsOf(l.cfg.Name) {
		if !s.has(e) {
			return api.Errorf(api.CodeUnavailable, "%s lacks some of its superseded values, and has yet to fetch them back; see its alarms", l.cfg.Name)
		}
	}
	return nil
}

func (l *List) isCurrent() bool {
	about, err := l.node.Front.Look(nil)
	return err == nil && !about.Stale
}
