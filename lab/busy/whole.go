package busy

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewater-freight/tideline/lab/flood"
)

// Machine says how to run the real node.
type Machine struct {
	Binary string
	// CPU is the one processor that it may use.
	CPU int
	// APIAddr and PeerAddr are free addresses on this machine's loopback.
	APIAddr, PeerAddr string
	// Profile, if set, gets a profile of the measured seconds.
	Profile io.Writer
	// Backlogs is how many depots return as those begin. Withheld is the share of them for which the node has no processor.
	Backlogs int
	Withheld float64
	// Compacts has the node begin a compaction as the measured seconds do.
	Compacts bool
	// Flood is how many batches a second other clients send meanwhile.
	Flood int
}

// Whole is what a real node did in the measured seconds.
type Whole struct {
	Core      float64 // percent
	PeakBytes uint64
	// Behind is by how much the changes that it passes on were late at the end. With a full core, the rest means little.
	Behind time.Duration
	// Backlogs is as in [Machine], and TookBacklogs is how long the node needed to have them all, or zero if it never did.
	Backlogs     int
	TookBacklogs time.Duration
	// Reads and Writes are the waits, from when each was due, in order. Failed counts those that were refused, or not answered in time.
	Reads, Writes []time.Duration
	Failed        int
	Failure       error           // the first
	Compaction    *LiveCompaction // nil unless one was asked for
	Flood         flood.Tally
}

const (
	patience    = 5 * time.Minute // for the node to start
	answerLimit = 30 * time.Second
	logFile     = "node.log"
)

// Whole plays the tape to a real node in real time, with the real depot's requests. It needs Linux.
func (b *Bench) Whole(m Machine) (result *Whole, err error) {
	err = b.withCopy(func(t *tape) (err error) {
		backlogs, done, err := b.newBacklogs(m.Backlogs, t)
		if err != nil {
			return err
		}
		defer func() { err = errors.Join(err, done()) }()
		ctx, stop := context.WithCancel(b.ctx)
		defer stop()
		g, ctx := errgroup.WithContext(ctx)
		node, err := m.start(ctx, g, b.path(copyDir), b.credentialFile(depotName), b.path(logFile))
		if err != nil {
			return err
		}
		r := &wholeRun{Bench: b, Machine: m, process: node, tape: t, backlogs: backlogs}
		g.Go(func() error {
			defer stop()
			return r.play(ctx, g)
		})
		result = &r.result
		return g.Wait()
	})
	return result, err
}

type wholeRun struct {
	*Bench
	Machine
	process
	tape       *tape
	backlogs   *backlogs
	neighbours []*neighbour
	began      atomic.Pointer[time.Time]

	mu     sync.Mutex
	result Whole
}

// play starts the neighbours in the group.
func (r *wholeRun) play(ctx context.Context, g *errgroup.Group) error {
	for i := range neighbours {
		n, err := r.newNeighbour(i, r.tape, r.PeerAddr, &r.began)
		if err != nil {
			return err
		}
		n.backlogs, n.keys, r.neighbours = r.backlogs, r.backlogs.keys, append(r.neighbours, n)
		g.Go(func() error { return n.run(ctx, n) })
	}
	isApart := func() bool {
		return slices.ContainsFunc(r.neighbours, func(n *neighbour) bool { return !n.linked.Load() })
	}
	if err := r.awaitServing(ctx, isApart); err != nil {
		return err
	}
	r.say("playing %d seconds to the node, after %d to warm it", r.Measured, r.Warm)
	began := time.Now()
	r.began.Store(&began)
	var asking sync.WaitGroup
	defer asking.Wait()
	if r.Compacts {
		r.result.Compaction = new(LiveCompaction)
		time.AfterFunc(time.Duration(r.Warm)*time.Second, func() { r.compact(ctx) })
	}
	asking.Go(func() { r.askAll(ctx, began) })

	sleepUntil(ctx, began.Add(time.Duration(r.Warm)*time.Second))
	g.Go(func() error { return withhold(ctx, r.pid, r.Withheld) })
	if r.Flood > 0 {
		asking.Go(r.overload)
	}
	from := time.Now()
	before, _, err := r.used()
	if err == nil && r.Profile != nil {
		err = r.profile(ctx)
	}
	sleepUntil(ctx, began.Add(time.Duration(r.Warm+r.Measured)*time.Second))
	after, peak, failure := r.used()
	r.result.Core, r.result.PeakBytes, r.result.Behind = 100*(after-before)/time.Since(from).Seconds(), peak, r.behind()
	r.result.Backlogs, r.result.TookBacklogs = r.Backlogs, time.Duration(r.backlogs.took.Load())
	return errors.Join(ctx.Err(), err, failure)
}

func sleepUntil(ctx context.Context, t time.Time) {
	select {
	case <-time.After(time.Until(t)):
	case <-ctx.Done():
	}
}

func (r *wholeRun) behind() time.Duration {
	var late int64
	for _, n := range r.neighbours {
		late += n.owed.Load() - n.relayed.Load()
	}
	return time.Duration(late) * time.Second / time.Duration(r.Rate)
}

func (r *wholeRun) profile(ctx context.Context) error {
	url := fmt.Sprintf("http://%s/debug/pprof/profile?seconds=%d", r.APIAddr, max(1, r.Measured-1))
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("the node gives no profile: %s", response.Status)
	}
	_, err = io.Copy(r.Profile, response.Body)
	return err
}

func (r *wholeRun) askAll(ctx context.Context, began time.Time) {
	r.ask(ctx, r.Bench, r.firstRequest(), began, func(i int, isWrite bool, wait time.Duration, err error) {
		if i >= r.Warm*r.work.Rate {
			r.note(isWrite, wait, err)
		}
	})
	slices.Sort(r.result.Reads)
	slices.Sort(r.result.Writes)
}

func (r *wholeRun) note(isWrite bool, wait time.Duration, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.result.Compaction.note(wait, isWrite)
	waits := &r.result.Reads
	if isWrite {
		waits = &r.result.Writes
	}
	if *waits = append(*waits, wait); err == nil {
		return
	}
	if r.result.Failed++; r.result.Failure == nil {
		r.result.Failure = err
	}
}

// Report is a few lines.
func (w *Whole) Report() string {
	waits := func(all []time.Duration) string {
		ms := func(share float64) float64 { return all[int(share*float64(len(all)-1))].Seconds() * 1000 }
		return fmt.Sprintf("typical %.1f ms, slowest 1%% %.1f ms, slowest %.1f ms", ms(0.5), ms(0.99), ms(1))
	}
	text := fmt.Sprintf("a whole node: %.1f%% of a core, and %d MiB at most; it passes changes on %.1f s late\nreads:  %s\nwrites: %s\n",
		w.Core, w.PeakBytes>>20, w.Behind.Seconds(), waits(w.Reads), waits(w.Writes))
	if w.TookBacklogs > 0 {
		text += fmt.Sprintf("it had the %d backlogs after %.1f s\n", w.Backlogs, w.TookBacklogs.Seconds())
	} else if w.Backlogs > 0 {
		text += fmt.Sprintf("it never had all %d backlogs\n", w.Backlogs)
	}
	if w.Failed > 0 {
		text += fmt.Sprintf("%d requests failed, the first with: %v\n", w.Failed, w.Failure)
	}
	return text + w.Compaction.report() + floodReport(w.Flood)
}

// Summary is for scripts.
func (w *Whole) Summary() string {
	return fmt.Sprintf("failed=%d behind_s=%.1f peak_mib=%d core=%.1f", w.Failed, w.Behind.Seconds(), w.PeakBytes>>20, w.Core)
}
