package loop

import (
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

func TestOnlyAJobsThreadIsLowered(t *testing.T) {
	niceness := func() int {
		priority, err := unix.Getpriority(unix.PRIO_PROCESS, 0)
		if err != nil {
			t.Error(err)
		}
		return 20 - priority
	}
	before, seen := niceness(), make(chan int)
	job := func() { seen <- niceness() }
	go background.serve(job)
	first := <-seen
	background.idle <- job
	if want, second := min(before+jobNiceness, 19), <-seen; first != want || second != want || niceness() != before {
		t.Errorf("jobs ran at %d and %d, and the rest went from %d to %d", first, second, before, niceness())
	}
}

func TestAJobGivesUpTheShortTurnsOfItsThread(t *testing.T) {
	slice := func() uint64 {
		attr, err := unix.SchedGetAttr(0, 0)
		if err != nil {
			return 0
		}
		return attr.Runtime
	}
	seen := make(chan uint64)
	go func() {
		runtime.LockOSThread()
		setSlice(0, shortSlice)
		seen <- slice()
		urgent.serve(func() { seen <- slice() })
	}()
	request, job := <-seen, <-seen
	if request == 0 {
		t.Skip("this kernel has one length of turn for all threads")
	}
	if request != uint64(shortSlice) || job <= request {
		t.Errorf("a request gets %d ns, and a job %d", request, job)
	}
}
