package homecoming

import (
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
	began time.Time
	// headwayAt is when a question was last settled, or a step taken.
	headwayAt time.Time
	stepBegan time.Time
	join      Join
	teams     []team // by shard
	// spares is all that could fold, in the order that they are turned to.
	spares    []direct.Depot
	inquiries []*inquiry // of the present round

	manifest *snapshot.Manifest
	id       epoch.ID
}

// team is one shard's folders.
type team struct {
	able, failed []direct.Depot
	lastError    error
}

// inquiry is one question, and what has come of it.
type inquiry struct {
	snapshot.Question
	asked   []direct.Depot
	askedAt time.Time
	awaited int
	answers []answer
	result  *answer
}

type answer struct {
	from direct.Depot
	body string
}

func (h *Homecoming) startJoin(g *gathering, value paxos.ValueID, plan epoch.Plan) {
	join, err := h.node.StartJoin(h.facts.Parent, plan, g.call.shards)
	if err != nil {
		h.fail(g.call, err)
		return
	}
	j := &joining{resource: h.track(value, join.Close), call: g.call, began: g.began, headwayAt: h.host.Now(), join: join, spares: g.spares}
	for shard := range g.call.shards.Count() {
		t := team{lastError: errors.New("their answers differ")}
		for _, i := range g.call.foldersOf(shard) {
			t.able = append(t.able, g.call.folders[i])
		}
		j.teams = append(j.teams, t)
	}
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
	settled := true
	for _, q := range j.inquiries {
		if q.result != nil {
			continue
		}
		settled = false
		if !h.pursue(j, q, now) {
			h.fail(j.call, fmt.Errorf("too few folders of shard %d agree: %w", q.Shard, j.teams[q.Shard].lastError))
			return
		}
	}
	if settled {
		h.step(j)
	}
}

// step gives the join a round's answers, and gets the next round.
func (h *Homecoming) step(j *joining) {
	var taken []inquiry
	began, bytes := h.host.Now(), 0
	for _, q := range j.inquiries {
		taken = append(taken, inquiry{Question: q.Question, result: q.result})
		bytes += len(q.result.body)
	}
	j.busy, j.stepBegan, j.inquiries = true, began, nil
	var questions []snapshot.Question
	var manifest *snapshot.Manifest
	var id epoch.ID
	var err error
	h.host.GoUrgently(func(ctx context.Context) {
		for _, q := range taken {
			j.join.Take(q.Question, []byte(q.result.body))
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
			j.manifest, j.id = manifest, id
			h.pulse(j.call, h.host.Now())
			h.cfg.Log.Info("joined a homecoming's shards", "epoch", id, "took", h.since(j.began), "bytes_taken", bytes, "last_step", h.since(began))
		default:
			h.cfg.Log.Info("asking a homecoming's folders", "epoch", h.facts.Parent, "questions", len(questions), "first_shard", questions[0].Shard,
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
		hopeless := q.mostAlike()+q.awaited < q.needs()
		i := slices.IndexFunc(t.able, func(d direct.Depot) bool { return !slices.Contains(q.asked, d) })
		switch {
		case i >= 0 && (hopeless || q.Compare || now.Sub(q.askedAt) > hedgeAfter):
			h.inquire(j, q, t.able[i], now)
		case !hopeless:
			return true
		case !j.recruit(t):
			return false
		}
	}
}

// recruit gives a shard one more folder, which will borrow the slices.
func (j *joining) recruit(t *team) bool {
	i := slices.IndexFunc(j.spares, func(d direct.Depot) bool { return !slices.Contains(t.able, d) && !slices.Contains(t.failed, d) })
	if i < 0 || len(t.able)+len(t.failed) >= foldersPerShard+maxSpares {
		return false
	}
	spare := j.spares[i]
	t.able, j.spares = append(t.able, spare), append(slices.Delete(j.spares, i, i+1), spare)
	return true
}

func (h *Homecoming) inquire(j *joining, q *inquiry, folder direct.Depot, now time.Time) {
	t := &j.teams[q.Shard]
	q.asked, q.askedAt = append(q.asked, folder), now
	q.awaited++
	h.ask(folder, h.questionRequest(j.value, q.Shard, q.Body), func(body string, err error) {
		q.awaited--
		if h.leader.join != j {
			return
		}
		if err != nil {
			h.cfg.Log.Info("a folder has dropped out of a homecoming", "peer", folder.Name, "shard", q.Shard, "error", err)
			t.dismiss(folder, err)
			return
		}
		q.answers = append(q.answers, answer{folder, body})
		if q.result == nil && q.alike(body) >= q.needs() {
			q.result, j.headwayAt = &answer{folder, body}, h.host.Now()
			t.prefer(q.answers)
		}
		h.dismissOdd(t, q)
	})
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
func (t *team) prefer(answers []answer) {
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
