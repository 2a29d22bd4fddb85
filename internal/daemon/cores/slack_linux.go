package cores

import (
	"os"
	"runtime"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// A timer's slack is how late the kernel may fire it, so as to wake for several at once.
const usualSlack, slack = 50 * time.Microsecond, time.Millisecond

// slackenedVariable marks a process that has already started again.
const slackenedVariable = "_TIMERS_SLACKENED"

// SlackenTimers starts the program again, in the same process, with slacker timers. It does so only on a single core,
// and only if nobody has chosen a slack. It must be called on the first thread, before the program has done anything.
//
// Whenever a node has work in hand, Go's monitor looks in on it every 70 µs. On a single core each look stops that work, and
// on a virtual machine it costs some 20 µs. The monitor runs no code of ours, and only root may set another thread's slack.
// But threads inherit it, and it outlasts an exec. Go's own timers are no finer than a millisecond in any case. See journal 1010.
func SlackenTimers() {
	if os.Getenv(slackenedVariable) != "" {
		_ = os.Unsetenv(slackenedVariable) // the name is valid
		return
	}
	now, _ := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
	program, err := os.Executable()
	if err != nil || runtime.NumCPU() > 1 || time.Duration(now) != usualSlack || setSlack(slack) != nil {
		return
	}
	_ = syscall.Exec(program, os.Args, append(os.Environ(), slackenedVariable+"=1")) // if it fails, the node only takes more of its core
	_ = setSlack(usualSlack)
}

func setSlack(to time.Duration) error {
	return unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(to), 0, 0, 0)
}
