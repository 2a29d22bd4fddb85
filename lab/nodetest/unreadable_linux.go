package nodetest

import (
	"errors"
	"os"
	"testing"
)

// MakeUnreadable has every read of a small file fail with EIO, as on a bad sector. It needs no
// privilege: the file becomes a link to the process's own memory, of which the start is never mapped.
func MakeUnreadable(t testing.TB, name string) {
	t.Helper()
	if err := errors.Join(os.Remove(name), os.Symlink("/proc/self/mem", name)); err != nil {
		t.Fatal(err)
	}
}
