package fork

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/share"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

// Several copies of the forked side may be carried over, such as a depot's and then its leaves'. One that lagged shows
// what another has since replaced or deleted, so a copy speaks only for the changes that no earlier one had.

// copyPrefix has a record of each copy that a run has begun on.
const copyPrefix = MarkPrefix + "copy-"

type forkedCopy struct {
	// Had is its clock. The record leaves out what the kept side had too.
	Had    clock.Vector   `json:"had"`
	Share  string         `json:"share,omitempty"`
	Urgent share.Prefixes `json:"urgent,omitempty"`
	// Done says that a run has dealt with all its keys.
	Done bool `json:"done"`

	keys share.Share
	// isOutrun says that this run's copy has all its changes, and hasCut that it had all that this run's copy has folded.
	isOutrun, hasCut bool
}

func (f *forkedCopy) dealtWith(key string) bool {
	return f.Done && f.keys.CheckRead(key) == nil && !f.Urgent.Has(key)
}

func (c *Carry) readCopies(ctx context.Context) error {
	c.copy, c.copies = digest([]any{c.clocks.forked, c.Share, c.Urgent}), map[string]*forkedCopy{}
	return c.eachKept(ctx, copyPrefix, func(doc api.Doc) (err error) {
		f := new(forkedCopy)
		if err := json.Unmarshal(doc.Doc, f); err != nil {
			return err
		}
		had := c.clocks.kept.Clone()
		had.Merge(f.Had)
		f.isOutrun, f.hasCut = c.clocks.forked.Includes(f.Had), had.Includes(c.Forked.Snapshot.Manifest().Cut)
		f.Had, c.copies[doc.Key[len(copyPrefix):]] = had, f
		f.keys, err = share.Parse(f.Share)
		return err
	})
}

func (c *Carry) recordCopy(ctx context.Context, done bool) error {
	if known := c.copies[c.copy]; c.DryRun || known != nil && (known.Done || !done) {
		return nil
	}
	record := forkedCopy{Had: c.clocks.forked.Beyond(c.clocks.kept), Share: c.Share.Encode(), Urgent: c.Urgent, Done: done}
	if _, err := c.To.Put(ctx, copyPrefix+c.copy, record); err != nil {
		return fmt.Errorf("record the copy: %w", err)
	}
	return nil
}

// addsNothing reports that an earlier copy had every change to a key that this one has. If that key has no mark,
// only a copy that had more counts, since a second run on one copy may find more by a base.
func (c *Carry) addsNothing(key string, forked *view.Traced, isMarked bool) (bool, error) {
	for _, f := range c.copies {
		if !f.dealtWith(key) || !f.hasCut || f.isOutrun && !isMarked || hasNews(forked, f.Had) {
			continue
		}
		unfolded, err := c.Forked.Overlay.Get(key) // these include its deletes
		if err != nil || !slices.ContainsFunc(unfolded, func(e crdt.Entry) bool { return !f.Had.Covers(e.Dot()) }) {
			return err == nil, err
		}
	}
	return false, nil
}

// newsDigest stands for those changes behind a document that the kept side lacks, and that a test selects. It is empty if there are none.
func (c *Carry) newsDigest(forked *view.Traced, selects func(clock.Dot) bool) string {
	dots := slices.DeleteFunc(changesBehind(forked), func(d clock.Dot) bool { return c.clocks.kept.Covers(d) || !selects(d) })
	if slices.SortFunc(dots, clock.Dot.Compare); len(dots) == 0 {
		return ""
	}
	return digest(slices.Compact(dots))
}

// racedAnEarlierCopy is for a key about which no run has had to do anything. An earlier copy may have written to it all the same,
// and have left it as the kept side has it. This one's edits would then undo that, unless it shows just those writes of the other's.
func (c *Carry) racedAnEarlierCopy(key string, forked *view.Traced, older mark) bool {
	if marked := c.copies[older.Copy]; older.shared || marked != nil && marked.isOutrun {
		older = mark{}
	}
	return older.Idle != c.newsDigest(forked, func(d clock.Dot) bool {
		for _, f := range c.copies {
			if f.dealtWith(key) && !f.isOutrun && f.Had.Covers(d) {
				return true
			}
		}
		return false
	})
}

// counted has the latest increments of a document that have names, and that the kept side lacks.
func (c *Carry) counted(forked *view.Traced) clock.Vector {
	all := clock.Vector{}
	for _, f := range forked.Fields {
		for _, t := range f.Totals {
			for _, d := range t.Last {
				if !isSum(t) && !c.clocks.kept.Covers(d) {
					all.Raise(d)
				}
			}
		}
	}
	return all
}

// newIncrement names an increment that a mark's copy lacked, if there is one.
func (c *Carry) newIncrement(older, now mark) string {
	if marked := c.copies[older.Copy]; marked != nil && !marked.Had.Includes(now.Counted) {
		return now.Counted.Beyond(marked.Had).Dots()[0].String()
	}
	return ""
}
