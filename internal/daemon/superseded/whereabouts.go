package superseded

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/tidewater-freight/tideline/api"
)

// keepersGroup is the swarm's settings that say where the copies are, and how far they go.
// So a depot with a new disk finds its old list, an operator finds it while the depot
// is away, and nobody takes a list that is short or missing for the whole.
const keepersGroup = "keepers"

// edition is a depot's list under one id. A new disk starts another: see [keeperVisits.vet].
type edition struct {
	owner, id string
	// serial is the highest number that any of its copies has reached. One that stops short of it lacks values.
	serial  uint64
	keepers []string // in order, without those that have been removed
}

func (e edition) setting(keeper string) string { return e.owner + " " + e.id + " " + keeper }

// holders are the depots that should have the edition.
func (e edition) holders() []string { return append([]string{e.owner}, e.keepers...) }

// survey is what the swarm says of its members and their lists, at one moment.
type survey struct {
	members  map[string]api.Member
	settings map[string]string
	editions []edition // by owner
	// since is the [hearsay.doubt] before which other depots' word does not count. With zero, it all does.
	since int
}

// surveyLists leaves out the members, which only the loop can list.
func (l *List) surveyLists() (sv survey, err error) {
	sv.settings, err = l.node.Front.Settings(keepersGroup)
	for _, name := range slices.Sorted(maps.Keys(sv.settings)) {
		parts := strings.Split(name, " ")
		if len(parts) != 3 {
			continue
		}
		if n := len(sv.editions); n == 0 || sv.editions[n-1].owner != parts[0] || sv.editions[n-1].id != parts[1] {
			sv.editions = append(sv.editions, edition{owner: parts[0], id: parts[1]})
		}
		e := &sv.editions[len(sv.editions)-1]
		e.serial, e.keepers = max(e.serial, sv.serialOf(name)), append(e.keepers, parts[2])
	}
	return sv, err
}

func (l *List) survey(ctx context.Context) (survey, error) {
	sv, err := l.surveyLists()
	if err != nil {
		return sv, err
	}
	members, err := l.node.Members(ctx)
	sv.members = make(map[string]api.Member, len(members))
	for _, m := range members {
		m.InTouch = m.InTouch || m.Name == l.cfg.Name
		sv.members[m.Name] = m
	}
	for i := range sv.editions {
		sv.editions[i].keepers = slices.DeleteFunc(sv.editions[i].keepers, sv.removed)
	}
	return sv, err
}

func (sv survey) serialOf(setting string) uint64 {
	serial, _ := strconv.ParseUint(sv.settings[setting], 10, 64) // zero if there is none
	return serial
}

func (sv survey) removed(name string) bool { return sv.members[name].Removed }

func (sv survey) inTouch(name string) bool { return sv.members[name].InTouch && !sv.removed(name) }

func (sv survey) thoseInTouch(names []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !sv.inTouch(name) })
}

// alone reports that there is no other depot to which anything could be copied.
func (sv survey) alone(self string) bool {
	for name, m := range sv.members {
		if name != self && !m.Removed {
			return false
		}
	}
	return true
}

func (sv survey) editionsOf(owner string) []edition {
	return slices.DeleteFunc(slices.Clone(sv.editions), func(e edition) bool { return e.owner != owner })
}

// settingsOf lists the settings that name an edition, even those whose keepers have been removed.
func (sv survey) settingsOf(e edition) []string {
	return slices.DeleteFunc(slices.Collect(maps.Keys(sv.settings)), func(name string) bool { return !strings.HasPrefix(name, e.setting("")) })
}

// candidates returns the depots in touch, but for some, in an order that the salt decides. That spreads the lists evenly.
func (sv survey) candidates(salt string, except ...string) []string {
	names := slices.DeleteFunc(slices.Collect(maps.Keys(sv.members)), func(name string) bool {
		return !sv.inTouch(name) || slices.Contains(except, name)
	})
	rank := func(name string) uint64 { return xxh3.HashString(salt + " " + name) }
	slices.SortFunc(names, func(a, b string) int { return cmp.Compare(rank(a), rank(b)) })
	return names
}

// tell changes the swarm's word on the copies. A nil value removes a setting.
func (l *List) tell(changes map[string]*string) error {
	return l.node.Front.ChangeSettings(context.Background(), keepersGroup, func(map[string]string) (map[string]*string, error) { return changes, nil })
}

func serialText(serial uint64) *string { return new(strconv.FormatUint(serial, 10)) }

// holding is one depot's copy of an edition, or its owner's original.
type holding struct{ id, depot string }

// report is how far a holding went, when its depot last said.
type report struct {
	kept  uint64
	at    time.Time
	since int // the last [hearsay.doubt] that it is known to follow
	// short says that it was less than was wanted when it was said, and has not merely been overtaken since.
	short bool
	// overheard says that no answer has borne it out. It came with a request, which may have been held up for any time.
	overheard bool
}

// hearsay is what other depots have said of their holdings, since they were last out of touch.
// The settings cannot stand in for it, as they do not know of a disk that has just been replaced.
type hearsay struct {
	mu      sync.Mutex
	reports map[holding]report
	// doubts counts the calls of [hearsay.doubt], and doubting those that have not ended.
	doubts, doubting int
}

// doubt returns a number that only the answers to later questions will have. Until it
// is ended, what depots say unasked has none, since that may have been on its way.
// It forgets nothing, or each of several confirmations would undo the others.
func (h *hearsay) doubt() (since int, end func()) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.doubts++
	h.doubting++
	return h.doubts, func() {
		h.mu.Lock()
		defer h.mu.Unlock()
		h.doubting--
	}
}

func (h *hearsay) isDoubting() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.doubting > 0
}

func (h *hearsay) lastDoubt() int {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.doubts
}

// expect is called before a question is put, and returns what takes the answer.
func (h *hearsay) expect(of holding) (answered func(kept uint64)) {
	since := h.lastDoubt()
	return func(kept uint64) {
		h.mu.Lock()
		defer h.mu.Unlock()
		h.noteLocked(of, kept, since, false)
	}
}

// overhear takes what a depot says unasked, and reports whether it is news.
func (h *hearsay) overhear(of holding, kept uint64) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.doubting > 0 {
		return h.noteLocked(of, kept, 0, true)
	}
	return h.noteLocked(of, kept, h.doubts, true)
}

// noteLocked lets older word replace an answer that differs. One of them is out of date, so the depot must be asked again.
func (h *hearsay) noteLocked(of holding, kept uint64, since int, overheard bool) (news bool) {
	if h.reports == nil {
		h.reports = map[holding]report{}
	}
	old, known := h.reports[of]
	if news = !known || old.kept != kept; !news {
		since, overheard = max(since, old.since), overheard && old.overheard
	}
	h.reports[of] = report{kept, time.Now(), since, old.short && !news, overheard}
	return news
}

// compare holds what a depot has just answered against how far it should have gone when it was asked.
func (h *hearsay) compare(of holding, kept, wanted uint64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if r, known := h.reports[of]; known && r.kept == kept && kept < wanted {
		r.short = true
		h.reports[of] = r
	}
}

// of ignores word from before a doubt.
func (h *hearsay) of(id, depot string, since int) (r report, known bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if r, known = h.reports[holding{id, depot}]; r.since < since {
		return report{}, false
	}
	return r, known
}

func (h *hearsay) forget(which func(holding) bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	maps.DeleteFunc(h.reports, func(of holding, _ report) bool { return which(of) })
}

// forgetHearsay drops the word of depots that are out of touch, and that about editions which have been replaced.
func (l *List) forgetHearsay(sv survey) {
	named := map[string]bool{l.current().ID: true}
	for _, e := range sv.editions {
		named[e.id] = true
	}
	l.heard.forget(func(h holding) bool { return !sv.inTouch(h.depot) || !named[h.id] })
}

// saidToLack reports that a depot has answered that it lacks some of an edition.
func (l *List) saidToLack(sv survey, e edition, depot string) bool {
	r, known := l.heard.of(e.id, depot, sv.since)
	return known && r.kept < e.serial && (r.short || e.owner == l.cfg.Name && !r.overheard) // an owner hears of all that its keepers get
}

// saidToHave reports that a depot has said that it has all of an edition.
func (l *List) saidToHave(sv survey, e edition, depot string) bool {
	r, known := l.heard.of(e.id, depot, sv.since)
	return known && r.kept >= e.serial
}

// worthAsking is false for a depot that is out of touch, or has only just said that it lacks some of an edition.
func (l *List) worthAsking(sv survey, e edition, depot string) bool {
	r, _ := l.heard.of(e.id, depot, sv.since)
	return depot != l.cfg.Name && sv.inTouch(depot) && (!l.saidToLack(sv, e, depot) || time.Since(r.at) >= min(l.cfg.CopyEvery, askAgainAfter))
}
