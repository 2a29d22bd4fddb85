package main

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"time"
)

// damageFile harms one file of a stopped node, among those whose path in its folder matches a pattern.
func (s *swarm) damageFile(i int, among string, r *rand.Rand) {
	var files []string
	_ = filepath.Walk(s.data(i), func(path string, info os.FileInfo, _ error) error {
		if path = strings.TrimPrefix(path, s.data(i)+"/"); info != nil && info.Mode().IsRegular() && info.Size() > 0 && regexp.MustCompile(among).MatchString(path) {
			files = append(files, path)
		}
		return nil
	})
	if len(files) == 0 {
		return
	}
	file := files[r.Intn(len(files))]
	path := filepath.Join(s.data(i), file)
	text, err := os.ReadFile(path)
	must(err)
	used := len(bytes.TrimRight(text, "\x00"))
	for used > 0 && text[used-1] == 0xa5 { // a log's padding
		used--
	}
	at, how := r.Intn(max(1, used)), []string{"bit", "bit", "block", "block", "cut", "noise", "gone"}[r.Intn(7)]
	s.fault("damage", i, fmt.Sprintf("%s at %d of %d in %s", how, at, len(text), file))
	switch how {
	case "bit":
		text[at] ^= 1 << r.Intn(8)
	case "block":
		clear(text[at/4096*4096 : min(len(text), at/4096*4096+4096)])
	case "cut":
		text = text[:at]
	case "noise":
		r.Read(text[at:])
	case "gone":
		must(os.Remove(path))
		return
	}
	must(os.WriteFile(path, text, 0o600))
}

// damage harms a node that has been killed, often while it holds writes that no other node has. It takes one file for each pattern.
func (r *round) damage(i int, patterns ...string) {
	if r.Intn(2) == 0 {
		r.cutOff([]int{i})
		r.wait(1, 3)
	}
	r.kill(i)
	for _, among := range patterns {
		r.damageFile(i, among, r.Rand)
	}
	r.start(i)
	r.wait(0.5, 3)
	r.recover(i)
}

func damageOneFile(r *round) { r.damage(r.any(), "") }

func damageLog(r *round) { r.damage(r.any(), "^log/") }

// damageEveryPart spares one copy of each write, as docs/formats/store.md lays them out, so nothing may be lost.
func damageEveryPart(r *round) {
	r.damage(r.any(), "^superblock", "^snapshots/", "^overlay/", "^(log|ledger|receipts)/", "^derived/", "^aside/", "^lapsed/", "^(vote|time|traffic)")
}

// rerunWithOwnMounts runs this program again where it may mount file systems that nobody else sees, and exits as that does.
// It returns at once if this is that second run.
func rerunWithOwnMounts(asRoot bool) {
	const marker = "CHECK_OWN_MOUNTS"
	if os.Getenv(marker) != "" {
		return
	}
	cmd := exec.Command("/proc/self/exe", os.Args[1:]...)
	cmd.Env, cmd.Stdout, cmd.Stderr = append(os.Environ(), marker+"=1"), os.Stdout, os.Stderr
	cmd.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWUSER | syscall.CLONE_NEWNS, Pdeathsig: syscall.SIGKILL,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}}, GidMappings: []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}}}
	if asRoot {
		cmd.SysProcAttr = &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNS, Pdeathsig: syscall.SIGKILL}
	}
	if err := cmd.Run(); cmd.ProcessState == nil {
		must(fmt.Errorf("this scenario needs user namespaces, or root: %w", err))
	}
	os.Exit(cmd.ProcessState.ExitCode())
}

// mountSmallDisk gives a node a file system of its own, in memory.
func (s *swarm) mountSmallDisk(i int) {
	must(os.Mkdir(s.data(i), 0o700))
	must(syscall.Mount("tmpfs", s.data(i), "tmpfs", 0, "size=384m,mode=700"))
}

// fill takes all the room on a node's small disk, and any that comes free, until the function that it returns is called.
func (s *swarm) fill(i int) (free func()) {
	ballast, err := os.CreateTemp(s.data(i), "ballast")
	must(err)
	must(os.Remove(ballast.Name())) // it takes room while it is open, and the node never sees it
	stop := make(chan bool)
	go func() {
		for zeros := make([]byte, 1<<20); ; {
			if _, err := ballast.Write(zeros); err == nil {
				continue
			} else if !errors.Is(err, syscall.ENOSPC) {
				must(err)
			}
			select {
			case <-stop:
				return
			case <-time.After(200 * time.Millisecond):
			}
		}
	}()
	return func() {
		stop <- true
		ballast.Close()
	}
}

// fullDisk fills one node's disk for a while, perhaps through an epoch and a restart.
func fullDisk(r *round) {
	these, others := r.some(1)
	i := these[0]
	r.awaitCurrent(i)
	r.fault("disk full", i, "")
	free := r.fill(i)
	r.wait(3, 6)
	r.compactTimes(r.Intn(3), others)
	if r.Intn(2) == 0 {
		r.kill(i)
		r.start(i)
		r.wait(2, 4)
	}
	free()
	r.fault("disk works", i, "")
}
