package home

import "github.com/tidewater-freight/tideline/internal/base/vfs"

// Inspect reads a stopped node's permit. A disk that has given its permit up has none.
func Inspect(disk vfs.FS) error { return vfs.Inspect(disk, permitFile, permitVersion) }
