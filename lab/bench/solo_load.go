package bench

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/daemon/transport"
	"github.com/tidewater-freight/tideline/lab/workload"
)

const (
	burstClients = 64
	// auditedDocs is how many of the other depots' documents the audit reads.
	auditedDocs = 5000
)

// reading is the node's counters at one moment.
type reading struct {
	api.Status
	at         time.Time
	clock      clock.Vector
	changes    int64
	cpu        float64
	live, bulk transport.Wire // as the neighbours count them
}

func (r reading) coreShare(since reading) float64 {
	return (r.cpu - since.cpu) / r.at.Sub(since.at).Seconds()
}

func (s *solo) read(ctx context.Context) (r reading, err error) {
	if r.Status, err = s.node.Client.FullStatus(ctx); err != nil {
		return r, err
	}
	r.at, r.clock, r.cpu = time.Now(), clock.Vector{}, cpuSeconds(s.node.PID())
	for name, seq := range r.Applied {
		w, err := strconv.ParseUint(name, 16, 64)
		if err != nil {
			return r, err
		}
		r.clock[clock.WriterID(w)] = clock.Seq(seq)
	}
	r.changes = changes(r.clock)
	r.live, r.bulk = s.fleet.Traffic()
	return r, nil
}

// atRealRate runs f while the other depots write at the real rate.
func (s *solo) atRealRate(ctx context.Context, f func(context.Context) error) error {
	began, first := time.Now(), s.fleet.Written()
	return alongside(ctx, f, func(ctx context.Context) error {
		if due := first + s.writesIn(time.Since(began)) - s.fleet.Written(); due > 0 {
			return s.fleet.Write(ctx, due)
		}
		return sleepUntil(ctx, time.Now().Add(5*time.Millisecond))
	})
}

// alongside calls again over and over while f runs, and lets its last call finish.
func alongside(ctx context.Context, f, again func(context.Context) error) error {
	var ended atomic.Bool
	g, ctx := errgroup.WithContext(ctx)
	g.Go(func() (err error) {
		for err == nil && !ended.Load() {
			err = again(ctx)
		}
		return err
	})
	g.Go(func() error {
		defer ended.Store(true)
		return f(ctx)
	})
	return g.Wait()
}

// underLoad is atRealRate with the node's own clients too, whose waits it records.
func (s *solo) underLoad(ctx context.Context, label string, f func(context.Context) error) error {
	began, stolen := time.Now(), s.othersCPU()
	report, err := s.withClients(ctx, func() error { return s.atRealRate(ctx, f) })
	if err != nil {
		return err
	}
	s.check(report.Part)
	var all Window
	for _, w := range report.Part.Run.Windows {
		all.merge(w)
	}
	waits := all.waits()
	s.record(Figure{Name: label + ": read, p99.9", Value: waits.ReadP999, Unit: "ms", AtMost: 50})
	s.record(Figure{Name: "... durable write, p99.9", Value: waits.WriteP999, Unit: "ms", AtMost: 50})
	s.record(Figure{Name: "... durable write, p99", Value: all.Writes.quantile(0.99), Unit: "ms"})
	s.record(Figure{Name: "... read, p99", Value: all.Reads.quantile(0.99), Unit: "ms"})
	s.record(Figure{Name: "... the clients' own delay, p99.9", Value: report.Late.quantile(0.999), Unit: "ms"})
	s.recordOthers(began, stolen)
	return s.settle(ctx)
}

// othersCPU counts the seconds that the node's processor has spent on anything else.
func (s *solo) othersCPU() float64 { return busySeconds(s.CPU) - cpuSeconds(s.node.PID()) }

// recordOthers shows when a figure says more about the machine than about the node.
func (s *solo) recordOthers(began time.Time, before float64) {
	if share := 100 * (s.othersCPU() - before) / time.Since(began).Seconds(); s.CPU >= 0 {
		s.record(Figure{Name: "... other programs' share of the core", Value: max(share, 0), Unit: "%"})
	}
}

func (s *solo) check(part *Part) {
	if err := part.Err(); err != nil {
		s.Failures = append(s.Failures, err.Error())
	}
}

// audit checks all of the node's own documents, some of everyone else's, and its digest.
func (s *solo) audit(ctx context.Context) error {
	if err := s.settle(ctx); err != nil {
		return err
	}
	part, err := s.depot.Audit(ctx, 0)
	if err != nil {
		return err
	}
	hub, err := s.fleet.Front().Digest(ctx)
	if err != nil {
		return err
	}
	if a := part.Audited; a.Digest != hub.Digest || a.Quarantined > 0 {
		part.Wrong.add(fmt.Errorf("the node has digest %s and %d quarantine entries; the hub has digest %s", a.Digest, a.Quarantined, hub.Digest))
	}
	own := s.depot.bookmark.expectations(s.work)
	for want, err := range s.fleet.Expect(auditedDocs) {
		if err != nil {
			return err
		}
		key := s.work.Key(want.Doc)
		got, _, err := s.node.Client.Get(ctx, key)
		if err != nil && api.CodeOf(err) != api.CodeNotFound {
			return err
		}
		mine := own[want.Doc]
		theirs := expectation{set: want.Set, added: want.Added + mine.added, deleted: want.Deleted}
		for f, v := range mine.set {
			if v != 0 {
				theirs.set[f] = 0 // the fleet never sees the node's writes, so cannot say which won
			}
		}
		if err := s.holds(got.Doc, theirs); err != nil {
			part.Wrong.add(fmt.Errorf("%s: %w", key, err))
		}
	}
	s.check(part)
	return nil
}

func (s *solo) holds(body json.RawMessage, want expectation) error {
	if (body == nil) != want.deleted {
		return fmt.Errorf("deleted should be %v", want.deleted)
	} else if want.deleted {
		return nil
	}
	var got map[string]json.RawMessage
	if err := json.Unmarshal(body, &got); err != nil {
		return err
	}
	if text := string(got[workload.Counter]); text != fmt.Sprint(want.added) {
		return fmt.Errorf("%s is %s, not %d", workload.Counter, text, want.added)
	}
	for f, v := range want.set {
		if field := workload.Field(f); v != 0 && s.work.ParseValue(field, got[field.String()]) != v {
			return fmt.Errorf("%s is %.40s, which is not its latest write", field, got[field.String()])
		}
	}
	return nil
}

// writes has many clients make the depot's next edits, each as soon as its last
// is answered, while the other depots rest.
func (s *solo) writes(ctx context.Context) error {
	before, err := s.ownCount(ctx)
	if err != nil {
		return err
	}
	var next, made, added atomic.Int64
	next.Store(s.depot.bookmark.Next)
	began, cpu, stolen := time.Now(), cpuSeconds(s.node.PID()), s.othersCPU()
	g, running := errgroup.WithContext(ctx)
	for range burstClients {
		g.Go(func() error {
			for time.Since(began) < s.Window/4 {
				// Its hours stand still, so that it keeps to one set of busy documents.
				w := s.work.Write(0, next.Add(1)%s.work.WritesPerHour())
				if w.Op == workload.Create || w.Op == workload.Delete {
					continue
				}
				if err := s.depot.write(running, s.depot.edit(w)); err != nil {
					return err
				}
				if made.Add(1); w.Doc.Depot == 0 {
					added.Add(w.By)
				}
			}
			return nil
		})
	}
	if err := g.Wait(); err != nil {
		return err
	}
	seconds := time.Since(began).Seconds()
	s.record(Figure{Name: fmt.Sprintf("durable writes from %d clients", burstClients), Value: float64(made.Load()) / seconds, Unit: "/s", AtLeast: 15_000})
	s.record(Figure{Name: "... CPU at that rate", Value: 100 * (cpuSeconds(s.node.PID()) - cpu) / seconds, Unit: "%"})
	s.recordOthers(began, stolen)
	after, err := s.ownCount(ctx)
	if err == nil && after-before != added.Load() {
		s.Failures = append(s.Failures, fmt.Sprintf("a burst of writes added %d to the counters, and %d was acknowledged", after-before, added.Load()))
	}
	return err
}

// ownCount sums the counters of the node's own documents.
func (s *solo) ownCount(ctx context.Context) (sum int64, err error) {
	var bad error
	err = s.depot.scan(ctx, workload.Prefix(0), func(page api.Page) {
		for _, doc := range page.Docs {
			var fields map[string]json.RawMessage
			var count int64
			bad = errors.Join(bad, json.Unmarshal(doc.Doc, &fields), json.Unmarshal(fields[workload.Counter], &count))
			sum += count
		}
	})
	return sum, errors.Join(err, bad)
}

// lastSwapPause reads the node's log, since its status has only the longest.
func lastSwapPause(logFile string) (time.Duration, error) {
	log, err := os.ReadFile(logFile)
	if err != nil {
		return 0, err
	}
	for _, line := range slices.Backward(bytes.Split(log, []byte("\n"))) {
		var entry struct{ Pause *time.Duration }
		if json.Unmarshal(line, &entry) == nil && entry.Pause != nil {
			return *entry.Pause, nil
		}
	}
	return 0, fmt.Errorf("%s records no swap", logFile)
}
