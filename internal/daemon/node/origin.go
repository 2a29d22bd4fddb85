package node

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"

	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/replica"
	"github.com/tidewater-freight/tideline/internal/replica/catchup"
)

// originFile holds its own [vfs.FS.Identity], which no program that copies files can carry over. It is
// made anew at each start and as the folder changes, so that an older one does not pass even if it is written over the present one.
const originFile, originFormat = "origin", "1 %016x %d\n"

// An image of the whole disk does carry it over. So the latest of an original has a witness: an empty file in the
// machine's memory, which is named by that identity. A second line in the origin says that its program keeps those.
const witnessed = "witnessed\n"

func witnessOf(identity uint64) string {
	return filepath.Join(witnessDir, fmt.Sprintf("tideline-%016x", identity))
}

// mark is what a data folder shows of itself.
type mark struct {
	catchup.Origin
	// isNewCopy says that no node has run on it since it was copied.
	isNewCopy bool
	// hadNoWitness says that an older release last ran on it.
	hadNoWitness bool
}

// loadOrigin takes a file that is missing or damaged for a sign of a copy, which is the safe side. One that the disk refuses to read says nothing.
func loadOrigin(disk vfs.FS) mark {
	text, refused, readErr := vfs.ReadSome(disk, originFile)
	var identity uint64
	var o catchup.Origin
	_, parseErr := fmt.Sscanf(string(text), originFormat, &identity, &o)
	switch refused = refused || vfs.Refused(readErr); {
	case refused:
	case errors.Join(readErr, parseErr) != nil || identity != disk.Identity(originFile):
		return mark{Origin: catchup.Copied, isNewCopy: true}
	case o != catchup.Original:
		return mark{Origin: catchup.Copied}
	}
	if _, err := os.Lstat(witnessOf(disk.Identity(originFile))); err != nil {
		return mark{Origin: catchup.Unwitnessed, hadNoWitness: !refused && !strings.HasSuffix(string(text), witnessed)}
	}
	return mark{Origin: catchup.Original}
}

// traceOrigin tells a replica what its folder is.
func traceOrigin(cfg Config, disk vfs.FS, rc *replica.Config) error {
	m := loadOrigin(disk)
	if m.Origin == catchup.Unwitnessed && (cfg.NeverPutBack || m.hadNoWitness && isUpgrade(cfg, disk)) {
		m.Origin = catchup.Original
	}
	rc.Origin, rc.RanSinceCopied = m.Origin, !m.isNewCopy
	rc.SaveOrigin = func(o catchup.Origin) error { return saveOrigin(disk, o) }
	if !m.isNewCopy {
		return nil
	}
	// A lane is a copy if the folder around it is. That must be durable before this folder is marked afresh.
	lane := path.Join(LaneDir, LaneStoreDir)
	if err := disk.Remove(path.Join(lane, originFile)); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return disk.SyncDir(lane)
}

// isUpgrade stands in for the witness at an upgrade, which is a mere restart. The older release must
// have started on the folder since the boot, and since any earlier upgrade. Otherwise it has been put back.
func isUpgrade(cfg Config, disk vfs.FS) bool {
	since := bootTime()
	if earlier, err := os.Stat(upgradeOf(disk)); err == nil {
		since = earlier.ModTime()
	}
	info, err := os.Stat(filepath.Join(cfg.DataDir, originFile))
	return err == nil && info.ModTime().After(since) && os.RemoveAll(upgradeOf(disk)) == nil && createEmpty(upgradeOf(disk))
}

// upgradeOf names a file in memory that is as old as a folder's latest upgrade.
func upgradeOf(disk vfs.FS) string { return witnessOf(disk.Identity(".")) + "-upgraded" }

// createEmpty reports whether it has made a file that was not there.
func createEmpty(name string) bool {
	file, err := os.OpenFile(name, os.O_CREATE|os.O_EXCL, 0o600)
	return err == nil && file.Close() == nil
}

// saveOrigin leaves a witness for whichever file a crash would leave.
func saveOrigin(disk vfs.FS, o catchup.Origin) error {
	const temp = originFile + ".tmp"
	file, err := disk.Create(temp)
	if err != nil {
		return err
	}
	last, identity := disk.Identity(originFile), disk.Identity(temp)
	_ = os.Remove(witnessOf(identity)) // of an attempt that failed
	switch o {
	case catchup.Original:
		// Where there can be no witness, the next start waits as after a reboot.
		createEmpty(witnessOf(identity))
	case catchup.Unwitnessed:
		o = catchup.Original
	case catchup.Copied:
	}
	if _, err = fmt.Fprintf(file, originFormat+witnessed, identity, o); err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err == nil {
		err = disk.Rename(temp, originFile)
	}
	if err != nil {
		return err
	}
	if last != identity {
		_ = os.Remove(witnessOf(last)) // it may have had none
	}
	return disk.SyncDir(".")
}
