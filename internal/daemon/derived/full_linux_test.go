package derived_test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/tidewater-freight/tideline/lab/nodetest"
)

// onSmallDisk runs the test again in a process whose temporary folder is a disk of its own.
// It returns that folder in the new process, and nothing in the old.
func onSmallDisk(t *testing.T) string {
	const variable = "TEST_SMALL_DISK"
	if dir := os.Getenv(variable); dir != "" {
		if err := syscall.Mount("tmpfs", dir, "tmpfs", 0, "size=96m"); err != nil {
			t.Skip("cannot mount a disk here:", err)
		}
		t.Setenv("TMPDIR", dir)
		return dir
	}
	t.Parallel()
	again := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$", "-test.v")
	again.Env = append(os.Environ(), variable+"="+t.TempDir())
	again.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags: syscall.CLONE_NEWUSER, Unshareflags: syscall.CLONE_NEWNS,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}},
		GidMappings: []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}},
	}
	output, err := again.CombinedOutput()
	if _, ran := errors.AsType[*exec.ExitError](err); ran {
		t.Errorf("%s", output)
	} else if err != nil {
		t.Skip("cannot make a namespace here:", err)
	} else {
		t.Logf("%s", output)
	}
	return ""
}

// fillDisk leaves no byte free.
func fillDisk(t *testing.T, dir string) (free func()) {
	file, err := os.Create(filepath.Join(dir, "filler"))
	for block := make([]byte, 4096); err == nil; {
		_, err = file.Write(block)
	}
	if !errors.Is(err, syscall.ENOSPC) {
		t.Fatal(err)
	}
	return func() {
		if err := errors.Join(file.Close(), os.Remove(file.Name())); err != nil {
			t.Fatal(err)
		}
	}
}

func TestFeedIsServedOnAFullDisk(t *testing.T) {
	dir := onSmallDisk(t)
	if dir == "" {
		return
	}
	d := newDepot(t, nodetest.Found(t))
	write := func(round int) { d.fill(2000, func(i int) string { return fmt.Sprintf(`{"ship":%d}`, round*i) }) }

	// The first request ever comes when the disk is full, and its cursor goes on when there is room.
	write(1)
	free := fillDisk(t, dir)
	d.checkFeed()
	free()
	write(2)
	d.checkFeed()
	d.Stop()
	d.Start()
	d.declare("by-ship", "ship", "tons")
	d.declare("by-moves", "moves")
	d.awaitIndexes(2)
	d.checkFeed()

	// A cursor that was issued on the full disk outlasts a stop there. The documents then
	// change back to what the database on the disk last had for them.
	write(3)
	d.must(d.Client.Delete(t.Context(), "m/00007"))
	d.put("m/new", `{}`)
	free = fillDisk(t, dir)
	d.checkFeed()
	d.checkQueries(false)
	newDepot(t, d.Depot).checkFeed()
	d.crash("", free)
	d.Start()
	write(2)
	d.must(d.Client.Delete(t.Context(), "m/new"))
	d.checkFeed()
	d.awaitIndexes(2)
	d.checkQueries(true)
}
