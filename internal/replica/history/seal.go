package history

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/rule"
	"github.com/tidewater-freight/tideline/internal/replica/files"
	"github.com/tidewater-freight/tideline/internal/storage/record"
	"github.com/tidewater-freight/tideline/internal/storage/store"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

const (
	// Every node gets each description and each report. So a site seals once in everySite for each site that there is, and at most once in leastPause.
	leastPause, everySite = time.Second, 100 * time.Millisecond
	// A leaf seals no oftener than its pace, up to longestPace.
	longestPace = time.Minute
	// longestSilence bounds the time between an idle site's reports. It is about an hour.
	longestSilence = 4096 * time.Second
	// So many bytes are sealed without waiting. While no keeper is in touch, only those are.
	fullBytes, fullAloneBytes = 8 << 20, 1 << 20
)

// sealing is when the site seals and reports.
type sealing struct {
	own [1]*store.Store
	// sets are the stores' rules as of the last report.
	sets                                       [2]*rule.Set
	sealedAt, reportedAt, stirredAt            time.Time
	sites                                      int
	isHurried, isForced, isPrompted, hasFailed bool
	hadKeeper, hasLeftovers, hasBegun          bool
	// wasCurrent says that the node has been so since it started. Until then its disk may be an old copy, and it publishes no report.
	wasCurrent bool
}

func (s *Service) pause() time.Duration {
	return max(leastPause, time.Duration(s.sites)*everySite, min(s.Pace, longestPace))
}

// isTimeToReport doubles the silences of an idle site. Each ends at a multiple of its length, so that sites report together and the swarm is quiet in between.
func (s *Service) isTimeToReport(now time.Time) bool {
	silence := time.Second
	for silence < longestSilence && 2*silence <= now.Sub(s.stirredAt) {
		silence *= 2
	}
	since, timeOfDay := now.Sub(s.reportedAt), s.Files.TimeOfDay()
	return since >= s.pause() && (s.isPrompted || since > timeOfDay.Sub(timeOfDay.Truncate(silence)))
}

func serves(st *store.Store) bool {
	_, behind := st.Behind()
	_, manifest := st.Epoch()
	return behind == nil && manifest != nil && st.Health().Failure == nil
}

func (s *Service) tendSealing() {
	if !s.Sealing.Ready() {
		return
	}
	now, stores, waiting := s.Host.Now(), s.stores(), 0
	var sets [2]*rule.Set
	for i, st := range stores {
		_, bytes := st.Records().Size()
		waiting, sets[i] = waiting+bytes, st.KnownRules()
	}
	hasKeeper := s.isOnlyKeeper() || len(s.OtherKeepers()) > 0
	if waiting > 0 || sets != s.sets || hasKeeper && !s.hadKeeper {
		s.stirredAt = now
	}
	if s.hadKeeper = hasKeeper; !s.wasCurrent && s.IsCurrent() {
		s.wasCurrent, s.sets = true, [2]*rule.Set{}
	}
	_, isSettled := s.Lane()
	reports := isSettled && (sets != s.sets || s.wasCurrent && s.isTimeToReport(now) && (waiting == 0 || hasKeeper) && len(s.Store.KnownRules().Histories) > 0)
	isDue := now.Sub(s.sealedAt) >= s.pause()
	seals := waiting > 0 && (isDue || !s.hasLeftovers) &&
		(s.hasFailed || s.isForced || waiting >= fullBytes || hasKeeper && (s.isHurried || isDue) || !hasKeeper && waiting >= fullAloneBytes)
	if !reports && !seals || !serves(s.Store) || s.Front.IsRetired() || !s.Files.HasDescriptions() {
		return
	}
	if reports = reports && serves(stores[0]); !reports && !seals {
		return
	}
	c := &cycle{Service: s, stores: stores, reports: reports, number: s.Host.Rand().Uint64() | 1, isFirst: !s.hasBegun, publishes: s.wasCurrent}
	s.isHurried, s.isForced, s.isPrompted = false, false, s.isPrompted && !reports
	s.Sealing.Start("store the records of history", c.run, func(err error) {
		if s.hasFailed = err != nil; err != nil {
			return
		}
		s.sealedAt, s.hasLeftovers, s.hasBegun, s.sites = now, c.hasLeftovers, true, cmp.Or(c.sites, s.sites)
		if reports {
			s.sets, s.reportedAt = sets, now
		}
		if c.report != "" && s.Upstream != nil {
			s.untold = c.report
		}
	})
}

// cycle is one job, which seals all that waits and may then report. Of its service it uses only the book and [securing].
type cycle struct {
	*Service
	stores                      []*store.Store
	reports, publishes, isFirst bool
	number                      uint64

	described    clock.Dot // the last segment's change
	hasLeftovers bool
	report       string
	sites        int
}

func (c *cycle) run(ctx context.Context) (err error) {
	if c.isFirst {
		if err := c.findFresh(ctx); err != nil {
			return err
		}
	}
	sheds := make([]store.Watershed, len(c.stores))
	for i := 0; i < len(sheds) && c.reports; i++ {
		if sheds[i], err = c.stores[i].Watershed(); err != nil {
			return err
		}
	}
	for _, st := range c.stores {
		err := c.seal(ctx, st)
		if errors.Is(err, syscall.ENOSPC) {
			st.Records().Refuse(err)
		} else if err == nil {
			st.Records().Refuse(nil)
		}
		if err != nil {
			return err
		}
	}
	if !c.reports {
		return nil
	}
	return c.state(ctx, sheds)
}

// seal makes one segment, or at a partial leaf one for each prefix. It leaves the records of any that the leaf may no longer write.
// After a failure or a crash it may seal a record again, which does no harm.
func (c *cycle) seal(ctx context.Context, st *store.Store) error {
	batches := st.Records().Batches()
	if len(batches) == 0 {
		return nil
	}
	byPrefix := map[string][]record.Entry{}
	var entries []record.Entry
	var left []record.Batch
	var writes []record.Writes
	for _, b := range batches {
		entries, _ = record.ReadEntries(b.Entries, entries[:0]) // this node has encoded them
		var rest []byte
		b.Count = 0
		for _, e := range entries {
			if prefix, ok := c.prefixOf(e); ok {
				byPrefix[prefix] = append(byPrefix[prefix], e)
			} else {
				rest, b.Count = e.Append(rest), b.Count+1
			}
		}
		if b.Entries = string(rest); rest != nil {
			left, c.hasLeftovers = append(left, b), true
		}
		if n := len(writes) - 1; n >= 0 && writes[n].Writer == b.Writer {
			writes[n].First, writes[n].Last = min(writes[n].First, b.First), max(writes[n].Last, b.Last)
		} else {
			writes = append(writes, b.Writes)
		}
	}
	for _, prefix := range slices.Sorted(maps.Keys(byPrefix)) {
		slices.SortFunc(byPrefix[prefix], record.Entry.Compare)
		var s segment
		c.number += 2
		s.Name = files.NameOf(view.SegmentMark+prefix, c.number)
		if err := c.create(ctx, &s, func(yield func(record.Entry, error) bool) {
			for _, e := range byPrefix[prefix] {
				if !yield(e, nil) {
					return
				}
			}
		}); err != nil {
			return err
		}
		c.described = s.Born
		c.addFresh(&s, writes)
	}
	st.Records().Sealed(len(batches), left)
	return st.SaveRecords()
}

func (c *cycle) prefixOf(e record.Entry) (string, bool) {
	if !c.Store.IsPartial() {
		return "", true
	}
	i := slices.IndexFunc(c.Writable, func(prefix string) bool { return strings.HasPrefix(e.Key(), prefix) })
	if i < 0 || c.Store.CheckWrite(view.FilePrefix+view.SegmentMark+c.Writable[i]) != nil {
		return "", false
	}
	return c.Writable[i], true
}
