package history

import (
	"cmp"
	"context"
	"iter"
	"maps"
	"math/bits"
	"slices"
	"strings"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/replica/files"
	"github.com/tidewater-freight/tideline/internal/storage/blob"
	"github.com/tidewater-freight/tideline/internal/storage/record"
	"github.com/tidewater-freight/tideline/internal/storage/store"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

// A segment's first keeper merges it with others of its size, and writes it again when it has records that must go.
//
// Why that loses none: the old descriptions are deleted only once another keeper has the new segment, and only by the writer that described
// that. So a node that lacks an old description has the new one, or a later. After a restart both stay, until they are merged in turn.

const (
	// fanIn segments of about one size are merged, up to maxInputs and maxMergedBytes. Those of settledBytes are large enough.
	fanIn, maxInputs             = 8, 128
	settledBytes, maxMergedBytes = 32 << 20, 256 << 20
	// maxSuccessions may wait for another keeper, or for a backup.
	maxSuccessions = 64
	// The pause between passes doubles up to longestRest, while they find nothing new.
	longestRest = 8 * time.Second
	// Another keeper takes out what must go if the first has not after standInAfter. One that cannot be read is passed over for as long.
	standInAfter = time.Minute
	// holdLasts is how long a backup's word keeps descriptions from being deleted.
	holdLasts = 30 * time.Second
)

// tidying is a keeper's state. While its chore runs, that has the maps and erased.
type tidying struct {
	examined map[string]*examination
	// erased has each key again whenever it has been erased again, and erasedAt the place of its last.
	erased   []view.Erased
	erasedAt map[string]int

	successions []succession
	isRetiring  bool
	passAt      time.Time
	// holds has when each backup's ends, by its id.
	holds map[string]time.Time
	rest  time.Duration
}

// examination is what is known of a segment on this disk.
type examination struct {
	// checked counts the erasures that it has been searched for.
	checked int
	// isWithin says that all its keys have its prefix. Otherwise it is never merged, which would make them count.
	isWithin, hasErased   bool
	dueSince, unreadUntil time.Time
}

// succession is a merge whose inputs are still described. The successor has no name if nothing was left of them.
type succession struct {
	successor segment
	inputs    []string
}

func (s *Service) tendTidying() {
	now := s.Host.Now()
	if !s.Tidying.Ready() || !s.Keep.IsKeeper() && s.successions == nil || !s.IsCurrent() {
		return
	}
	ready := slices.IndexFunc(s.successions, func(m succession) bool {
		return m.successor.count == 0 || s.Keep.IsCopied(m.successor.Name) || s.isOnlyKeeper()
	})
	maps.DeleteFunc(s.holds, func(_ string, until time.Time) bool { return now.After(until) })
	if ready >= 0 && len(s.holds) == 0 {
		m := s.successions[ready]
		s.isRetiring = true
		s.Tidying.Start("delete merged segments of history", func(ctx context.Context) error { return s.retire(ctx, m) }, func(err error) {
			if s.isRetiring = false; err == nil {
				s.successions, s.passAt = slices.Delete(s.successions, ready, ready+1), time.Time{}
			}
		})
	} else if s.Keep.IsKeeper() && !now.Before(s.passAt) && len(s.successions) < maxSuccessions {
		s.startPass(now)
	}
}

func (b Book) retire(ctx context.Context, m succession) error {
	stands := m.successor.count == 0
	_, err := b.Front.Read(func(v *view.View) error {
		if stands || m.successor.Born.Writer != b.Store.Writer() {
			return nil
		}
		return files.Each(ctx, v, m.successor.Name, func(files.Upload) error { stands = true; return nil })
	})
	if err == nil && stands {
		err = b.undescribe(store.Guarded(ctx, func() error { return b.checkWriter(m.successor.Born) }), m.inputs, m.successor.Name)
	}
	return err
}

func (b Book) checkWriter(born clock.Dot) error {
	if born.Seq > 0 && born.Writer != b.Store.Writer() {
		return store.ErrRepairing
	}
	return nil
}

// hold returns this node's last change, which follows every deletion that it will make within holdLasts. It returns nothing while one is under way.
func (s *Service) hold(backup string, ends bool) []byte {
	if ends {
		delete(s.holds, backup)
	} else if s.Keep.IsKeeper() || len(s.successions) > 0 {
		s.holds[backup] = s.Host.Now().Add(holdLasts)
	}
	if s.isRetiring {
		return nil
	}
	writer := s.Store.Writer()
	return []byte(clock.Dot{Writer: writer, Seq: s.Store.Seq(writer)}.String())
}

// Hold asks a keeper, which may be this node, to delete no description for the next half minute, or ends that. It passes on that one's last change, or else nothing.
func (s *Service) Hold(keeper, backup string, ends bool, wait time.Duration, done func(change string, err error)) {
	if keeper == s.Files.Node {
		done(string(s.hold(backup, ends)), nil)
		return
	}
	q := request{kind: askToHold, subject: backup}
	if ends {
		q.text = "end"
	}
	s.Ask(keeper, q.encode(), wait, func(answer []byte, err error) { done(string(answer), err) })
}

// pass is one job, which makes at most one merge.
type pass struct {
	*Service
	began  time.Time
	leads  func(origin string) bool
	busy   map[string]bool
	lost   []string
	number uint64

	// horizon is the time by which records expire. It is no later than the epoch's, since this node's clock may be fast.
	horizon int64
	hasNews bool
	made    succession
}

func (s *Service) startPass(now time.Time) {
	p := &pass{Service: s, began: now, leads: s.Keep.Leads(), busy: map[string]bool{}, lost: s.Keep.Lost(), number: s.Host.Rand().Uint64() | 1}
	for _, m := range s.successions {
		for _, name := range append(slices.Clip(m.inputs), m.successor.Name) {
			p.busy[name] = true
		}
	}
	s.Tidying.Start("merge segments of history", p.run, func(err error) {
		if s.rest = min(max(2*s.rest, leastPause), longestRest); p.hasNews {
			s.rest = leastPause
		}
		if now := s.Host.Now(); err != nil || p.made.inputs == nil {
			s.passAt = now.Add(max(s.rest, min(10*now.Sub(p.began), standInAfter)))
		} else {
			s.successions = append(s.successions, p.made)
		}
	})
}

func (p *pass) run(ctx context.Context) error {
	var all []segment
	if _, err := p.Front.Read(func(v *view.View) (err error) {
		p.horizon = min(v.EpochTime(), p.now())
		if all, err = segmentsIn(ctx, v); err != nil {
			return err
		}
		return p.readErasures(ctx, v)
	}); err != nil {
		return err
	}
	for _, s := range all { // its keeper's disk has gone before it was copied
		if s.isSpare && slices.Contains(p.lost, s.Name) {
			return p.undescribe(ctx, s.descriptions(), "")
		}
	}
	inputs := p.choose(all)
	if inputs == nil {
		return nil
	}
	made := &p.made.successor
	made.Name, made.isMerged = files.NameOf(view.SegmentMark, p.number), true
	if err := p.create(ctx, made, p.survivors(ctx, inputs)); err != nil {
		p.findUnreadable(ctx, inputs)
		return err
	}
	if p.examined[made.Name] = (&examination{checked: len(p.erased)}); made.count == 0 {
		made.Name = ""
	}
	for _, s := range inputs {
		p.made.inputs = append(p.made.inputs, s.descriptions()...)
	}
	return nil
}

func (p *pass) readErasures(ctx context.Context, v *view.View) error {
	for e, err := range v.AllErased(ctx) {
		if err != nil {
			return err
		}
		if len(e.Erasures) > len(p.erasuresOf(e.Key)) {
			p.erasedAt[e.Key], p.erased = len(p.erased), append(p.erased, e)
		}
	}
	return nil
}

func (p *pass) erasuresOf(key string) []view.Erasure {
	if at, ok := p.erasedAt[key]; ok {
		return p.erased[at].Erasures
	}
	return nil
}

// choose returns the segments to merge: those with records that must go, or else the smallest of which there are enough.
func (p *pass) choose(all []segment) []segment {
	slices.SortStableFunc(all, func(a, b segment) int { return cmp.Compare(a.Size, b.Size) })
	var due []segment
	tiers, listed := map[int][]segment{}, map[string]bool{}
	for _, s := range all {
		listed[s.Name] = true
		if c := p.copyOf(&s); !c.Has(blob.Kept) || c.Damaged || p.busy[s.Name] {
			continue
		}
		switch e, leads := p.examine(s), p.leads(s.Origin); {
		case p.began.Before(e.unreadUntil):
		case !e.dueSince.IsZero() && (leads || p.began.Sub(e.dueSince) > standInAfter):
			due = append(due, s)
		case leads && s.Size < settledBytes:
			tier := bits.Len64(uint64(s.Size)) / 3 // each has fanIn times the size of the last
			tiers[tier] = append(tiers[tier], s)
		}
	}
	maps.DeleteFunc(p.examined, func(name string, _ *examination) bool { return !listed[name] })
	for _, tier := range slices.Sorted(maps.Keys(tiers)) {
		if due == nil && len(tiers[tier]) >= fanIn {
			due = tiers[tier]
		}
	}
	var bytes int64
	for i, s := range due {
		if bytes += s.Size; i == maxInputs || i > 0 && bytes > maxMergedBytes {
			return due[:i]
		}
	}
	return due
}

// examine searches a segment for the keys that have been erased since it last did.
func (p *pass) examine(s segment) *examination {
	e := p.examined[s.Name]
	if e == nil {
		e = new(examination)
		p.examined[s.Name], p.hasNews = e, true
	}
	if !e.isWithin && !p.began.Before(e.unreadUntil) {
		if e.isWithin = p.keepsToPrefix(s); !e.isWithin {
			e.unreadUntil = p.began.Add(standInAfter)
		}
	}
	if e.checked < len(p.erased) && !e.hasErased && !p.began.Before(e.unreadUntil) {
		var starts []string
		for _, erased := range p.erased[e.checked:] {
			starts = append(starts, record.StartOf(erased.Key))
		}
		slices.Sort(starts)
		if err := p.read([]segment{s}, func(c *record.Cursor) (err error) {
			for i := 0; i < len(starts) && !e.hasErased && err == nil; i++ {
				e.hasErased, err = p.hasErased(c, starts[i])
			}
			return err
		}); err != nil {
			e.unreadUntil = p.began.Add(standInAfter)
		} else {
			e.checked = len(p.erased)
		}
	}
	if e.dueSince.IsZero() && (e.hasErased || s.due < p.horizon) {
		e.dueSince = p.began
	}
	return e
}

func (p *pass) keepsToPrefix(s segment) bool {
	return s.prefix() == "" || p.read([]segment{s}, func(c *record.Cursor) error {
		for e, err := range c.From("") {
			if err != nil || !strings.HasPrefix(e.Key(), s.prefix()) {
				return cmp.Or(err, wire.ErrMalformed)
			}
		}
		return nil
	}) == nil
}

func (p *pass) hasErased(c *record.Cursor, start string) (bool, error) {
	for e, err := range c.From(start) {
		if err != nil || !strings.HasPrefix(e.Position, start) {
			return false, err
		}
		if r, _ := e.Head(); isErased(&r, p.erasuresOf(r.Key)) {
			return true, nil
		}
	}
	return false, nil
}

// survivors yields the entries of some segments that are to stay.
func (p *pass) survivors(ctx context.Context, inputs []segment) iter.Seq2[record.Entry, error] {
	return func(yield func(record.Entry, error) bool) {
		if err := p.read(inputs, func(c *record.Cursor) error {
			for e, err := range c.From("") {
				if err = cmp.Or(err, ctx.Err()); err != nil {
					return err
				}
				r, malformed := e.Head()
				if malformed == nil && !r.HasExpired(p.horizon) && !isErased(&r, p.erasuresOf(r.Key)) && !yield(e, nil) {
					break
				}
			}
			return nil
		}); err != nil {
			yield(record.Entry{}, err)
		}
	}
}

// findUnreadable follows a merge that has failed, so that one bad segment holds up no others.
func (p *pass) findUnreadable(ctx context.Context, inputs []segment) {
	if p.Files.Folder.CheckRoom(2*inputs[len(inputs)-1].Size) != nil {
		return
	}
	for i := range inputs {
		for _, err := range p.survivors(ctx, inputs[i:i+1]) {
			if err != nil {
				p.examined[inputs[i].Name].unreadUntil = p.began.Add(standInAfter)
			}
		}
	}
}
