package main

import (
	"fmt"
	"math/rand"
	"os/exec"
	"slices"
	"syscall"
	"unsafe"
)

// twoOldDisks has a bare majority make an epoch, and then gives two of them old disks at once.
// Those two and the nodes that were away are a majority that never heard of the epoch, and are asked for another.
func twoOldDisks(r *round) {
	knew, away := r.some(r.size()/2 + 1)
	old := knew[:2]
	for _, i := range old {
		r.takeCopy(i)
		r.awaitCurrent(i)
	}
	r.wait(1, 2)
	r.cutOff(away)
	r.compactTimes(1, knew)
	r.wait(0.5, 2)
	for _, i := range old {
		r.kill(i)
	}
	r.cutOff(knew[2:])
	r.fault("together", old[0], "")
	r.fault("together", old[1], "")
	for _, i := range old {
		r.replaceDisk(i, "restore")
		r.start(i)
	}
	r.compactTimes(2, slices.Concat(old, away))
	r.heal()
	r.awaitCurrent(old[0])
	r.recover(old[1])
}

// replaceByRunbook follows docs/runbooks/lost-disk.md, just as an outage ends. Nothing at all may be lost.
func replaceByRunbook(r *round) {
	these, others := r.some(1)
	i := these[0]
	r.cutOff(these)
	r.compactTimes(1+r.Intn(2), others)
	r.client("metrics", i).call("GET", "/metrics", "")
	r.drainAndWipe(i)
}

func (r *round) drainAndWipe(i int) {
	clients := &r.swarm.nodes[i].clients
	clients.Lock()
	r.heal()
	r.awaitShared(i)
	r.fault("drained", i, "")
	r.kill(i)
	r.replaceDisk(i, "wipe")
	clients.Unlock()
	r.start(i)
	r.awaitShared(i)
}

// awaitShared waits until the node says that nothing exists only there. If it never does, that is recorded.
func (r *round) awaitShared(i int) {
	run, _ := r.life(i)
	if out, err := exec.Command("timeout", "90", r.binary, "status", "--wait", "--retry-for", "1m", "--url", "http://"+r.api(i, run)).CombinedOutput(); err != nil {
		r.fault("never shared", i, string(out))
	}
}

// failingDisk has the kernel refuse all of one node's writes to files for a while, perhaps through an epoch.
func failingDisk(r *round) {
	these, others := r.some(1)
	i := these[0]
	r.awaitCurrent(i)
	r.fault("disk fails", i, "")
	r.limitFiles(i, 0)
	r.wait(1, 4)
	r.compactTimes(r.Intn(3), others)
	if r.Intn(3) == 0 {
		r.kill(i)
	}
	r.fault("disk works", i, "")
	r.limitFiles(i, ^uint64(0))
}

// failMidway has a disk fail in a vote, or while its node rejoins. The others may make another epoch before it works again.
func failMidway(r *round) {
	these, others := r.some(1)
	i := these[0]
	r.awaitCurrent(i)
	if r.Intn(2) == 0 {
		r.inVote()
	} else {
		r.cutOff(these)
		r.compactTimes(2, others)
		r.heal()
		r.wait(0, 1.5)
	}
	r.fault("disk fails", i, "")
	r.limitFiles(i, 0)
	r.wait(0.2, 3)
	r.compactTimes(r.Intn(2), others)
	r.fault("disk works", i, "")
	r.limitFiles(i, ^uint64(0))
}

// limitFiles sets the size beyond which a running node can write to no file.
func (s *swarm) limitFiles(i int, size uint64) {
	n := s.nodes[i]
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.process == nil {
		return
	}
	limit := syscall.Rlimit{Cur: size, Max: ^uint64(0)}
	if _, _, err := syscall.RawSyscall6(syscall.SYS_PRLIMIT64, uintptr(n.process.Pid), syscall.RLIMIT_FSIZE, uintptr(unsafe.Pointer(&limit)), 0, 0, 0); err != 0 {
		s.fault("crash", i, fmt.Sprint("its limit could not be set: ", err))
	}
}

// skews are the seconds by which a wrong clock is off.
var skews = []string{"3600", "-3600"}

// wrongClock runs one node with a wrong clock, in touch and cut off, and then mends it.
func wrongClock(r *round) {
	these, others := r.some(1)
	i, seconds := these[0], skews[r.Intn(len(skews))]
	r.kill(i)
	r.fault("clock wrong", i, seconds)
	r.startSkewed(i, seconds)
	r.wait(5, 7)
	r.compact(r.any())
	r.client("alarms", i).call("GET", "/v1/status", "")
	if r.Intn(2) == 0 {
		r.cutOff(these)
		r.compactTimes(1, others)
		r.heal()
	}
	r.wait(0, 2)
	r.kill(i)
	r.fault("clock right", i, "")
	r.start(i)
	r.recover(i)
	r.wait(4, 6)
}

// stopAndReplace stops a node cleanly, so that it closes its running totals, and then loses that last change with its disk, or brings it back in an old copy.
func stopAndReplace(r *round) {
	i, how := r.any(), []string{"wipe", "restore"}[r.Intn(2)]
	r.cutOff([]int{i})
	r.stop(i, syscall.SIGTERM)
	r.copyDisk(i)
	r.mend()
	r.compactTimes(r.Intn(3), r.Perm(r.size()))
	r.stop(i, syscall.SIGTERM)
	r.replace(i, how)
}

// atOnce has a fault of each kind happen at the same time.
func atOnce(kinds ...[]func(*round)) func(*round) {
	return func(r *round) {
		var rounds []round
		for range kinds {
			own := *r
			own.Rand = rand.New(rand.NewSource(r.Int63()))
			rounds = append(rounds, own)
		}
		each(len(kinds), func(k int) {
			own := &rounds[k]
			own.wait(0, 2)
			kinds[k][own.Intn(len(kinds[k]))](own)
		})
	}
}

// inTurn has some faults happen one after another.
func inTurn(faults ...func(*round)) func(*round) {
	return func(r *round) {
		for _, fault := range faults {
			fault(r)
			r.mend()
		}
	}
}

// cloneDisk gives a node a copy of another's folder, taken while that was running, as a file system's snapshot would be.
func cloneDisk(r *round) {
	pair, _ := r.some(2)
	i, source := pair[0], pair[1]
	r.pause(source, true)
	sleep(0.2) // a signal does not stop a system call that is under way
	r.fault("copy", i, "another's")
	r.command("cp", "-a", r.data(source), r.data(i)+".copy")
	r.pause(source, false)
	r.compactTimes(r.Intn(3), r.Perm(r.size()))
	r.replace(i, "restore")
}

// startAlone restarts a node that is cut off: on its own disk, or else after a "wipe" or a "restore".
func startAlone(how string) func(*round) {
	return func(r *round) {
		all := r.Perm(r.size())
		if how == "restore" {
			r.takeCopy(all[0])
		}
		r.seat(all, P(72))
		r.cutOff(all[:1])
		if r.kill(all[0]); how != "" {
			r.replaceDisk(all[0], how)
		}
		sleep(0.1)
		r.start(all[0])
		sleep(2)
		r.heal()
		r.allCurrent(all...)
		sleep(2)
	}
}
