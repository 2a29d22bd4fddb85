package home

import (
	"errors"
	"io/fs"

	"github.com/tidewater-freight/tideline/internal/base/vfs"
)

// Inspect reads a stopped node's permit. A disk that has given its permit up has none.
func Inspect(disk vfs.FS) error {
	if _, err := vfs.Load(disk, permitFile, permitVersion); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
