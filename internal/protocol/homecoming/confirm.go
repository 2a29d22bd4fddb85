package homecoming

import (
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/protocol/direct"
)

// A hash may be proposed only once two folders of each shard agree, and what they have dropped is on four disks. But to fetch a candidate
// commits a node to nothing, and takes longer than all of that. So in an early call the join *presumes* each shard's first answer, the
// candidate is announced in the pulse, and the leader *confirms* it while it spreads:
//
//   - Every answer that was presumed must be given by a second folder. If two give another, the join starts again, and presumes nothing.
//   - One of those that agree must have heard of the four disks. In any other call, no folder answers before it has.

// isReport tells a shard's summary from a survey, which other shards would be folded by, and from what the join checks by a hash.
func (j *joining) isReport(q *inquiry, body string) bool {
	return q.Compare && !j.join.IsSurvey(q.Question, body)
}

// mayPresume reports that a question has an answer which the join can go on with.
func (j *joining) mayPresume(q *inquiry) bool {
	return j.presumes && len(q.answers) > 0 && j.isReport(q, q.answers[0].body)
}

// isSettled reports that a question needs nothing more of any folder.
func (j *joining) isSettled(q *inquiry) bool {
	if q.result == nil || !j.call.isEarly() || !j.isReport(q, q.result.body) {
		return q.result != nil
	}
	return slices.ContainsFunc(q.answers, func(a *answer) bool { return a.isSafe && a.body == q.result.body })
}

// isConfirmed reports that the candidate may be proposed.
func (j *joining) isConfirmed() bool { return j.manifest != nil && len(j.unconfirmed) == 0 }

// askForDisks follows a folder's report.
func (h *Homecoming) askForDisks(j *joining, q *inquiry, a *answer) {
	q.awaitedDisks++
	h.ask(a.from, h.questionRequest(askDisks, j.value, q.Shard, nil), func(_ string, err error) {
		if q.awaitedDisks--; err != nil {
			h.dropOut(j, q, a.from, err)
		} else if !j.isSettled(q) {
			a.isSafe, j.headwayAt = true, h.host.Now()
		}
	})
}

// confirm acts on the answers that have come since the join took theirs. No step of that may be running.
func (h *Homecoming) confirm(j *joining, now time.Time) {
	if slices.ContainsFunc(j.unconfirmed, func(q *inquiry) bool { return q.result != nil && q.result.body != q.taken }) {
		h.joinAgain(j, now)
		return
	}
	if j.unconfirmed = slices.DeleteFunc(j.unconfirmed, j.isSettled); j.isConfirmed() {
		h.cfg.Log.Info("confirmed a homecoming's shards", "epoch", j.id, "took", h.since(j.began))
	} else if j.manifest != nil && h.facts.Spreading { // which may be what fills the links
		j.headwayAt = now
	}
}

// recall gives the folders that could not be reached another try, once there is a candidate to save. It reports whether there were any.
func (j *joining) recall(t *team, q *inquiry, now time.Time) bool {
	if j.manifest == nil || len(t.silent) == 0 {
		return false
	}
	if now.Sub(q.askedAt) > hedgeAfter {
		isSilent := func(d direct.Depot) bool { return slices.Contains(t.silent, d) }
		t.able, t.failed, t.silent = append(t.able, t.silent...), slices.DeleteFunc(t.failed, isSilent), nil
	}
	return true
}

// joinAgain withdraws the candidate. The folders that have been dismissed stay so.
func (h *Homecoming) joinAgain(j *joining, now time.Time) {
	h.cfg.Log.Info("joining a homecoming's shards again", "epoch", h.facts.Parent)
	h.open = slices.DeleteFunc(h.open, func(r *resource) bool { return r == j.resource })
	j.close()
	h.openJoin(&joining{call: j.call, plan: j.plan, rows: j.rows, began: j.began, teams: j.teams, spares: j.spares}, j.value)
	if h.leader.join != nil {
		h.pulse(j.call, now)
	}
}
