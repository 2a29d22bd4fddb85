// Package gauge tells whether the machine, and not the program that it runs, was the limit.
//
// None of its figures comes from a node's own account. Most are the kernel's, and the rest
// are delays that the benchmark itself met: in syncing a file, passing a packet or starting a request.
package gauge

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
)

// A Kind is one thing that can run short.
type Kind int

// The kinds, which [Scales] describes.
const (
	NodeCores Kind = iota
	RunQueue
	LoadCores
	Steal
	DiskSync
	DiskWrites
	Memory
	Shaper
	Dropped
	Late
	Kinds
)

// A Scale says how to read one Kind.
type Scale struct {
	Name, Meaning string
	// Limit is where the machine counts as saturated. It is 0 for a figure that only explains the others.
	Limit float64
}

// Scales has one for each Kind. The limits on delays are a good part of the 50 ms that a client may wait.
var Scales = [Kinds]Scale{
	NodeCores:  {"node_cores", "the nodes' cores were busy, %", 90},
	RunQueue:   {"run_queue", "one node's threads waited for a core, ms a second", 500},
	LoadCores:  {"load_cores", "the load's cores were busy, %", 90},
	Steal:      {"steal", "the hypervisor withheld the cores, %", 5},
	DiskSync:   {"disk", "a small write and sync of the benchmark's own took, ms", 50},
	DiskWrites: {"disk_writes", "written to disks, MB a second", 0},
	Memory:     {"memory", "memory that could not be freed, %", 95},
	Shaper:     {"shaper", "a link passed a packet late by, ms", 25},
	Dropped:    {"dropped", "packets that overflowed a socket between the links", 1},
	Late:       {"late", "the load began a request late by, ms", 25},
}

// A Reading has the worst of each Kind since the last one.
type Reading [Kinds]float32

// A Gauge watches one Linux machine. It is safe for concurrent use.
type Gauge struct {
	nodeCPUs, loadCPUs []int

	mu        sync.Mutex
	worst     Reading
	syncSince time.Time // zero unless the disk is being probed
	before    counters
}

// New returns a Gauge for a machine whose nodes and load have some processors. None means all.
func New(nodeCPUs, loadCPUs []int) *Gauge {
	g := &Gauge{nodeCPUs: nodeCPUs, loadCPUs: loadCPUs}
	g.before = g.count()
	return g
}

// Note gives the Gauge a delay that the caller has met.
func (g *Gauge) Note(kind Kind, delay time.Duration) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.worst[kind] = max(g.worst[kind], milliseconds(delay))
}

func milliseconds(d time.Duration) float32 { return float32(d.Milliseconds()) }

// ProbeDisk does what a node's log does, four times a second, until ctx ends.
func (g *Gauge) ProbeDisk(ctx context.Context, dir string) error {
	file, err := os.Create(filepath.Join(dir, "probe"))
	if err != nil {
		return err
	}
	syncingSince := func(at time.Time) {
		g.mu.Lock()
		defer g.mu.Unlock()
		g.syncSince = at
	}
	for err == nil && ctx.Err() == nil {
		began := time.Now()
		syncingSince(began)
		_, err = file.Write(make([]byte, 256))
		err = errors.Join(err, file.Sync())
		syncingSince(time.Time{})
		g.Note(DiskSync, time.Since(began))
		time.Sleep(250 * time.Millisecond)
	}
	return errors.Join(err, file.Close())
}

// Read returns a Reading, and begins the next.
func (g *Gauge) Read() Reading {
	now, memory := g.count(), procFile("meminfo")
	g.mu.Lock()
	defer g.mu.Unlock()
	r, was := g.worst, g.before
	g.worst, g.before = Reading{}, now
	if !g.syncSince.IsZero() {
		r[DiskSync] = max(r[DiskSync], milliseconds(time.Since(g.syncSince)))
	}
	r[NodeCores] = percent(now.nodes.busy-was.nodes.busy, now.nodes.all-was.nodes.all)
	r[LoadCores] = percent(now.load.busy-was.load.busy, now.load.all-was.load.all)
	r[Steal] = max(percent(now.nodes.stolen-was.nodes.stolen, now.nodes.all-was.nodes.all), percent(now.load.stolen-was.load.stolen, now.load.all-was.load.all))
	r[DiskWrites] = float32((now.writtenKB - was.writtenKB) / max(1, now.at.Sub(was.at).Milliseconds()))
	r[Memory] = memoryHeld(memory)
	r[Dropped] = float32(now.dropped - was.dropped)
	return r
}

// memoryHeld returns the percentage that cannot be freed, or 0 if meminfo could not be read.
func memoryHeld(meminfo string) float32 {
	if meminfo == "" {
		return 0
	}
	return 100 - percent(after(meminfo, "MemAvailable:", 0), after(meminfo, "MemTotal:", 0))
}

func percent(part, whole int64) float32 { return float32(100 * part / max(1, whole)) }

// counters only ever rise.
type counters struct {
	at                 time.Time
	nodes, load        ticks
	writtenKB, dropped int64
}

type ticks struct{ all, busy, stolen int64 }

func (g *Gauge) count() counters {
	const receiveBufferErrors = 4 // among the numbers of the second line on UDP
	stat := procFile("stat")
	_, udp, _ := strings.Cut(procFile("net/snmp"), "\nUdp:")
	return counters{
		time.Now(), ticksOf(stat, g.nodeCPUs), ticksOf(stat, g.loadCPUs),
		after(procFile("vmstat"), "pgpgout", 0), after(udp, "\nUdp:", receiveBufferErrors),
	}
}

// ticksOf sums some processors' lines of /proc/stat.
func ticksOf(stat string, cpus []int) (sum ticks) {
	const idle, ioWait, steal = 3, 4, 7 // the numbers after steal repeat earlier ones
	for line := range strings.Lines(stat) {
		name, _, _ := strings.Cut(line, " ")
		cpu, err := strconv.Atoi(strings.TrimPrefix(name, "cpu"))
		if err != nil || len(cpus) > 0 && !slices.Contains(cpus, cpu) {
			continue
		}
		for i := range steal + 1 {
			n := after(line, name, i)
			sum.all += n
			if i != idle && i != ioWait {
				sum.busy += n
			}
		}
		sum.stolen += after(line, name, steal)
	}
	return sum
}

// procFile returns nothing for a file that this kernel lacks, whose figures then read as 0.
func procFile(path ...string) string {
	text, _ := os.ReadFile("/proc/" + filepath.Join(path...))
	return string(text)
}

// after returns the ith number that follows a label, or else 0.
func after(text, label string, i int) (n int64) {
	_, rest, _ := strings.Cut(text, label)
	line, _, _ := strings.Cut(rest, "\n")
	if words := strings.Fields(line); i < len(words) {
		n, _ = strconv.ParseInt(words[i], 10, 64)
	}
	return n
}
