package node

import (
	"errors"
	"fmt"

	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/replica/catchup"
)

// originFile holds its own [vfs.FS.Identity], which no program that copies files can carry over. It is
// made anew at each start and as the folder changes, so that an older one does not pass even if it is written over the present one.
const originFile, originFormat = "origin", "1 %016x %d\n"

// loadOrigin takes a file that is missing or damaged for a sign of a copy, which is the safe side.
func loadOrigin(disk vfs.FS) catchup.Origin {
	text, readErr := vfs.ReadAll(disk, originFile)
	var identity uint64
	var o catchup.Origin
	_, parseErr := fmt.Sscanf(string(text), originFormat, &identity, &o)
	if errors.Join(readErr, parseErr) == nil && o == catchup.Original && identity == disk.Identity(originFile) {
		return o
	}
	return catchup.Copied
}

func saveOrigin(disk vfs.FS, o catchup.Origin) error {
	const temp = originFile + ".tmp"
	file, err := disk.Create(temp)
	if err != nil {
		return err
	}
	if _, err = fmt.Fprintf(file, originFormat, disk.Identity(temp), o); err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err == nil {
		err = disk.Rename(temp, originFile)
	}
	if err != nil {
		return err
	}
	return disk.SyncDir(".")
}
