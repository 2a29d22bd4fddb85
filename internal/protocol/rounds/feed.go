package rounds

import (
	"math"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/protocol/leaf"
)

// Feed is a [leaf.Feed] of every key.
type Feed struct {
	rounds *Rounds
	// position counts the parts that the leaf has been given.
	position
	// fedAt is the moment of the last round that it has had whole.
	fedAt time.Time

	due time.Time
	// waiting says that no round suits it.
	waiting bool
	round   *round
	// last is the latest that it has begun on, which may still be on its way.
	last *round
	next int // of that round's parts
}

// Feed returns the feed of a leaf that has just linked.
func (rs *Rounds) Feed() *Feed {
	f := &Feed{rounds: rs}
	rs.feeds = append(rs.feeds, f)
	return f
}

// Close implements [leaf.Feed].
func (f *Feed) Close() {
	if f.last != nil {
		f.last.life = resumeWithin
	}
	f.rounds.feeds = slices.DeleteFunc(f.rounds.feeds, func(other *Feed) bool { return other == f })
}

// Seek implements [leaf.Feed].
func (f *Feed) Seek(position string) (err error) {
	f.position, err = readPosition(position)
	f.round, f.waiting = nil, false
	return err
}

// seq is the leaf's last change of a writer. It has all of its own.
func (f *Feed) seq(w clock.WriterID) clock.Seq {
	if w == f.writer {
		return math.MaxUint64
	}
	return max(f.beyond[w], f.rounds.holding().cut[w])
}

// IsOnEpoch reports whether the leaf has said that it is on this node's.
func (f *Feed) IsOnEpoch() bool { return f.epoch == f.rounds.holding().epoch }

func (f *Feed) isFed() bool { return f.rounds.holding().serves && f.IsOnEpoch() }

// lacking counts the changes that the leaf has yet to be given.
func (f *Feed) lacking() (changes clock.Seq) {
	for w, seq := range f.rounds.holding().beyond {
		changes += seq - min(seq, f.seq(w))
	}
	return changes
}

// Lag implements [leaf.Feed].
func (f *Feed) Lag() leaf.Lag {
	switch {
	case !f.isFed():
		return leaf.NotNow
	case f.lacking() > 0:
		return leaf.Behind
	}
	f.fedAt = f.rounds.holding().at
	return leaf.Level
}

// Lacks implements [leaf.Feed].
func (f *Feed) Lacks() (lacks []clock.Dot) {
	now := f.rounds.holding()
	for w, seq := range f.beyond {
		if held := max(now.beyond[w], now.cut[w]); held < seq && w != f.writer {
			lacks = append(lacks, clock.Dot{Writer: w, Seq: held})
		}
	}
	slices.SortFunc(lacks, clock.Dot.Compare)
	return lacks
}

// MayEndEarly implements [leaf.Feed].
func (f *Feed) MayEndEarly() bool { return true }

// Begin implements [leaf.Feed].
func (f *Feed) Begin(due time.Time) { f.due, f.round, f.waiting = due, nil, false }

// Next implements [leaf.Feed].
func (f *Feed) Next() (string, *leaf.End) {
	for {
		r := f.round
		switch {
		case !f.isFed() || r != nil && r.dropped:
			f.round, f.waiting = nil, false
			return "", &leaf.End{}
		case r == nil && f.lacking() == 0:
			return "", &leaf.End{Whole: true, At: f.rounds.holding().at}
		case r == nil:
			if f.waiting = !f.find(); f.waiting {
				return "", nil
			}
		case f.next < len(r.parts):
			p := r.parts[f.next]
			f.next, r.readBytes = f.next+1, max(r.readBytes, p.endsAt)
			if f.give(p) {
				return p.body, nil
			}
		case !r.isPacked():
			return "", nil
		default:
			if f.round, f.fedAt = nil, r.at; !r.at.Before(f.due) {
				return "", &leaf.End{Whole: true, At: r.at}
			}
		}
	}
}

// give reports whether a part has anything for the leaf, which is then taken to hold it.
func (f *Feed) give(p part) (isNew bool) {
	for _, end := range p.ends {
		if f.seq(end.Writer) < end.Seq {
			f.beyond[end.Writer], isNew = end.Seq, true
		}
	}
	return isNew
}

// find takes the round at hand that brings the leaf most, if any suits it.
func (f *Feed) find() (found bool) {
	most := (f.lacking() - 1) / leastShare
	var best *round
	for _, r := range f.rounds.rounds {
		if r.epoch != f.epoch || !r.at.After(f.fedAt) {
			continue
		}
		if gain := f.gainFrom(r); gain > most {
			best, most = r, gain
		}
	}
	if best != nil {
		f.take(best)
	}
	return best != nil
}

func (f *Feed) take(r *round) {
	f.round, f.last, f.next = r, r, 0
	f.rounds.stats.Taken++
}

// gainFrom counts the changes that a round would bring. It is zero if it would leave a gap, or over a fifth would be repeats.
func (f *Feed) gainFrom(r *round) clock.Seq {
	var gain, repeats clock.Seq
	for w, held := range r.held {
		seq, from := f.seq(w), held
		if moved, moves := r.from[w]; moves {
			from = moved
		}
		if seq < from {
			return 0
		} else if seq < held {
			gain, repeats = gain+held-seq, repeats+seq-from
		}
	}
	if 4*repeats > gain {
		return 0
	}
	return gain
}
