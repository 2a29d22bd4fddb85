package relay

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/codec"
)

// A run that the store ingests, as part of a table, costs a fraction of one that is applied row by row. So a table that
// fails counts only against its own runs, and if the store names the one at fault, the others are tried again. See journal 1020.

const (
	// Runs that are read in place are worth a table at this fraction of [Config.IngestBytes]: by default, 500 rows.
	inPlaceFraction = 128
	// gatherFor is the least time between such small tables. Each costs half a dozen syncs of the disk.
	gatherFor = 200 * time.Millisecond
	// A run is given up after maxFailures tables, or a queue in which none is fit would be read once for each of its runs.
	maxFailures = 3
	// slowLogGap is the least time between two lines about runs that went row by row.
	slowLogGap = 5 * time.Second
)

// leastToIngest is how many bytes of the queue's runs are worth a table.
func (in *receiver) leastToIngest() int {
	if slices.ContainsFunc(in.unpacker.queue, func(next *unpackable) bool { return next.inPlace }) {
		return in.cfg.IngestBytes / inPlaceFraction
	}
	return in.cfg.IngestBytes
}

// isGathering reports that the queue would make a small table, and should wait for more runs.
func (in *receiver) isGathering() bool {
	k := &in.unpacker
	return in.host.Now().Before(k.ingestedAt.Add(gatherFor)) && k.queuedBytes < in.cfg.IngestBytes && k.queuedBytes >= in.leastToIngest() &&
		len(k.queue) < maxIngestedRuns
}

func (j *unpackJob) chooseTables(queuedBytes int) {
	if queuedBytes >= j.leastBytes {
		j.firsts = firstOfEachWriter(j.queue)
		j.toIngest = slices.DeleteFunc(slices.Clone(j.firsts), isUnfit)
		j.laterTables = smallTablesAfter(j.firsts, j.queue)
	}
}

func (j *unpackJob) makeTables(ctx context.Context) {
	prepare := func(next *unpackable) bool { return j.prepare(ctx, next) }
	txns := 0
	for i, next := range j.toIngest {
		if i >= maxIngestedRuns && (txns < i*manyTxns || txns > maxTxnsTogether) {
			j.toIngest, j.laterTables = j.toIngest[:i], nil
			break
		}
		if !prepare(next) {
			return
		}
		if next.err == nil {
			txns += codec.Transactions(codec.Split(next.whole).Rest)
		}
	}
	j.ingest(ctx, j.toIngest)
	for _, runs := range j.laterTables {
		if !all(j.firsts, isIngested) || !all(j.toIngest, isIngested) || !all(runs, prepare) {
			break
		}
		j.toIngest = append(j.toIngest, runs...)
		j.ingest(ctx, runs)
	}
}

func (j *unpackJob) ingest(ctx context.Context, runs []*unpackable) {
	runs = slices.DeleteFunc(slices.Clone(runs), isUnfit)
	if len(runs) == 0 {
		return
	}
	whole := make([]string, len(runs))
	for i, next := range runs {
		whole[i] = next.whole
	}
	var taken []int
	taken, j.ingestErr = j.store.Ingest(ctx, whole, j.leastBytes)
	blame, isNamed := errors.AsType[Culprit](j.ingestErr)
	for i, next := range runs {
		switch {
		case slices.Contains(taken, i):
			next.done, next.ingested = true, true
		case j.ingestErr == nil:
			next.declined = true
		case isNamed && blame.Culprit() != next.run.writer.id:
			next.failures++
		default:
			next.failures = maxFailures
		}
	}
}

// Culprit is an error from [Store.Ingest] for which only one writer's run is to blame.
type Culprit interface {
	error
	Culprit() clock.WriterID
}

// leftOver is the runs to unpack once the tables have been made.
func (j *unpackJob) leftOver() []*unpackable {
	mayRetry := func(next *unpackable) bool { return j.ingestErr != nil && !isUnfit(next) }
	if !slices.ContainsFunc(j.toIngest, isIngested) && !slices.ContainsFunc(j.toIngest, mayRetry) {
		return j.queue
	}
	// A short run that was left over probably closes a gap in a writer's live changes. Those
	// stand still until it is applied, so it must not wait for the whole of a backlog.
	var short []*unpackable
	for _, next := range slices.Concat(j.firsts, j.toIngest) {
		isLeft := isUnfit(next) || slices.Contains(j.toIngest, next) && !next.ingested && !mayRetry(next)
		if isLeft && (next.run.size < j.longBytes || next.err != nil) && !slices.Contains(short, next) {
			short = append(short, next)
		}
	}
	return short
}

func isUnfit(next *unpackable) bool { return next.err != nil || next.failures >= maxFailures }

// noteDropped takes account of runs that were dropped, as at a swap, while the store was ingesting
// them. The node has their changes all the same, and may be the only one that can pass them on.
func (in *receiver) noteDropped(runs []*unpackable) {
	for _, next := range runs {
		if w := next.run.writer; next.ingested && next.run.state == dropped {
			in.catchUp(w, in.store.Clock())
		}
	}
}

func isIngested(next *unpackable) bool { return next.ingested }

// firstOfEachWriter picks the runs that can be ingested together. A node that falls behind
// has more of them waiting, and so makes fewer and larger tables.
func firstOfEachWriter(queue []*unpackable) (first []*unpackable) {
	for _, next := range queue {
		sameWriter := func(other *unpackable) bool { return other.run.writer == next.run.writer }
		if len(first) < maxRunsTogether && !slices.ContainsFunc(first, sameWriter) {
			first = append(first, next)
		}
	}
	return slices.DeleteFunc(first, func(next *unpackable) bool { return next.run.state == dropped })
}

// smallTablesAfter picks the next run of each writer, and so on, for as long as that leaves the job small.
func smallTablesAfter(first, queue []*unpackable) (later [][]*unpackable) {
	queue = slices.Clone(queue)
	for last, bytes := first, packedBytesOf(first); len(later)+1 < smallJobRuns; later = append(later, last) {
		queue = slices.DeleteFunc(queue, func(next *unpackable) bool { return slices.Contains(last, next) })
		last = firstOfEachWriter(queue)
		if bytes += packedBytesOf(last); len(last) == 0 || bytes > smallJobBytes {
			break
		}
	}
	return later
}

func packedBytesOf(runs []*unpackable) (bytes int) {
	for _, next := range runs {
		bytes += next.run.size
	}
	return bytes
}

func all(runs []*unpackable, holds func(*unpackable) bool) bool {
	return !slices.ContainsFunc(runs, func(next *unpackable) bool { return !holds(next) })
}

// slowPath is what has been logged of the runs that went row by row.
type slowPath struct {
	logged             RunBytes
	loggedAt, failedAt time.Time
}

func (in *receiver) noteFailedTable(err error) {
	in.stats.FailedTables++
	if s, now := &in.unpacker.slow, in.host.Now(); now.Sub(s.failedAt) >= slowLogGap {
		s.failedAt = now
		in.cfg.Log.Info("could not make a table of some runs", "error", err, "times", in.stats.FailedTables)
	}
}

// noteApplied counts a run by the way that it went. It logs once those that went row by row would have been worth a table.
func (in *receiver) noteApplied(next *unpackable) {
	sum, size := &in.stats.Applied, uint64(next.run.size)
	switch {
	case next.ingested:
		sum.AsTables += size
	case next.failures > 0:
		sum.Failed += size
	case next.declined:
		sum.Declined += size
	default:
		sum.TooFew += size
	}
	s, now := &in.unpacker.slow, in.host.Now()
	failed, declined, tooFew := sum.Failed-s.logged.Failed, sum.Declined-s.logged.Declined, sum.TooFew-s.logged.TooFew
	if failed+declined+tooFew >= defaultIngestBytes && now.Sub(s.loggedAt) >= slowLogGap {
		in.cfg.Log.Info("has applied runs row by row", "failed_bytes", failed, "declined_bytes", declined, "too_few_bytes", tooFew,
			"table_bytes", sum.AsTables-s.logged.AsTables)
		s.logged, s.loggedAt = *sum, now
	}
}
