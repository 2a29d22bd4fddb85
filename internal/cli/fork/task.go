package fork

import (
	"cmp"
	"context"
	"encoding/json"
	"slices"
	"strings"
	"sync"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

// mark says that a key has been dealt with, as the forked side then had it.
type mark struct {
	Key string `json:"key"`
	// State is a digest of its document, and Created has the changes that made that.
	State   string      `json:"state"`
	Created []clock.Dot `json:"created,omitempty"`
	// Counted has its increments, since a version does not tell equal amounts apart.
	Counted clock.Vector `json:"counted,omitempty"`
	// Idle says that the forked side's writes had left it as the kept side has it, and is a digest of those.
	Idle string `json:"idle,omitempty"`
	// Copy names the [forkedCopy] that had it so.
	Copy string `json:"copy,omitempty"`
	// Waits is the key of its listing, if it has been left for a later run.
	Waits string `json:"waits,omitempty"`
	// Others has the states in which other copies have been listed meanwhile.
	Others []string `json:"others,omitempty"`
	// version is that of the mark's own document. shared says that it is older than this fork.
	version string
	shared  bool
}

func (c *Carry) readMarks(ctx context.Context) (map[string]mark, error) {
	marks := map[string]mark{}
	return marks, c.eachKept(ctx, MarkPrefix, func(doc api.Doc) error {
		m := mark{version: doc.Version}
		traced, err := c.Kept.Trace(doc.Key)
		err = cmp.Or(err, json.Unmarshal(doc.Doc, &m))
		m.shared = !hasNews(&traced, c.clocks.forked)
		marks[m.Key] = m
		return err
	})
}

// task is the work on one key.
type task struct {
	plan
	whole       Listed
	kept        api.Doc
	mark, older mark
}

func (t *task) isEmpty() bool {
	return !t.overwrites() && len(t.increments)+len(t.listed)+len(t.settles) == 0
}

// compare plans for a key as if no run had been there. mayBeRivals says that it is disputed, as only the base shows.
func (c *Carry) compare(key string, forked, kept *view.Traced) (p plan, mayBeRivals bool, err error) {
	if forked.Doc.Doc == nil && anyWithin(c.clocks.forked, kept.Created) {
		if *forked, err = c.Forked.Trace(key); err != nil { // for its quarantine
			return p, false, err
		}
	}
	base := sync.OnceValue(func() *view.Traced {
		then, failure := c.traceBase(key)
		err = cmp.Or(err, failure)
		return &then
	})
	look := func(side parting, doc *view.Traced) func() unseen {
		return sync.OnceValue(func() unseen {
			exact := base
			if !c.sums.baseIsExact {
				exact = nil
			}
			u, failure := side.unseenIn(doc, exact)
			err = cmp.Or(err, failure)
			return u
		})
	}
	if err := c.sums.blameSides(forked, kept, base); err != nil {
		return p, false, err
	}
	p = c.clocks.plan(key, forked, kept, past{base, look(c.sums.forked, forked), look(c.sums.kept, kept), len(c.lapses.kept[key]) > 0, c.lapses.deadlineThatTook(kept)})
	mayBeRivals = c.sums.baseIsExact && bothTookAway(forked, kept, base()) && c.lapses.deadlineThatTook(base()) == 0
	if mayBeRivals && !slices.ContainsFunc(p.listed, func(l Listed) bool { return l.Field == "" }) {
		p.dispute(whole(key, forked), bothChanged)
	}
	return p, mayBeRivals, err
}

// task returns nil if the key needs nothing.
func (c *Carry) task(ctx context.Context, key string, forked, kept *view.Traced, held []Listed, older mark) (*task, error) {
	p, mayBeRivals, err := c.compare(key, forked, kept)
	if err != nil {
		return nil, err
	}
	t, conflicts := &task{plan: p, whole: whole(key, forked), kept: kept.Doc, older: older}, conflictsOnlyIn(forked.Doc, kept.Doc)
	isMarked, waits := older.version != "" && !older.shared && older.Idle == "", c.mustWait(&p, forked)
	if !isMarked && t.isEmpty() && len(conflicts)+len(held) == 0 {
		return c.idleTask(t, key, forked)
	}
	t.mark = mark{Key: key, State: digest([]any{forked.Version, t.whole}), Created: slices.Clone(forked.Created), Counted: c.counted(forked), Copy: c.copy}
	if isMarked {
		err = c.followMark(ctx, t, forked, waits)
		conflicts = slices.DeleteFunc(conflicts, func(l Listed) bool {
			was, failure := c.wasListed(l)
			err = cmp.Or(err, failure)
			return was
		})
	} else {
		var isOld bool
		switch isOld, err = c.addsNothing(key, forked, false); {
		case isOld && !mayBeRivals:
			t.plan, conflicts = plan{}, nil
		case (t.overwrites() || len(t.increments) > 0) && c.racedAnEarlierCopy(key, forked, older):
			t.increments = nil
			t.dispute(t.whole, copiesRaced)
		case waits:
			t.wait()
		}
	}
	if t.listed = slices.Concat(t.listed, conflicts, held); err != nil || t.isEmpty() {
		return nil, err
	}
	return t, nil
}

// idleTask only leaves a mark, if the forked side has written to the key.
func (c *Carry) idleTask(t *task, key string, forked *view.Traced) (*task, error) {
	t.mark = mark{Key: key, Copy: c.copy, Idle: c.newsDigest(forked, func(clock.Dot) bool { return true })}
	if t.mark.Idle == "" || t.mark.Idle == t.older.Idle {
		return nil, nil
	}
	if isOld, err := c.addsNothing(key, forked, false); isOld || err != nil {
		return nil, err
	}
	return t, nil
}

// wait lists the document, and leaves its edits to a later run.
func (t *task) wait() {
	t.plan = plan{settles: t.settles}
	t.dispute(t.whole, mayComeAgain)
	t.mark.Waits = listedKey(t.listed[0])
	t.settles = slices.DeleteFunc(t.settles, func(doc api.Doc) bool { return strings.HasPrefix(doc.Key, t.mark.Waits) })
}

// followMark changes the plan for a key that an earlier run has dealt with.
func (c *Carry) followMark(ctx context.Context, t *task, forked *view.Traced, waits bool) (err error) {
	older, increment := t.older, c.newIncrement(t.older, t.mark)
	isSame := older.State == t.mark.State && increment == "" && c.clocks.forked.Includes(older.Counted)
	isLater := !isSame && len(older.Others) == 0 && c.copies[older.Copy] != nil && c.copies[older.Copy].isOutrun
	if older.Waits != "" && (isSame && !waits || isLater) { // any other copy may lack what is listed
		if t.settles, err = c.waitingListing(ctx, older); err != nil || len(t.settles) > 0 {
			if waits {
				t.wait()
			}
			return err
		}
	}
	afresh := t.plan
	if t.plan = (plan{}); isSame {
		if t.mark = older; waits {
			return nil
		}
		return c.settleCounters(t, &afresh, forked)
	}
	neverHadIt := forked.Doc.Doc == nil && len(older.Created) > 0 && !anyWithin(c.clocks.forked, older.Created)
	isOld, err := c.addsNothing(t.mark.Key, forked, true)
	state, why := t.mark.State+increment, changedAgain
	if isOld || neverHadIt || slices.Contains(older.Others, state) {
		t.mark = older
		return err
	}
	if older.State == t.mark.State {
		why = otherIncrements
	}
	if older.Waits != "" { // the mark stays that of the copy which waits
		t.mark = older
		t.mark.Others = append(older.Others, state)
	}
	t.whole.Change = increment
	t.dispute(t.whole, why) // the kept side has some of that work by now, under other names
	return err
}

// settleCounters replaces the listing of each counter that an earlier run could not work out, and that a plan now has, even as nothing.
func (c *Carry) settleCounters(t *task, p *plan, forked *view.Traced) error {
	for _, f := range forked.Fields {
		at := slices.IndexFunc(p.increments, func(s setting) bool { return slices.Equal(s.names, f.Path.Names()) })
		if len(f.Totals) == 0 || at < 0 && isChanged(f, c.clocks.kept) {
			continue
		}
		doc, err := c.Kept.Get(listedKey(untold(t.mark.Key, f)))
		if err != nil {
			return err
		}
		if doc.Doc == nil {
			continue
		}
		if t.settles = append(t.settles, doc); at >= 0 {
			t.increments = append(t.increments, p.increments[at])
		}
	}
	return nil
}
