package loop

import (
	"os"
	"runtime"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// On a single core the kernel decides whether a request or a job runs next. A request is a
// handful of wake-ups, and each may wait a whole tick of the kernel for every busy thread.
// So jobs get threads of their own, which the kernel can tell from the others.
const (
	// jobNiceness gives a job a third of another thread's weight. Any lower gains nothing, and
	// would let a busy client starve a fold, or a job that holds a lock (journal 30 and 40).
	jobNiceness = 5
	// shortSlice is the least that Linux accepts. From version 6.12, a thread that asks for shorter
	// turns than the running one may take over as soon as it wakes. It gets no larger share.
	shortSlice = 100 * time.Microsecond
)

// FavourRequests asks the kernel to run every thread but the jobs' soon after it wakes. It
// affects the whole process, and must be called before any job starts.
func FavourRequests() {
	if runtime.NumCPU() > 1 {
		return
	}
	threads, _ := os.ReadDir("/proc/self/task") // later ones inherit the setting
	for _, thread := range threads {
		if id, err := strconv.Atoi(thread.Name()); err == nil {
			setSlice(id, shortSlice)
		}
	}
}

// setSlice sets the length of a thread's turns. Thread zero is this one, and a slice of zero
// is the usual one. If the kernel refuses, requests only wait longer.
func setSlice(thread int, slice time.Duration) {
	if attr, err := unix.SchedGetAttr(thread, 0); err == nil {
		attr.Runtime = uint64(slice)
		_ = unix.SchedSetAttr(thread, attr, 0)
	}
}

// threads runs jobs at one priority.
type threads struct {
	niceness int
	idle     chan func() // hands a job to a thread that has finished another
}

var (
	background = threads{jobNiceness, make(chan func())}
	urgent     = threads{0, make(chan func())}
)

func (t threads) start(job func()) {
	if runtime.NumCPU() > 1 {
		go job()
		return
	}
	select {
	case t.idle <- job:
	default:
		go t.serve(job)
	}
}

// serve never returns its thread to the runtime, since only root may raise
// a priority again. There are as many as there have ever been jobs at once.
func (t threads) serve(job func()) {
	runtime.LockOSThread()
	setSlice(0, 0)
	// To Linux, "this process" is this thread, and it reports 20 minus the niceness.
	if priority, err := unix.Getpriority(unix.PRIO_PROCESS, 0); err == nil {
		_ = unix.Setpriority(unix.PRIO_PROCESS, 0, 20-priority+t.niceness) // it too may be refused
	}
	for {
		job()
		job = <-t.idle
	}
}
