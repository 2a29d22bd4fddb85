package homecoming

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/protocol/direct"
	"github.com/tidewater-freight/tideline/internal/protocol/paxos"
	"github.com/tidewater-freight/tideline/internal/storage/bundle"
)

// maxFolds bounds the shards that a node has been asked about.
const maxFolds = 4 * maxShards

// folder is this node's work for others.
type folder struct {
	// arrived waits for the job that keeps slices, so that many share a sync of the disk.
	arrived []arrival
	keeping bool

	dialled         *call         // the last for which it has made its links
	begun           paxos.ValueID // the last whose shards this node took up unasked
	folds           []*fold
	jobs, shortJobs int
	// brisk says that the last job's answers took less than a tick each.
	brisk bool
}

type arrival struct {
	slices []string
	done   reply
}

// fold is one shard of one value.
type fold struct {
	value   paxos.ValueID
	number  int
	heardAt time.Time

	// missing is the bundles whose slices it lacks, and lenders those that it has yet to ask for them. Both are set once it is sought.
	sought, borrowing bool
	missing           []bundle.ID
	lenders           []direct.Depot

	shard     Shard // nil until it has all its inputs
	resource  *resource
	questions []question
	withheld  []func()           // give their answers, once it is safe
	stop      context.CancelFunc // of its job
	err       error              // once set, the answer to every question
}

type question struct {
	kind byte // of its request
	body string
	done reply
}

// unasked has a shard folded.
var unasked = question{kind: askEarly, done: func([]byte, error) {}}

// keep makes slices durable.
func (h *Homecoming) keep(slices []string, done reply) {
	h.folder.arrived = append(h.folder.arrived, arrival{slices, done})
	h.keepArrived()
}

func (h *Homecoming) keepArrived() {
	f := &h.folder
	if f.keeping || len(f.arrived) == 0 {
		return
	}
	batch, store := f.arrived, h.node.Slices()
	f.arrived, f.keeping = nil, true
	var all []string
	for _, a := range batch {
		all = append(all, a.slices...)
	}
	var err error
	h.host.GoUrgently(func(context.Context) { err = store.Keep(all...) }, func() {
		f.keeping = false
		for _, a := range batch {
			a.done(nil, err)
		}
		h.keepArrived()
	})
}

// lend answers with those of some bundles' slices that this node has.
func (h *Homecoming) lend(keys bundle.Keys, bundles []bundle.ID, done reply) {
	store := h.node.Slices()
	var found []string
	h.host.GoUrgently(func(context.Context) { found = store.Lend(keys, bundles) }, func() { done(wire.AppendStrings(nil, found), nil) })
}

// question may be the first that a node hears of a shard: it is a spare, or the draft is on its way.
func (h *Homecoming) question(value paxos.ValueID, shard int, q question) {
	i := slices.IndexFunc(h.folder.folds, func(f *fold) bool { return f.value == value && f.number == shard })
	if i < 0 {
		if i = len(h.folder.folds); i == maxFolds {
			q.done(nil, errors.New("it has too many shards"))
			return
		}
		h.folder.folds = append(h.folder.folds, &fold{value: value, number: shard, heardAt: h.host.Now()})
		if q.body != "" {
			h.question(value, shard, unasked)
		}
	}
	switch f := h.folder.folds[i]; {
	case f.err != nil:
		q.done(nil, f.err)
	case q.kind != askDisks:
		f.questions = append(f.questions, q)
	case f.shard != nil && f.shard.Folded():
		f.withheld = append(f.withheld, func() { q.done(nil, f.err) })
	default:
		q.done(nil, errors.New("it has not folded that shard"))
	}
}

func (f *fold) fail(err error) {
	questions := f.questions
	f.err, f.questions = err, nil
	if f.stop != nil {
		f.stop()
	}
	f.release()
	for _, q := range questions {
		q.done(nil, err)
	}
}

func (f *fold) release() {
	withheld := f.withheld
	f.withheld = nil
	for _, give := range withheld {
		give()
	}
}

func (f *folder) dropAll() {
	folds := f.folds
	f.folds, f.brisk = nil, false
	for _, one := range folds {
		one.fail(errOver)
	}
}

func (h *Homecoming) tendFolds(now time.Time) {
	c := h.board.livingOfAny(now)
	if c != nil && c.call != h.folder.dialled && c.draft == nil {
		h.folder.dialled = c.call
		h.dialAhead(c.call)
	}
	if c != nil && c.draft != nil && c.draft.value != h.folder.begun && h.facts.OnParent {
		h.folder.begun = c.draft.value
		for shard := range c.shards.Count() {
			if h.placeIn(c.call, shard) < teamSize {
				h.question(c.draft.value, shard, unasked)
			}
		}
	}
	var ready []*fold
	for _, f := range slices.Clone(h.folder.folds) {
		overdue := now.Sub(f.heardAt) > inputsWithin
		switch {
		case !h.isInShards(f.value) || f.number >= c.shards.Count():
			if f.sought || overdue {
				h.folder.folds = slices.DeleteFunc(h.folder.folds, func(other *fold) bool { return other == f })
				f.fail(errOver)
			}
		case f.err != nil:
		case !f.sought || len(f.missing) > 0:
			h.seek(f, c)
		case f.shard == nil:
			h.openShard(f, c, overdue)
		default:
			if f.shard.Safe() {
				f.release()
			}
			if len(f.questions) > 0 && !f.resource.busy {
				ready = append(ready, f)
			}
		}
	}
	h.answerSome(c, ready)
}

// seek waits for the slices that are on their way, and borrows the rest. At least two of the shard's folders have each.
func (h *Homecoming) seek(f *fold, c *progress) {
	if !f.sought {
		f.sought, f.missing = true, slices.Clone(c.draft.bundles)
		f.lenders = slices.DeleteFunc(c.inTurn(f.number, h.host.Rand().IntN(teamSize)), func(d direct.Depot) bool { return d.Name == h.cfg.Name })
	}
	store, keys := h.node.Slices(), c.shards.Keys(f.number)
	f.missing = slices.DeleteFunc(f.missing, func(id bundle.ID) bool { return store.Has(keys, id) })
	switch {
	case len(f.missing) == 0 || f.borrowing || h.folder.keeping || h.Links.Receiving():
	case len(f.lenders) == 0:
		f.fail(errors.New("it lacks some of the slices"))
	default:
		lender := f.lenders[0]
		f.borrowing, f.lenders = true, f.lenders[1:]
		h.ask(lender, h.lendRequest(keys, f.missing), func(answer string, _ error) {
			h.keep(wire.NewReader(answer).Texts(), func([]byte, error) { f.borrowing = false })
		})
	}
}

// openShard waits for the plan, the slices, and the changes that no bundle has.
func (h *Homecoming) openShard(f *fold, c *progress, overdue bool) {
	plan, known := h.node.Plan(f.value)
	switch {
	case known && h.node.Clock().Includes(unbundled(plan, c.draft.bundles)):
		shard, err := h.node.OpenShard(h.facts.Parent, plan, c.shards.Keys(f.number), c.namesOf(f.number), c.draft.bundles)
		if err != nil {
			f.fail(err)
			return
		}
		f.shard, f.resource = shard, h.track(f.value, shard.Close)
	case overdue:
		f.fail(errors.New("it lacks some of the cut's changes"))
	}
}

func unbundled(plan epoch.Plan, bundles []bundle.ID) clock.Vector {
	rest := plan.Cut.Clone()
	for _, id := range bundles {
		for w, seq := range id.Upto {
			if rest[w] == seq {
				delete(rest, w)
			}
		}
	}
	return rest
}
