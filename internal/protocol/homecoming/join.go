package homecoming

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/protocol/direct"
	"github.com/tidewater-freight/tideline/internal/protocol/paxos"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
)

// joining is the leader's work on one value: rounds of questions to the folders, until there is a manifest.
type joining struct {
	*resource
	call  *call
	plan  epoch.Plan
	rows  int // that were offered
	began time.Time
	// Half of the shards had answered halfTook after openedAt. It is zero until then.
	openedAt time.Time
	halfTook time.Duration
	answered int
	// headwayAt is when an open question was last answered, or a step taken.
	headwayAt time.Time
	stepBegan time.Time
	join      Join
	teams     []team // by shard
	// spares is all that could fold, in the order that they are turned to.
	spares    []direct.Depot
	inquiries []*inquiry // of the present round

	manifest *snapshot.Manifest
	id       epoch.ID

	// These are for confirm.go.
	presumes    bool
	unconfirmed []*inquiry
}

// team is one shard's folders.
type team struct {
	able, failed []direct.Depot
	keepers      []direct.Depot // that have yet to be recruited
	lastError    error
	silent       []direct.Depot // those of the failed that could not be reached
	answeredIn   *joining
}

// inquiry is one question, and what has come of it.
type inquiry struct {
	snapshot.Question
	asked                 []direct.Depot
	askedAt               time.Time
	awaited, awaitedDisks int
	answers               []*answer // at most one of each folder
	result                *answer
	taken                 string // by the join
}

type answer struct {
	from   direct.Depot
	body   string
	isSafe bool // the folder has since heard of enough disks
}

func (h *Homecoming) startJoin(g *gathering, value paxos.ValueID, plan epoch.Plan) {
	j := &joining{call: g.call, plan: plan, rows: h.board.offers(h.host.Now()).rows, began: g.began, spares: g.spares, presumes: g.call.isEarly()}
	for shard := range g.call.shards.Count() {
		j.teams = append(j.teams, team{able: g.call.inTurn(shard, 0)[:len(g.call.foldersOf(shard))], keepers: g.call.keepersOf(shard), lastError: errors.New("their answers differ")})
	}
	h.openJoin(j, value)
}

func (h *Homecoming) openJoin(j *joining, value paxos.ValueID) {
	var err error
	if j.join, err = h.node.StartJoin(h.facts.Parent, j.plan, j.call.shards); err != nil {
		h.fail(j.call, err)
		return
	}
	j.resource, j.openedAt, j.headwayAt = h.track(value, j.join.Close), h.host.Now(), h.host.Now()
	h.leader.join = j
}

// longestStep is how long a step counts as headway. After that its disk may have hung.
const longestStep = 10 * time.Second

func (h *Homecoming) tendJoin(j *joining, now time.Time) {
	if j.busy {
		if now.Sub(j.stepBegan) < longestStep {
			j.headwayAt = now
		}
		return
	}
	if h.confirm(j, now); h.leader.join != j {
		return
	}
	for _, q := range slices.Concat(j.inquiries, j.unconfirmed) {
		if !j.isSettled(q) && !h.pursue(j, q, now) {
			h.fail(j.call, fmt.Errorf("too few workers of shard %d agree: %w", q.Shard, j.teams[q.Shard].lastError))
			return
		}
	}
	if j.manifest == nil && !slices.ContainsFunc(j.inquiries, func(q *inquiry) bool { return q.result == nil && !j.mayPresume(q) }) {
		h.step(j)
	}
}

// step gives the join a round's answers, and gets the next round.
func (h *Homecoming) step(j *joining) {
	var taken []inquiry
	began, bytes := h.host.Now(), 0
	for _, q := range j.inquiries {
		if q.taken = cmp.Or(q.result, q.answers[0]).body; j.call.isEarly() && q.Compare {
			j.unconfirmed = append(j.unconfirmed, q)
		}
		taken, bytes = append(taken, inquiry{Question: q.Question, taken: q.taken}), bytes+len(q.taken)
	}
	j.busy, j.stepBegan, j.inquiries = true, began, nil
	var questions []snapshot.Question
	var manifest *snapshot.Manifest
	var id epoch.ID
	var err error
	h.host.GoUrgently(func(ctx context.Context) {
		for _, q := range taken {
			j.join.Take(q.Question, []byte(q.taken))
		}
		if questions, manifest, err = j.join.Step(ctx); manifest != nil {
			id = manifest.ID()
		}
	}, func() {
		j.busy = false
		switch {
		case h.leader.join != j:
		case err != nil:
			h.fail(j.call, err)
		case manifest != nil:
			j.manifest, j.id, j.headwayAt = manifest, id, h.host.Now()
			h.pulse(j.call, h.host.Now())
			h.cfg.Log.Info("joined a homecoming's shards", "epoch", id, "took", h.since(j.began), "bytes_taken", bytes, "last_step", h.since(began))
		default:
			h.cfg.Log.Info("asking a homecoming's workers", "epoch", h.facts.Parent, "questions", len(questions), "first_shard", questions[0].Shard,
				"bytes_taken", bytes, "took", h.since(began))
			for _, q := range questions {
				j.inquiries = append(j.inquiries, &inquiry{Question: q})
			}
		}
	})
}

// pursue asks as many folders as could settle a question, and reports whether there were that many.
// All are asked one whose answers are compared. Any other is checked by the join, so one answer will do.
func (h *Homecoming) pursue(j *joining, q *inquiry, now time.Time) bool {
	t := &j.teams[q.Shard]
	for {
		hopeless := q.mostAlike()+q.awaited < q.needs() || q.result != nil && q.awaited+q.awaitedDisks == 0
		i := slices.IndexFunc(t.able, func(d direct.Depot) bool { return !slices.Contains(q.asked, d) })
		switch {
		case i >= 0 && (hopeless || q.Compare || now.Sub(q.askedAt) > hedgeAfter):
			h.inquire(j, q, t.able[i], now)
		case !hopeless && !j.isLate(t, q, now) && !j.lacksDisks(t, q):
			return true
		case !j.recruit(t):
			return !hopeless || j.recall(t, q, now)
		}
	}
}

// lacksDisks reports that a keeper should fold too. To send it the slices takes a third of the bytes that what they drop would.
func (j *joining) lacksDisks(t *team, q *inquiry) bool {
	return q.Compare && !j.call.plain && len(t.keepers) > 0 && len(t.able) < disks
}

// isLate reports that a shard's folders are far slower than the others', so that a spare may overtake them.
// Once two agree only a keeper can help, since the folders look to no other for the disks.
func (j *joining) isLate(t *team, q *inquiry, now time.Time) bool {
	return q.Compare && (q.result == nil || len(t.keepers) > 0) && j.halfTook > 0 && now.Sub(q.askedAt) > max(lateBy*j.halfTook, hedgeAfter)
}

// noteAnswered times the shards' first answers.
func (j *joining) noteAnswered(t *team, now time.Time) {
	if t.answeredIn == j {
		return
	}
	if t.answeredIn, j.answered = j, j.answered+1; j.halfTook == 0 && 2*j.answered >= len(j.teams) {
		j.halfTook = now.Sub(j.openedAt)
	}
}

// recruit gives a shard one more folder, which will borrow the slices.
func (j *joining) recruit(t *team) bool {
	if len(t.keepers) > 0 {
		t.able, t.keepers = append(t.able, t.keepers[0]), t.keepers[1:]
		return true
	}
	i := slices.IndexFunc(j.spares, func(d direct.Depot) bool { return !slices.Contains(t.able, d) && !slices.Contains(t.failed, d) })
	if i < 0 || len(t.able)+len(t.failed) >= teamSize+maxSpares {
		return false
	}
	spare := j.spares[i]
	t.able, j.spares = append(t.able, spare), append(slices.Delete(j.spares, i, i+1), spare)
	return true
}

func (h *Homecoming) inquire(j *joining, q *inquiry, folder direct.Depot, now time.Time) {
	t, what := &j.teams[q.Shard], byte(askQuestion)
	if j.call.isEarly() {
		what = askEarly
	}
	q.asked, q.askedAt = append(q.asked, folder), now
	q.awaited++
	h.ask(folder, h.questionRequest(what, j.value, q.Shard, q.Body), func(body string, err error) {
		if q.awaited--; err != nil {
			h.dropOut(j, q, folder, err)
		}
		if err != nil || h.leader.join != j {
			return
		}
		a := &answer{from: folder, body: body}
		q.answers = append(slices.DeleteFunc(q.answers, func(earlier *answer) bool { return earlier.from == folder }), a)
		if j.noteAnswered(t, h.host.Now()); q.result == nil {
			j.headwayAt = h.host.Now()
			t.prefer(q.answers)
		}
		if q.result == nil && q.alike(body) >= q.needs() {
			q.result = a
		}
		if h.dismissOdd(t, q); j.call.isEarly() && j.isReport(q, body) && !j.isSettled(q) {
			h.askForDisks(j, q, a)
		}
	})
}

func (h *Homecoming) dropOut(j *joining, q *inquiry, folder direct.Depot, err error) {
	if h.leader.join != j {
		return
	}
	t := &j.teams[q.Shard]
	h.cfg.Log.Info("a worker has dropped out of a homecoming", "peer", folder.Name, "shard", q.Shard, "error", err)
	if errors.Is(err, direct.ErrUnreachable) && slices.Contains(t.able, folder) {
		t.silent = append(t.silent, folder)
	}
	t.dismiss(folder, err)
	q.asked = slices.DeleteFunc(q.asked, func(d direct.Depot) bool { return d == folder })
}

// dismissOdd drops the folders that two others contradict. Folds are deterministic, so their machines are faulty.
func (h *Homecoming) dismissOdd(t *team, q *inquiry) {
	if q.result == nil || !q.Compare {
		return
	}
	for _, a := range q.answers {
		if a.body != q.result.body && slices.Contains(t.able, a.from) {
			h.stats.Disagreements++
			h.odd[a.from.Name] = h.host.Now()
			h.cfg.Log.Warn("a depot folded a shard differently from two others; check its memory, disk and version", "peer", a.from.Name, "shard", q.Shard)
			t.dismiss(a.from, fmt.Errorf("%s folded it differently", a.from.Name))
		}
	}
}

// Alarm names the folders that others have lately contradicted, in homecomings that this node led. It is zero if there are none.
func (h *Homecoming) Alarm() api.Alarm {
	maps.DeleteFunc(h.odd, func(_ string, at time.Time) bool { return h.since(at) > alarmLasts })
	if len(h.odd) == 0 {
		return api.Alarm{}
	}
	return api.Alarmf(api.AlarmFoldMismatch, "in a homecoming, %.300s folded differently from two other depots; check the memory, disk and version there",
		strings.Join(slices.Sorted(maps.Keys(h.odd)), ", "))
}

func (t *team) dismiss(folder direct.Depot, why error) {
	if i := slices.Index(t.able, folder); i >= 0 {
		t.able, t.failed, t.lastError = slices.Delete(t.able, i, i+1), append(t.failed, folder), why
	}
}

// prefer puts those that have answered first, so that the next question does not wait for the slowest fold.
func (t *team) prefer(answers []*answer) {
	for _, a := range slices.Backward(answers) {
		if i := slices.Index(t.able, a.from); i > 0 {
			t.able = slices.Insert(slices.Delete(t.able, i, i+1), 0, a.from)
		}
	}
}

func (q *inquiry) needs() int {
	if q.Compare {
		return corroboration
	}
	return 1
}

func (q *inquiry) alike(body string) (n int) {
	for _, a := range q.answers {
		if a.body == body {
			n++
		}
	}
	return n
}

func (q *inquiry) mostAlike() (most int) {
	for _, a := range q.answers {
		most = max(most, q.alike(a.body))
	}
	return most
}
