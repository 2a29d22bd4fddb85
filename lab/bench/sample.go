package bench

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/tidewater-freight/tideline/lab/bench/gauge"
)

// A Sample is a node's state at one moment. One is taken each second.
type Sample struct {
	UnixMs int64  `json:"unix_ms"`
	Phase  Phase  `json:"phase"`
	State  string `json:"state"`
	Epoch  uint64 `json:"epoch"`
	// LagMs is how far it is behind the furthest of the depots that stay up, if it is one.
	LagMs int64 `json:"lag_ms"`
	// WaitMs is the longest that a read or a single write has waited since the last Sample.
	WaitMs int64 `json:"wait_ms"`
	// QueuedMs is how long its threads have waited for a core since then.
	QueuedMs int64 `json:"queued_ms"`
	// DiskMs is how long it has been blocked on the disk since then. It is measured only around the heal.
	DiskMs int64 `json:"disk_ms"`
	// These count from the start of the run, or for CPUMs of the process.
	Received int64 `json:"received"`
	Sent     int64 `json:"sent"`
	CPUMs    int64 `json:"cpu_ms"`
	// CoreMs is how long its core has been busy with anything, and StolenMs how much of that was the hypervisor's.
	CoreMs   int64 `json:"core_ms"`
	StolenMs int64 `json:"stolen_ms"`
	// MemoryBytes is the most that was resident since the last Sample.
	MemoryBytes int64 `json:"memory_bytes"`
}

// sample keeps taking Samples. The status is asked for apart from them, so that
// they go on while a node does not answer.
func (d *depot) sample() {
	d.note(func(r *Record) { r.Host, r.Cores = d.Self, len(d.cpusOf(d.index)) })
	var latest status
	var onDisk atomic.Int64
	d.observer.Go(func() { d.followStatus(&latest) })
	d.observer.Go(func() { d.watchDisk(&onDisk) })
	var queued time.Duration
	d.every(d.observer.ctx, time.Second, func() {
		s := Sample{UnixMs: time.Now().UnixMilli(), DiskMs: onDisk.Swap(0)}
		busy, stolen := gauge.CoreTime(d.cpusOf(d.index))
		s.CoreMs, s.StolenMs = busy.Milliseconds(), stolen.Milliseconds()
		s.Received, s.Sent = d.port.Traffic()
		if p := d.process.Load(); p != nil {
			s.CPUMs = cpuMs(p.Pid)
			s.MemoryBytes = takePeakMemory(p.Pid)
			before := queued
			queued = gauge.WaitedForACore(p.Pid)
			s.QueuedMs = max(0, queued-before).Milliseconds()
			d.gauge.Note(gauge.RunQueue, queued-before)
		}
		d.gauge.Note(gauge.Shaper, d.port.TakeLateness())
		d.note(func(r *Record) {
			s.Phase = d.phase
			s.State = latest.State
			s.Epoch = d.seen.epoch
			s.LagMs = d.seen.worstLag.Milliseconds()
			s.WaitMs = d.longestWait.Milliseconds()
			d.longestWait = 0
			if s.Phase != Setup {
				r.Samples = append(r.Samples, s)
			}
		})
	})
}

// followStatus keeps the node's latest status, under the depot's lock, and notes its stages.
func (d *depot) followStatus(latest *status) {
	d.every(d.observer.ctx, time.Second, func() {
		began := time.Now()
		now, err := d.status(d.observer.ctx)
		if err != nil {
			d.refused(began, err)
			now = status{Stage: "not answering", LastReturn: latest.LastReturn}
		}
		d.note(func(r *Record) {
			if d.phase != Setup && d.observer.ctx.Err() == nil {
				r.SwapPauseMs = max(r.SwapPauseMs, 1000*now.LongestSwapSeconds)
				r.Turns = addTurns(r.Turns, latest, &now, time.Now())
			}
			*latest = now
		})
	})
}

// watchDisk adds up the milliseconds for which the node is blocked on its disk. Linux counts those only if it was
// told to for the whole machine, so this looks at the node's threads now and then.
func (d *depot) watchDisk(ms *atomic.Int64) {
	const period = 97 * time.Millisecond // out of step with the requests
	d.every(d.observer.ctx, period, func() {
		phase, p := d.phaseNow(), d.process.Load()
		if (phase == Offline || phase == Return) && p != nil && gauge.IsBlockedOnDisk(p.Pid) {
			ms.Add(period.Milliseconds())
		}
	})
}

func cpuMs(pid int) int64 {
	const msPerTick, userField, systemField = 10, 11, 12 // the fields after the process's name
	stat := procFile(pid, "stat")
	afterName := stat[strings.LastIndex(stat, ")")+1:]
	return msPerTick * (word(afterName, userField) + word(afterName, systemField))
}

// takePeakMemory returns the process's peak of resident memory, and starts a new one.
func takePeakMemory(pid int) int64 {
	_, rest, _ := strings.Cut(procFile(pid, "status"), "VmHWM:")
	// If the kernel refuses, the peak is that of the process's whole life.
	_ = os.WriteFile(fmt.Sprint("/proc/", pid, "/clear_refs"), []byte("5"), 0)
	return word(rest, 0) << 10
}

// procFile returns a file about a process, or nothing if the process has gone.
func procFile(pid int, name string) string {
	text, _ := os.ReadFile(fmt.Sprint("/proc/", pid, "/", name))
	return string(text)
}

// word returns the number that is the ith word of a text, or else 0.
func word(text string, i int) (n int64) {
	if words := strings.Fields(text); i < len(words) {
		n, _ = strconv.ParseInt(words[i], 10, 64)
	}
	return n
}
