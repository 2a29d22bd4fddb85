package crdt

import (
	"slices"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

const (
	// Keys share so many buckets, which bounds what one judgement can add to a log.
	fallBuckets = 1 << 12
	// A log that passes either bound keeps its newer half.
	maxFallRounds, maxFalls = 1 << 10, 1 << 18
)

// fallLog says which transactions have fallen lately, or risen again, so that an [Abridgement] can tell whether it
// still holds. Each item is one judgement's, and never changes once the judgement is over.
type fallLog struct {
	id      fallMark
	earlier *fallLog
	// first has the earliest of each writer's transactions to fall, on the keys of a bucket.
	first         map[fallPlace]clock.Seq
	rounds, falls int // here and earlier
}

// fallMark names a point in a log. No two logs have the same marks, but a replay and its forks share a past.
type fallMark uint64

var fallMarks atomic.Uint64

type fallPlace struct {
	bucket uint16
	writer clock.WriterID
}

func bucketOf(key string) uint16 { return uint16(xxh3.HashString(key) % fallBuckets) }

func (l *fallLog) mark() fallMark {
	if l == nil {
		return 0
	}
	return l.id
}

// then returns a log with one more round. The receiver is nil for a new one.
func (l *fallLog) then(first map[fallPlace]clock.Seq) *fallLog {
	if l != nil && (l.rounds >= maxFallRounds || l.falls >= maxFalls) {
		l = l.newerHalf()
	}
	return l.with(fallMark(fallMarks.Add(1)), first)
}

func (l *fallLog) with(id fallMark, first map[fallPlace]clock.Seq) *fallLog {
	next := &fallLog{id: id, earlier: l, first: first, rounds: 1, falls: len(first)}
	if l != nil {
		next.rounds, next.falls = l.rounds+1, l.falls+len(first)
	}
	return next
}

func (l *fallLog) newerHalf() (half *fallLog) {
	var newer []*fallLog
	for at := l; at != nil && 2*(l.rounds-at.rounds) < maxFallRounds && 2*(l.falls-at.falls) < maxFalls; at = at.earlier {
		newer = append(newer, at)
	}
	for _, round := range slices.Backward(newer) {
		half = half.with(round.id, round.first)
	}
	return half
}

// mayHave reports whether any of a key's transactions that a context covers may have fallen since the mark.
func (l *fallLog) mayHave(since fallMark, key string, among []clock.Dot) bool {
	bucket := bucketOf(key)
	for ; l.mark() != since; l = l.earlier {
		if l == nil { // it has forgotten, or is another replay's
			return true
		}
		for _, last := range among {
			if first, fell := l.first[fallPlace{bucket, last.Writer}]; fell && first <= last.Seq {
				return true
			}
		}
	}
	return false
}

// noteFall is for a transaction that has just been found to fall, or to fall to a deadline, or to fall no longer.
func (r *Replay) noteFall(rec *record) {
	if r.fell == nil {
		r.fell = map[fallPlace]clock.Seq{}
	}
	for i := range rec.parts {
		place := fallPlace{bucketOf(rec.parts[i].key), rec.id.Writer}
		if first, known := r.fell[place]; !known || rec.id.Seq < first {
			r.fell[place] = rec.id.Seq
		}
	}
}
