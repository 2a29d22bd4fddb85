package bench

import (
	"fmt"
	"os"
	"strconv"
	"strings"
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
	// These count from the start of the run, or for CPUMs of the process.
	Received int64 `json:"received"`
	Sent     int64 `json:"sent"`
	CPUMs    int64 `json:"cpu_ms"`
	// MemoryBytes is the most that was resident since the last Sample.
	MemoryBytes int64 `json:"memory_bytes"`
}

// sample keeps taking Samples. The status is asked for apart from them, so that
// they go on while a node does not answer.
func (d *depot) sample() {
	var latest status
	d.observer.Go(func() {
		d.every(d.observer.ctx, time.Second, func() {
			began := time.Now()
			status, err := d.status(d.observer.ctx)
			if err != nil {
				d.refused(began, err)
			}
			d.note(func(r *Record) {
				latest = status
				if d.phase != Setup {
					r.SwapPauseMs = max(r.SwapPauseMs, 1000*status.LongestSwapSeconds)
				}
			})
		})
	})
	var queued time.Duration
	d.every(d.observer.ctx, time.Second, func() {
		s := Sample{UnixMs: time.Now().UnixMilli()}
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
