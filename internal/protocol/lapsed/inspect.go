package lapsed

import (
	"errors"

	"github.com/tidewater-freight/tideline/internal/base/vfs"
)

// Inspect reads every spool on a stopped node's disk.
func Inspect(disk vfs.FS) error {
	f, damage := openFolder(disk)
	if damage != nil {
		return damage
	}
	for _, kind := range []holding{hasOwn, hasWhole} {
		for _, id := range f.list(kind) {
			x, err := readIndex(disk, fileOf(id, kind))
			if err == nil {
				err = x.verify(disk)
			}
			damage = errors.Join(damage, err)
		}
	}
	return damage
}
