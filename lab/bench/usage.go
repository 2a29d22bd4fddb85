package bench

import (
	"context"
	"fmt"
	"os"
	"strconv"
	"strings"
)

// ticksPerSecond is the unit of CPU time in /proc, on every Linux.
const ticksPerSecond = 100

// Usage is what a node's process has used since it started. Zero means unknown.
type Usage struct {
	PeakRSSBytes int64   `json:"peak_rss_bytes"`
	CPUSeconds   float64 `json:"cpu_seconds"`
	// SwapPauseMs is the longest that a swap has paused writers, by the node's
	// own account. No client could tell a pause so short from a slow disk.
	SwapPauseMs float64 `json:"swap_pause_ms"`
}

func (d *Depot) usage(ctx context.Context, pid int) (Usage, error) {
	status, err := d.node.Status(ctx)
	if err != nil {
		return Usage{}, fmt.Errorf("get the status: %w", err)
	}
	u := Usage{SwapPauseMs: 1000 * status.LongestSwapSeconds}
	for _, line := range procLines(fmt.Sprint(pid, "/status")) {
		if rest, ok := strings.CutPrefix(line, "VmHWM:"); ok {
			u.PeakRSSBytes = column(rest, 0) << 10
		}
	}
	u.CPUSeconds = cpuSeconds(pid)
	return u, nil
}

func cpuSeconds(pid int) (seconds float64) {
	for _, line := range procLines(fmt.Sprint(pid, "/stat")) {
		afterName := line[strings.LastIndex(line, ")")+1:]
		seconds += float64(column(afterName, 11)+column(afterName, 12)) / ticksPerSecond
	}
	return seconds
}

// MachineTraffic returns the bytes that have crossed a network interface, or
// all but loopback if name is empty. It suits a node with a machine to itself.
func MachineTraffic(name string) (received, sent int64) {
	for _, line := range procLines("net/dev") {
		device, counters, _ := strings.Cut(strings.TrimSpace(line), ":")
		if device == name || name == "" && device != "lo" {
			received, sent = received+column(counters, 0), sent+column(counters, 8)
		}
	}
	return received, sent
}

// procLines returns the lines of a file under /proc, where there is one.
func procLines(name string) []string {
	text, err := os.ReadFile("/proc/" + name)
	if err != nil {
		return nil
	}
	return strings.Split(string(text), "\n")
}

// column returns the number that is the line's ith word, or else 0.
func column(line string, i int) (n int64) {
	if words := strings.Fields(line); i < len(words) {
		n, _ = strconv.ParseInt(words[i], 10, 64)
	}
	return n
}
