// Package partial carries a partial leaf's updates over the link of package leaf. What they hold is for package
// extract to say. This one decides when the upstream works on which, and what either end does after a failure.
package partial

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/base/share"
	"github.com/tidewater-freight/tideline/internal/protocol/leaf"
	"github.com/tidewater-freight/tideline/internal/storage/extract"
	"github.com/tidewater-freight/tideline/internal/storage/store"
)

// Journal 276 explains these.
const (
	// patience is how long a current upstream waits for changes that only the leaf has been sent, before it has the leaf drop them.
	patience = 20 * time.Second
	// epochPatience bounds the further wait for an epoch that lists the leaf's edits of those.
	epochPatience = 2 * time.Minute
	// firstLook and lastLook bound the pauses of [Feed.lookAgain].
	firstLook, lastLook = 5 * time.Second, 10 * time.Minute
	// retryAfter spaces the tries at an update that cannot be made.
	retryAfter = 250 * time.Millisecond
	// aheadBytes is about how much of an update is made before the link has room for it.
	aheadBytes = 256 << 10
	// budgetBytes is for all the parts that have been made and not sent. Each leaf has about three, so they shrink when there are many leaves, down to leastPartBytes.
	budgetBytes, leastPartBytes = 48 << 20, 16 << 10
)

// Config is what an upstream's feeds need of their node.
type Config struct {
	Store *store.Store
	// State says whether the node may serve leaves, and whether it is current. It is called on the loop.
	State func() (serves, current bool)
	// Compact asks for an epoch, and calls done on the loop when there is one, or none can be had.
	Compact func(done func())
	// Jobs is how many may make news at once. As many again may make refills, which take far longer.
	Jobs  int
	Sizes extract.Sizes
	Log   *slog.Logger
}

// Feeds shares an upstream's processor among its partial leaves. It belongs to the loop.
type Feeds struct {
	host          host.Host
	cfg           Config
	news, refills lane
	// open counts the feeds. After an epoch or a bulk load, all of them need long updates at once.
	open int
}

// lane is the feeds that wait for a job, with those whose updates began first at the front. After an epoch every leaf needs a
// refill, and if they took equal turns none would have it until all did.
type lane struct {
	waiting []*Feed
	running int
}

// NewFeeds returns one with no feeds.
func NewFeeds(h host.Host, cfg Config) *Feeds { return &Feeds{host: h, cfg: cfg} }

// Feed implements [leaf.Feed].
type Feed struct {
	all    *Feeds
	source *extract.Source // a job's, while busy
	busy   bool
	// position is for the source to seek, once it is free.
	position string
	closed   bool

	// The update under way, if there is one.
	began   time.Time
	at      time.Time // of its view, or zero until that has been taken
	parts   []string
	unmade  int // an estimate of the bytes beyond those
	end     *leaf.End
	retryAt time.Time
	// lackingSince is when the node, being current, first found that the leaf is ahead of it.
	lackingSince time.Time
	// listed is nil until the patience has run out. It then says whether [Feed.listEdits] has ended.
	listed *bool
	// See [Feed.lookAgain]. The pause is zero if no look is due.
	lookAgainIn time.Duration
	lookAgainAt time.Time
}

// Feed returns one for a leaf with a share.
func (fs *Feeds) Feed(of share.Share, peer host.Peer) *Feed {
	source := extract.NewSource(fs.cfg.Store, of, fs.cfg.Sizes)
	source.TellsRules, source.Name = peer.Version >= host.Version12, peer.Name
	fs.open++
	return &Feed{all: fs, source: source}
}

// Seek implements [leaf.Feed].
func (f *Feed) Seek(position string) error {
	f.position, f.parts, f.end, f.began = position, nil, nil, time.Time{}
	if err := extract.CheckPosition(position); err != nil {
		f.Close()
		return err
	}
	f.catchUp()
	return nil
}

// Close implements [leaf.Feed].
func (f *Feed) Close() {
	if !f.closed {
		f.all.open--
	}
	f.closed = true
	f.catchUp()
}

// catchUp does to the source what could not be done while a job had it, and reports whether there was any such thing.
func (f *Feed) catchUp() bool {
	switch {
	case f.busy:
	case f.closed:
		f.source.Close()
	case f.position != "":
		_ = f.source.Seek(f.position) // it has been checked
		f.position = ""
	default:
		return false
	}
	return true
}

// Lag implements [leaf.Feed].
func (f *Feed) Lag() leaf.Lag {
	f.lookAgain()
	switch serves, _ := f.all.cfg.State(); {
	case !serves || f.busy || f.closed:
		return leaf.NotNow
	case f.began.IsZero() && f.source.IsLevel():
		return leaf.Level
	}
	return leaf.Behind
}

// MayEndEarly implements [leaf.Feed]. A refill shows whole or not at all.
func (f *Feed) MayEndEarly() bool { return false }

// Begin implements [leaf.Feed].
func (f *Feed) Begin(time.Time) { f.began, f.at = f.all.host.Now(), time.Time{} }

// BytesLeft implements [leaf.Sizer].
func (f *Feed) BytesLeft() int {
	left := f.unmade
	for _, part := range f.parts {
		left += len(part)
	}
	return left
}

// Lacks implements [leaf.Feed]. The leaf has only some rows of others' changes, so it can hand none back.
func (f *Feed) Lacks() []clock.Dot { return nil }

// Next implements [leaf.Feed].
func (f *Feed) Next() (part string, end *leaf.End) {
	if len(f.parts) > 0 {
		part, f.parts[0], f.parts = f.parts[0], "", f.parts[1:]
	} else if f.end != nil && !f.all.host.Now().Before(f.retryAt) {
		end, f.end, f.began = f.end, nil, time.Time{}
		return "", end
	}
	if len(f.parts) == 0 && f.end == nil && !f.busy && !f.all.host.Now().Before(f.retryAt) {
		f.all.enqueue(f)
	}
	return part, nil
}

func (fs *Feeds) enqueue(f *Feed) {
	l := &fs.news
	if f.source.Refills() {
		l = &fs.refills
	}
	at := len(l.waiting)
	for at > 0 && l.waiting[at-1].began.After(f.began) {
		at--
	}
	f.busy, l.waiting = true, slices.Insert(l.waiting, at, f)
	fs.run(l)
}

func (fs *Feeds) run(l *lane) {
	for l.running < max(fs.cfg.Jobs, 1) && len(l.waiting) > 0 {
		f := l.waiting[0]
		l.waiting[0], l.waiting = nil, l.waiting[1:]
		if f.busy = false; f.catchUp() {
			continue
		}
		var made batch
		at, room := fs.host.Now(), max(budgetBytes/3/max(fs.open, 1), leastPartBytes)
		f.busy = true
		l.running++
		fs.host.Go(func(ctx context.Context) { made = f.make(ctx, l == &fs.refills, room) }, func() {
			l.running--
			if f.busy = false; !f.catchUp() {
				f.take(made, at)
			}
			fs.run(l)
		})
	}
}

// batch is what one job has made.
type batch struct {
	parts  []string
	unmade int
	isLast bool
	err    error
}

func (f *Feed) make(ctx context.Context, refills bool, roomBytes int) (b batch) {
	f.source.Limit(roomBytes)
	for bytes := 0; bytes < min(aheadBytes, roomBytes) && !b.isLast && b.err == nil && (refills || bytes == 0); {
		var part []byte
		if part, b.isLast, b.err = f.source.Next(ctx); b.err == nil && part != nil {
			b.parts, bytes = append(b.parts, string(part)), bytes+len(part)
		}
	}
	b.unmade = f.source.BytesLeft()
	return b
}

// take is given the result of a job that began at a time.
func (f *Feed) take(b batch, at time.Time) {
	now := f.all.host.Now()
	if _, current := f.all.cfg.State(); !current && f.listed == nil || !errors.Is(b.err, extract.ErrLacking) {
		f.lackingSince, f.listed = time.Time{}, nil
	} else if f.lackingSince.IsZero() {
		f.lackingSince = now
	} else if waited := now.Sub(f.lackingSince); waited >= patience && f.listed == nil {
		listed := new(bool)
		f.listed = listed
		f.listEdits(func() { *listed = true })
	} else if current && f.listed != nil && (*f.listed || waited >= patience+epochPatience) {
		f.source.Overrule()
		f.lookAgainIn, f.lookAgainAt = firstLook, now.Add(firstLook)
	}
	if errors.Is(b.err, extract.ErrLacking) || errors.Is(b.err, extract.ErrOlderEpoch) {
		f.retryAt = now.Add(retryAfter)
		return
	}
	isFirst := f.at.IsZero()
	if f.parts, f.unmade = b.parts, b.unmade; isFirst {
		f.at = at
	}
	if b.err != nil {
		f.all.cfg.Log.Warn("could not make an update for a partial leaf; will try again", "error", b.err)
		f.end, f.retryAt = new(leaf.End), now.Add(patience/4)
	} else if b.isLast {
		f.end = &leaf.End{Whole: true, At: f.at, Empty: isFirst && len(b.parts) == 0}
	}
}

// listEdits asks for an epoch if any of the leaf's writes waits here. Once the leaf had dropped what that builds on,
// it could neither show the write nor list it, and would refuse its document until the next epoch.
func (f *Feed) listEdits(done func()) {
	cfg, own, waits := f.all.cfg, f.source.LeafsOwn(), false
	f.all.host.Go(func(ctx context.Context) {
		v, err := cfg.Store.View()
		if err == nil {
			defer v.Close()
			v.Owed = own
			waits, err = v.OwesAny(ctx)
		}
		if err != nil {
			cfg.Log.Warn("could not look for a partial leaf's writes that wait", "error", err)
		}
	}, func() {
		if waits {
			cfg.Compact(done)
		} else {
			done()
		}
	})
}

// lookAgain repeats that after the leaf has been overruled, ever less often. It goes on making such edits until the update has reached it.
func (f *Feed) lookAgain() {
	now := f.all.host.Now()
	if f.lookAgainIn == 0 || f.lookAgainIn > lastLook || now.Before(f.lookAgainAt) || f.busy || f.closed {
		return
	}
	f.lookAgainIn *= 4
	f.lookAgainAt = now.Add(f.lookAgainIn)
	f.listEdits(func() {})
}
