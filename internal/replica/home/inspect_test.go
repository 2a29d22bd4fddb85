package home

import (
	"errors"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/lab/memfs"
)

func TestAPermitThatIsLostIsDamageAndOneThatIsGivenUpIsNot(t *testing.T) {
	for name, end := range map[string]func(vfs.FS) error{
		"lost":     func(disk vfs.FS) error { return disk.Remove(permitFile) },
		"given up": DropPermit,
		"copied":   func(disk vfs.FS) error { return new(permit).load(disk, true) },
	} {
		disk := memfs.New(1)
		if err := errors.Join(vfs.Save(disk, permitFile, permitVersion, []byte("12345678")), new(permit).load(disk, false), Inspect(disk), end(disk)); err != nil {
			t.Fatal(err)
		}
		if err := Inspect(disk); errors.Is(err, vfs.ErrDamaged) != (name == "lost") {
			t.Errorf("%s: it finds %v", name, err)
		}
		if err := errors.Join(new(permit).load(disk, false), Inspect(disk)); err != nil {
			t.Errorf("%s: after a start it finds %v", name, err)
		}
	}
}
