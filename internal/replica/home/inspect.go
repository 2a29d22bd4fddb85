package home

import "github.com/tidewater-freight/tideline/internal/base/vfs"

// Inspect reads a stopped node's permit. A disk that has given its permit up has none, and no witness of one.
func Inspect(disk vfs.FS) error {
	if _, err := vfs.SizeOf(disk, witnessFile); err == nil {
		_, err = vfs.Load(disk, permitFile, permitVersion)
		return vfs.AsDamage(err)
	}
	return vfs.Inspect(disk, permitFile, permitVersion)
}
