package fleet

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/prometheus/procfs"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/lab/bench/gauge"
)

// converge notes when the node reaches each phase of the return. The dead hub's ships take its silence
// for calm until their patience ends. So nobody is done until writes from after its death have crossed.
func (s *site) converge(ctx context.Context, healed time.Time, epoch uint64) error {
	moved := marks{"moved", 1, s.are(ship)}
	backlogs, later, marked := s.awaited(marks{"backlog", 1, s.isAway}), s.awaited(moved), make(chan error, 1)
	go func() {
		time.Sleep(time.Second)
		marked <- s.mark(moved)
	}()
	var reached [phases]time.Duration
	err := until(ctx, "it has converged", func() bool {
		note := func(p phase, holds func(context.Context) bool) bool {
			if reached[p] == 0 && holds(ctx) {
				reached[p] = time.Since(healed)
				s.update(func(c *Record) { c.Reached = reached })
			}
			return reached[p] != 0
		}
		var status api.Status
		if reached[isCurrent] == 0 {
			status, _ = s.api.Status(ctx) // if there is none, it has reached nothing
		}
		for _, lacked := range [][]string{later.keys, backlogs.keys} {
			if len(lacked) > 0 {
				s.update(func(c *Record) { c.LastLacked = lacked[0] })
			}
		}
		has, hasOthers := note(hasEpoch, func(context.Context) bool { return status.Epoch.Number >= epoch }), note(hasBacklogs, backlogs.hasAll)
		current := note(isCurrent, func(context.Context) bool { return has && hasOthers && status.State == api.StateCurrent })
		return note(hasLaterWrites, later.hasAll) && current
	})
	return errors.Join(err, <-marked)
}

// usage is what the node has spent since it started.
func (s *site) usage() (u Usage) {
	u.ReceivedBytes, u.SentBytes = s.port.Traffic()
	process := s.process.Load()
	if process == nil {
		return u
	}
	p, _ := procfs.NewProc(process.Pid) // if it has gone, the site has failed
	if stat, err := p.Stat(); err == nil {
		u.Processor = time.Duration(stat.CPUTime() * float64(time.Second))
	}
	if status, err := p.NewStatus(); err == nil {
		s.update(func(c *Record) { c.PeakBytes = max(c.PeakBytes, status.VmHWM) })
	}
	return u
}

// A sample is one look at a node, from outside.
type sample struct {
	Usage
	at      time.Time
	queued  time.Duration
	onDisk  bool
	lacking phase
}

func (s *site) look() sample {
	now := sample{Usage: s.usage(), at: time.Now(), lacking: s.snapshotOfRecord().lacking()}
	if p := s.process.Load(); p != nil {
		now.queued, now.onDisk = gauge.WaitedForACore(p.Pid), gauge.IsBlockedOnDisk(p.Pid)
	}
	return now
}

// sample looks once a second until ctx ends.
func (s *site) sample(ctx context.Context) {
	for s.samples = append(s.samples, s.look()); ctx.Err() == nil; s.samples = append(s.samples, s.look()) {
		time.Sleep(time.Second)
	}
}

// A second counts as busy if one of the node's cores, or its link, was this full. Otherwise the node was waiting.
const full = 0.8

func (s *site) sharesBetween(before, now sample) Shares {
	spent, seconds, shape := now.since(before.Usage), now.at.Sub(before.at).Seconds(), s.linkOf(s.index)
	shares := Shares{
		Seconds: seconds, Computing: spent.Processor.Seconds(), Queued: max(now.queued-before.queued, 0).Seconds(),
		Sending: float64(spent.SentBytes) / float64(shape.UpBytesPerSec), Receiving: float64(spent.ReceivedBytes) / float64(shape.DownBytesPerSec),
	}
	if now.onDisk {
		shares.Disk = seconds
	}
	if max(shares.Computing, shares.Sending, shares.Receiving) < full*seconds {
		shares.Waiting[before.lacking] = seconds
	}
	return shares
}

// sumUp notes how the node spent the time until 90% were done, and until it was. It saves a full node's samples.
func (s *site) sumUp(healed time.Time, ninety time.Duration) error {
	timeline := "seconds,processor_ms,received_kb,sent_kb,lacking\n"
	s.update(func(c *Record) {
		for i := 1; i < len(s.samples); i++ {
			before, now := s.samples[i-1], s.samples[i]
			shares, spent, after := s.sharesBetween(before, now), now.since(before.Usage), before.at.Sub(healed)
			if after < ninety {
				c.UpToNinety.add(shares)
			}
			if after < c.done() {
				c.UntilDone.add(shares)
			}
			c.Return = now.since(s.samples[0].Usage)
			timeline += fmt.Sprintf("%.0f,%d,%d,%d,%d\n", after.Seconds(), spent.Processor.Milliseconds(), spent.ReceivedBytes/1e3, spent.SentBytes/1e3, before.lacking)
		}
	})
	if s.kindOf(s.index) == ship {
		return nil
	}
	return os.WriteFile(filepath.Join(s.OutDir, s.name()+".csv"), []byte(timeline), 0o644)
}

// isProfiled picks the hub that gets the dead one's ships, and the first of each other group.
func (s *site) isProfiled() bool {
	first := 0
	for s.groupOf(first) != s.groupOf(s.index) {
		first++
	}
	return s.Profile && (s.index == victim+1 || s.index == first && first > 0)
}

// saveProfiles goes on until the run ends. Each file is named by the second at which it began.
func (s *site) saveProfiles() {
	for s.life.Err() == nil {
		began := time.Since(s.began)
		for _, path := range []string{"profile?seconds=20", "heap"} {
			kind, _, _ := strings.Cut(path, "?")
			if s.download("/debug/pprof/"+path, fmt.Sprintf("%s-%04.0f.%s.pprof", s.name(), began.Seconds(), kind)) != nil {
				time.Sleep(time.Second)
			}
		}
	}
}

func (s *site) download(path, name string) error {
	request, err := http.NewRequestWithContext(s.life, http.MethodGet, "http://"+apiAddr+path, nil)
	if err != nil {
		return err
	}
	answer, err := s.http.Do(request)
	if err != nil {
		return err
	}
	defer answer.Body.Close()
	content, err := io.ReadAll(answer.Body)
	if err != nil || answer.StatusCode != http.StatusOK {
		return errors.Join(err, errors.New(answer.Status))
	}
	return os.WriteFile(filepath.Join(s.OutDir, name), content, 0o644)
}
