package gauge

import (
	"cmp"
	"crypto/sha256"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"
)

// threadFiles returns one file of /proc for each of a process's present threads.
func threadFiles(pid int, name string) (texts []string) {
	threads, _ := os.ReadDir(filepath.Join("/proc", strconv.Itoa(pid), "task")) // the process may have gone
	for _, thread := range threads {
		texts = append(texts, procFile(strconv.Itoa(pid), "task", thread.Name(), name))
	}
	return texts
}

// WaitedForACore returns how long a process's present threads have spent on the run queue.
func WaitedForACore(pid int) (sum time.Duration) {
	for _, stat := range threadFiles(pid, "schedstat") {
		sum += time.Duration(after(stat, "", 1))
	}
	return sum
}

// IsBlockedOnDisk reports whether one of a process's threads sleeps uninterruptibly, and none can run.
func IsBlockedOnDisk(pid int) bool {
	stats := strings.Join(threadFiles(pid, "stat"), "")
	return strings.Contains(stats, ") D ") && !strings.Contains(stats, ") R ")
}

// CoreTime returns how long some processors have been busy, on average, and how much of that the hypervisor withheld.
// None means all.
func CoreTime(cpus []int) (busy, stolen time.Duration) {
	const tick = 10 * time.Millisecond
	stat := procFile("stat")
	sum := ticksOf(stat, cpus)
	each := tick / time.Duration(cmp.Or(len(cpus), strings.Count(stat, "\ncpu"), 1))
	return time.Duration(sum.busy) * each, time.Duration(sum.stolen) * each
}

// TimeFixedWork returns the best of a few times for some hashing and some scattered reads, by which to compare machines.
func TimeFixedWork() time.Duration {
	const tries, tableBits, reads = 5, 22, 1 << 20
	table, text := make([]uint32, 1<<tableBits), make([]byte, 1<<20)
	best := time.Hour
	for range tries {
		began, at := time.Now(), uint32(sha256.Sum256(text)[0])
		for i := range uint32(reads) {
			at = at*2654435761 + table[at>>(32-tableBits)] + i
			table[at>>(32-tableBits)] = at
		}
		best = min(best, time.Since(began))
	}
	return best
}
