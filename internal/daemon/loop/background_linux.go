package loop

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// jobNiceness gives a job a third of another thread's weight. A request is a
// handful of wake-ups, and each may wait a whole kernel tick for every busy
// thread of equal weight. Any lower gains nothing, and would let a busy client
// starve a fold, or a job that holds a lock (journal 30 and 40).
const jobNiceness = 5

// idleThreads hands a job to a thread that has finished another.
var idleThreads = make(chan func())

// inBackground starts a job. On a single core it runs at a lower priority.
func inBackground(job func()) {
	if runtime.NumCPU() > 1 {
		go job()
		return
	}
	select {
	case idleThreads <- job:
	default:
		go lowThread(job)
	}
}

// lowThread never returns its thread to the runtime, since only root may raise
// a priority again. There are as many as there have ever been jobs at once.
func lowThread(job func()) {
	runtime.LockOSThread()
	// To Linux, "this process" is this thread, and it reports 20 minus the niceness.
	if priority, err := unix.Getpriority(unix.PRIO_PROCESS, 0); err == nil {
		_ = unix.Setpriority(unix.PRIO_PROCESS, 0, 20-priority+jobNiceness) // if it is refused, requests only wait longer
	}
	for {
		job()
		job = <-idleThreads
	}
}
