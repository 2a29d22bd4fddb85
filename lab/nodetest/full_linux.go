package nodetest

import (
	"bytes"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
)

// OnSmallDisk runs the test again in a process whose temporary folder is a disk of its own.
// It returns that folder in the new process, and nothing in the old.
func OnSmallDisk(t *testing.T) string {
	const variable = "TEST_SMALL_DISK"
	if dir := os.Getenv(variable); dir != "" {
		if err := syscall.Mount("tmpfs", dir, "tmpfs", 0, "size=256m"); err != nil {
			t.Skip("cannot mount a disk here:", err)
		}
		t.Setenv("TMPDIR", dir)
		return dir
	}
	again := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$", "-test.v")
	again.Env = append(os.Environ(), variable+"="+t.TempDir())
	again.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags: syscall.CLONE_NEWUSER, Unshareflags: syscall.CLONE_NEWNS,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}},
		GidMappings: []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}},
	}
	var output bytes.Buffer
	again.Stdout, again.Stderr = &output, &output
	// Until it has started, a child holds all our listeners open. So no other test may be restarting a depot.
	if err := again.Start(); err != nil {
		t.Skip("cannot make a namespace here:", err)
	}
	t.Parallel()
	if err := again.Wait(); err != nil {
		t.Error(err)
	}
	t.Log(&output)
	return ""
}

// FillDisk leaves no byte free.
func FillDisk(t *testing.T, dir string) (free func()) {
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
