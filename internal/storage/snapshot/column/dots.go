package column

import (
	"math/bits"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// Change says which change wrote a value, and when.
type Change struct {
	Writer uint32 // its position in a list that both ends have; 0 is a fold
	Seq    clock.Seq
	Time   int64
}

// A change's writer is one of these codes, in a column that the caller chooses.
const (
	sameChange      = iota // all is as in the last change that was spelt out
	noChange               // all is zero
	zeroWriter             // a fold
	favouriteWriter        // see [Dots]
	otherWriter            // plus the high bits of its rank

	// otherWriterBits keeps the table of that column small.
	otherWriterBits = 5
)

// The numbers and times of changes take these columns, one after another. Each
// kind of writer has a pair, because their guesses are not equally good.
const (
	byFavourite = 2 * iota
	byOther
	byFold
	DotColumns

	seqColumn, timeColumn = 0, 1
)

const (
	minSamples = 3
	maxSamples = 256
	maxVotes   = 16
)

// Dots codes changes by what is wrong with a guess at them. Both ends learn
// the same things as they go, so a wrong guess costs bits and nothing else.
//
//   - Neighbouring keys tend to be one depot's. That is the favourite writer,
//     chosen by a running vote.
//   - A lag is a sequence number counted back from the cut. The changes that
//     survive from one epoch have lags that lie close together. If that epoch's
//     own cut is known, they lie just before it.
//   - A writer's times rise with its numbers, so a time is guessed along the
//     line through two of its changes that were sent before. Among many writers
//     there are few of those, and the ends of the change's epoch may stand in.
type Dots struct {
	writers  []writerState  // by position
	ranked   []uint32       // their positions, by rank
	seen     []*writerState // those that have samples
	lowBits  int            // of a rank, beneath those that otherWriter carries
	recent   Recent
	pool     writerState       // the samples of all writers, if there are recent cuts
	spans    [RecentCuts]span  // by age
	sumTimes [RecentCuts]int64 // for each recent epoch, the latest time of its fold's entries

	favourite *writerState
	votes     int
	lags      [16]uint64 // for each stamp, that of the favourite's last change
	last      Change
	// nearer is how many bits the guess by lags would have saved, against that by the epoch's cut. It is about the sum for the last eight.
	nearer int
	// steadier is the like for guessing times across epochs, against within one. Those two are the last guesses.
	steadier       int
	within, across int64
}

// RecentCuts is the most that [Recent] has.
const RecentCuts = 32

// Recent is the cuts of an epoch and those before it, newest first, each by position. Format 8 has none.
type Recent struct {
	Number uint64
	Cuts   [][]clock.Seq
}

type writerState struct {
	position uint32
	rank     uint32
	cut      clock.Seq
	samples  []sample // the first maxSamples seen, nearest to the cut first
	lastTime int64
}

// sample is when a writer made one of its changes. It keeps the low halves, since
// only differences are needed, and most of the cost is in moving samples about.
type sample struct {
	lag  uint32
	time int32
}

// span is the earliest and latest times that have been seen of an epoch's changes.
type span struct {
	first, last int64
	isKnown     bool
}

func (s *span) widen(time int64) {
	if !s.isKnown {
		*s = span{time, time, true}
	}
	s.first, s.last = min(s.first, time), max(s.last, time)
}

// NewDots takes the cut of each writer by position, starting with the fold's 0. Ranked has every position.
// Only the high bits of a rank are compressed, so writers that are about as busy should be together there.
func NewDots(cuts []clock.Seq, ranked []uint32, recent Recent) *Dots {
	d := &Dots{writers: make([]writerState, len(cuts)), ranked: ranked, lowBits: max(bits.Len(uint(len(cuts)-1))-otherWriterBits, 0), recent: recent}
	for rank, i := range ranked {
		d.writers[i] = writerState{position: i, rank: uint32(rank), cut: cuts[i]}
	}
	d.Reset()
	return d
}

// Reset forgets all that was learnt. The list names every writer that there has
// ever been, so it visits only those that were seen.
func (d *Dots) Reset() {
	for _, w := range d.seen {
		w.samples = w.samples[:0]
		w.lastTime = 0
	}
	*d = Dots{writers: d.writers, ranked: d.ranked, seen: d.seen[:0], lowBits: d.lowBits, recent: d.recent, pool: writerState{samples: d.pool.samples[:0]}, favourite: &d.writers[0]}
}

// Put codes a change that the epoch numbered stamp folded, into codes and the
// [DotColumns]. Its writer must be in the list.
func (d *Dots) Put(codes *Writer, cols []Writer, bits *BitWriter, c Change, stamp uint64) {
	w := &d.writers[c.Writer]
	switch {
	case c == Change{}:
		codes.Byte(noChange)
		return
	case c == d.last:
		codes.Byte(sameChange)
		return
	case c.Writer == 0:
		codes.Byte(zeroWriter)
	case w == d.favourite:
		codes.Byte(favouriteWriter)
	default:
		codes.Byte(otherWriter + byte(w.rank>>d.lowBits))
		bits.Bits(uint64(w.rank), d.lowBits)
	}
	cols = cols[d.pair(w):]
	age, isRecent := d.ageOf(stamp)
	if isRecent && !d.inStep() {
		cols[seqColumn].Byte(bits.Unsigned(uint64(d.recent.Cuts[age][w.position] - c.Seq)))
	} else {
		cols[seqColumn].Byte(bits.Signed(int64(c.Seq - d.guessSeq(w, stamp))))
	}
	if isRecent && w.position == 0 {
		cols[timeColumn].Byte(bits.Lopsided(d.sumTimes[age] - c.Time))
		d.sumTimes[age], d.last = max(d.sumTimes[age], c.Time), c
		return
	}
	guess, at := d.guessTime(w, c.Seq, stamp)
	cols[timeColumn].Byte(bits.Signed(c.Time - guess))
	d.learn(w, at, c, stamp)
}

// Get is the inverse of Put.
func (d *Dots) Get(codes *wire.Reader, cols []wire.Reader, bits *BitReader, stamp uint64) Change {
	w := &d.writers[0]
	switch code := codes.Byte(); code {
	case noChange:
		return Change{}
	case sameChange:
		return d.last
	case zeroWriter:
	case favouriteWriter:
		w = d.favourite
	default:
		rank := uint64(code-otherWriter)<<d.lowBits | bits.Bits(d.lowBits)
		w = &d.writers[d.ranked[min(rank, uint64(len(d.ranked)-1))]]
	}
	cols = cols[d.pair(w):]
	c := Change{Writer: w.position}
	age, isRecent := d.ageOf(stamp)
	if isRecent && !d.inStep() {
		c.Seq = d.recent.Cuts[age][w.position] - clock.Seq(bits.Unsigned(cols[seqColumn].Byte()))
	} else {
		c.Seq = d.guessSeq(w, stamp) + clock.Seq(bits.Signed(cols[seqColumn].Byte()))
	}
	if isRecent && w.position == 0 {
		c.Time = d.sumTimes[age] - bits.Lopsided(cols[timeColumn].Byte())
		d.sumTimes[age], d.last = max(d.sumTimes[age], c.Time), c
		return c
	}
	guess, at := d.guessTime(w, c.Seq, stamp)
	c.Time = guess + bits.Signed(cols[timeColumn].Byte())
	d.learn(w, at, c, stamp)
	return c
}

func (d *Dots) ageOf(stamp uint64) (age uint64, isRecent bool) {
	return d.recent.Number - stamp, d.recent.Number-stamp < uint64(len(d.recent.Cuts))
}

// inStep reports that neighbouring keys were written at about the same time, as by a program that goes through them in order.
func (d *Dots) inStep() bool { return d.nearer > 8*2 }

func (d *Dots) pair(w *writerState) int {
	switch {
	case w.position == 0:
		return byFold
	case w == d.favourite:
		return byFavourite
	}
	return byOther
}

func (d *Dots) guessSeq(w *writerState, stamp uint64) clock.Seq {
	if w.position == 0 {
		return 0
	}
	return w.cut - clock.Seq(d.lags[stamp%uint64(len(d.lags))])
}

// guessTime takes the better of two guesses, by how they have done of late. It also returns where the change's sample belongs.
func (d *Dots) guessTime(w *writerState, seq clock.Seq, stamp uint64) (time int64, at int) {
	if w.position == 0 {
		return w.lastTime, 0
	}
	lag := uint32(w.cut - seq)
	at = locate(w.samples, lag)
	d.across = d.guessAcrossEpochs(w, lag, at)
	d.within = d.across
	if age, _ := d.ageOf(stamp); d.votes < maxVotes/2 && d.isOfEpoch(w, seq, age) && d.spans[age].isKnown {
		d.within = d.guessInEpoch(w, lag, at, age)
	}
	if d.steadier < 0 {
		return d.within, at
	}
	return d.across, at
}

// guessAcrossEpochs follows the line through the samples on either side of a change, or
// else through the first and the last. A writer with too few samples is supposed
// to keep the favourite's pace, or if there is no clear one, everybody's.
func (d *Dots) guessAcrossEpochs(w *writerState, lag uint32, at int) int64 {
	if len(w.samples) < minSamples {
		if w = d.favourite; d.recent.Cuts != nil && d.votes < maxVotes/2 {
			w = &d.pool
		}
		if len(w.samples) < minSamples {
			return d.last.Time
		}
		at = locate(w.samples, lag)
	}
	s := w.samples
	if 0 < at && at < len(s) {
		return along(s[at-1], s[at], lag, w.lastTime)
	}
	return along(s[0], s[len(s)-1], lag, w.lastTime)
}

// isOfEpoch reports whether a change lies between a recent cut and the one before. A cell's older entries do not.
func (d *Dots) isOfEpoch(w *writerState, seq clock.Seq, age uint64) bool {
	cuts := d.recent.Cuts
	return age < uint64(max(len(cuts)-1, 0)) && cuts[age+1][w.position] < seq && seq <= cuts[age][w.position]
}

// guessInEpoch goes only by the samples in the change's own epoch, since a writer's pace may differ in the next.
func (d *Dots) guessInEpoch(w *writerState, lag uint32, at int, age uint64) int64 {
	known := &d.spans[age]
	a := sample{uint32(w.cut - d.recent.Cuts[age][w.position]), int32(known.last)}
	b := sample{uint32(w.cut - d.recent.Cuts[age+1][w.position]), int32(known.first)}
	if at > 0 && w.samples[at-1].lag >= a.lag {
		a = w.samples[at-1]
	}
	if at < len(w.samples) && w.samples[at].lag < b.lag {
		b = w.samples[at]
	}
	return along(a, b, lag, known.last)
}

// along returns the time at a lag, on the line through two samples that were taken near some time.
func along(a, b sample, lag uint32, near int64) int64 {
	return near + int64(a.time-int32(near)) + (int64(lag)-int64(a.lag))*int64(b.time-a.time)/max(1, int64(b.lag-a.lag))
}

// locate counts the samples that lag less.
func locate(s []sample, lag uint32) (i int) {
	if len(s) == 0 {
		return 0
	}
	for n := len(s); n > 1; n -= n >> 1 {
		i += n >> 1 & less(s[i+n>>1].lag, lag)
	}
	return i - less(s[i].lag, lag)
}

// less is all ones if a < b, and otherwise 0. The search runs for every change, and
// with a branch it would spend most of its time on guessing it wrong.
func less(a, b uint32) int { return int((int64(a) - int64(b)) >> 63) }

// learn takes in a change that was spelt out.
func (d *Dots) learn(w *writerState, at int, c Change, stamp uint64) {
	lag := uint64(w.cut - c.Seq)
	d.last = c
	if age, isRecent := d.ageOf(stamp); isRecent {
		d.nearer += bits.Len64(uint64(d.recent.Cuts[age][w.position]-c.Seq)) - width(int64(c.Seq-d.guessSeq(w, stamp))) - d.nearer/8
		if d.isOfEpoch(w, c.Seq, age) {
			d.spans[age].widen(c.Time)
		}
		if d.within != d.across {
			d.steadier += width(c.Time-d.within) - width(c.Time-d.across) - d.steadier/64
		}
	}
	if len(w.samples) == 0 {
		d.seen = append(d.seen, w)
	}
	w.add(at, uint32(lag), c.Time)
	if w.position != 0 && d.votes < maxVotes/2 && len(d.pool.samples) < maxSamples {
		d.pool.add(locate(d.pool.samples, uint32(lag)), uint32(lag), c.Time)
	}
	switch {
	case w.position == 0:
	case w == d.favourite:
		d.lags[stamp%uint64(len(d.lags))] = lag
		d.votes = min(d.votes+1, maxVotes)
	case d.votes > 0:
		d.votes--
	default:
		d.favourite = w
	}
}

func width(miss int64) int { return bits.Len64(uint64(miss<<1 ^ miss>>63)) }

// add takes a sample, given where it belongs.
func (w *writerState) add(at int, lag uint32, time int64) {
	w.lastTime = time
	if len(w.samples) < maxSamples && (at == len(w.samples) || w.samples[at].lag != lag) {
		w.samples = slices.Insert(w.samples, at, sample{lag, int32(time)})
	}
}
