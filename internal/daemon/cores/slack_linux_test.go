package cores

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

const reportSlack = "report-slack"

// With that argument, the tests' program says what slack a new thread has.
func init() {
	if len(os.Args) != 2 || os.Args[1] != reportSlack {
		return
	}
	SlackenTimers()
	go func() {
		now, _ := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
		fmt.Print(time.Duration(now), os.Getenv(slackenedVariable))
		os.Exit(0)
	}()
	select {}
}

func TestTimersAreSlackenedOnOneCoreUnlessASlackWasChosen(t *testing.T) {
	for _, c := range []struct {
		cores       int
		given, want time.Duration
	}{{1, usualSlack, slack}, {1, 7 * time.Microsecond, 7 * time.Microsecond}, {2, usualSlack, usualSlack}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			runtime.LockOSThread() // for good: the child inherits from this thread, which then ends
			var allowed, some unix.CPUSet
			if err := unix.SchedGetaffinity(0, &allowed); err != nil || allowed.Count() < c.cores {
				t.Skip("needs more processors")
			}
			for cpu := 0; some.Count() < c.cores; cpu++ {
				if allowed.IsSet(cpu) {
					some.Set(cpu)
				}
			}
			if unix.SchedSetaffinity(0, &some) != nil || setSlack(c.given) != nil {
				t.Skip("this system has no such settings")
			}
			if said, err := exec.Command(os.Args[0], reportSlack).CombinedOutput(); err != nil || string(said) != c.want.String() {
				t.Errorf("a thread's slack is %s (%v), want %v", said, err, c.want)
			}
		})
	}
}
