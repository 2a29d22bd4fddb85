package loop

import (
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
	go lowThread(job)
	first := <-seen
	idleThreads <- job
	if want, second := min(before+jobNiceness, 19), <-seen; first != want || second != want || niceness() != before {
		t.Errorf("jobs ran at %d and %d, and the rest went from %d to %d", first, second, before, niceness())
	}
}
