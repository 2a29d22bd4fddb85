package vfs

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

func TestAFileKeepsItsIdentityAndACopyHasAnother(t *testing.T) {
	dir := t.TempDir()
	if err := os.WriteFile(filepath.Join(dir, "log"), []byte("first"), 0o600); err != nil {
		t.Fatal(err)
	}
	disk, lock, err := OS(dir)
	if err != nil {
		t.Fatal(err)
	}
	defer lock.Close()
	was := disk.Identity("log")
	for _, step := range []struct {
		command string
		same    bool
	}{
		{"echo more >>log && chmod 400 log && mv log moved && mv moved log", true},
		{"cp -p log copy && mv -f copy log", false},
	} {
		cmd := exec.CommandContext(t.Context(), "sh", "-c", step.command)
		cmd.Dir = dir
		if out, err := cmd.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, out)
		}
		if now := disk.Identity("log"); now == 0 || (now == was) != step.same {
			t.Errorf("after %q the identity is %x, and was %x", step.command, now, was)
		}
	}
}

func TestAChildProcessDoesNotKeepAFolderLocked(t *testing.T) {
	dir := t.TempDir()
	_, lock, err := OS(dir)
	if err != nil {
		t.Fatal(err)
	}
	child := exec.CommandContext(t.Context(), "sleep", "60")
	child.ExtraFiles = []*os.File{lock.(folderLock).File} // as every child has it, until it has started its program
	if err := errors.Join(child.Start(), lock.Close()); err != nil {
		t.Fatal(err)
	}
	defer func() { _, _ = child.Process.Kill(), child.Wait() }()
	if _, lock, err = OS(dir); err != nil {
		t.Fatal(err)
	}
	lock.Close()
}
