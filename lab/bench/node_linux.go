package bench

import (
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"syscall"

	"golang.org/x/sys/unix"
)

// processAttributes end a node with its parent, and may give it a session of its own. Where the kernel
// groups by session, nodes that share a core then get equal parts, however many threads each has.
func processAttributes(ownSession bool) *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setsid: ownSession}
}

// These signals fail only if the process has exited.
func (p *Process) pause()  { _ = p.Signal(syscall.SIGSTOP) }
func (p *Process) resume() { _ = p.Signal(syscall.SIGCONT) }

func allowedCPUs() (cpus []int, err error) {
	var set unix.CPUSet
	err = unix.SchedGetaffinity(0, &set)
	for cpu := 0; len(cpus) < set.Count(); cpu++ {
		if set.IsSet(cpu) {
			cpus = append(cpus, cpu)
		}
	}
	return cpus, err
}

// keepTo holds a process to some processors.
func keepTo(pid int, cpus []int) error {
	var set unix.CPUSet
	for _, cpu := range cpus {
		set.Set(cpu)
	}
	// A new thread inherits from the one that makes it, which the first pass may not have reached.
	for range 2 {
		threads, err := os.ReadDir(filepath.Join("/proc", strconv.Itoa(pid), "task"))
		if err != nil {
			return err
		}
		for _, thread := range threads {
			id, _ := strconv.Atoi(thread.Name()) // they are all numbers
			if err := unix.SchedSetaffinity(id, &set); err != nil && !errors.Is(err, unix.ESRCH) {
				return err
			}
		}
	}
	return nil
}
