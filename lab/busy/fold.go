package busy

import (
	"errors"
	"fmt"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/store"
	"github.com/tidewater-freight/tideline/lab/rig"
)

// A Compaction is the processor time that the end of the played epoch takes, with the collector's.
type Compaction struct {
	// Fold makes the next epoch. Contested is the search, after the swap, for the keys that watchers must be told of.
	Fold, Contested time.Duration
	Epoch           epoch.ID
}

// Compact folds the played minutes. Some of the tape's changes arrive before the swap.
func (b *Bench) Compact() (result Compaction, _ error) {
	err := b.withCopy(func(t *tape) error {
		s, err := b.open(copyDir, func() time.Time { return time.UnixMilli(t.StartMs) })
		if err != nil {
			return err
		}
		return errors.Join(b.compact(s.Store, t, &result), s.close())
	})
	return result, err
}

func (b *Bench) compact(s *store.Store, t *tape, result *Compaction) error {
	for i, first := range t.Spans[:b.Writers] { // each writer's next change closes its totals, as at a ballot
		closing := crdt.CloseTotals(crdt.Author{Dot: clock.Dot{Writer: first.Writer, Seq: first.To}})
		t.Spans[i].Rows = string(crdt.AppendRow(nil, closing.Key, &closing.Entries[0]))
	}
	if err := s.Apply(t.Spans[:b.Writers]); err != nil {
		return err
	}
	err := timed(&result.Fold, func() (err error) {
		result.Epoch, err = s.Fold(b.ctx, t.Epoch, epoch.Plan{Cut: s.Clock(), Voters: t.Voters, Time: t.StartMs})
		return err
	})
	if err = errors.Join(err, s.Apply(t.Spans[b.Writers:min(len(t.Spans), swapSeconds*b.Rate)])); err != nil {
		return err
	}
	next, err := s.Shelf().Open(result.Epoch)
	if err == nil {
		err = s.Adopt(next)
	}
	if err != nil {
		return err
	}
	s.Swap(next)
	v, err := s.View()
	if err != nil {
		return err
	}
	defer v.Close()
	return timed(&result.Contested, func() (err error) { _, err = v.Contested(b.ctx); return err })
}

// swapSeconds of the tape pass between the cut and the swap, if it has so many.
const swapSeconds = 20

func timed(took *time.Duration, work func() error) error {
	began, _ := rig.Used()
	err := work()
	ended, _ := rig.Used()
	*took = ended - began
	return err
}

// Report is a line.
func (c Compaction) Report() string {
	return fmt.Sprintf("a fold takes %.1f s of processor, and the search for contested keys after it %.1f s\n", c.Fold.Seconds(), c.Contested.Seconds())
}

// Summary is for scripts.
func (c Compaction) Summary() string {
	return fmt.Sprintf("epoch=%v fold_s=%.1f contested_s=%.1f", c.Epoch, c.Fold.Seconds(), c.Contested.Seconds())
}
