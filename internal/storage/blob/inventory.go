package blob

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/vfs"
)

// The inventory lists the copies that a node counted on when it stopped, so that [Inspect] can tell that one has gone. The catalog could not
// tell it that, since a keeper may have yet to fetch a blob. It is outside [Dir], which may be lost whole.
const inventoryFile, inventoryVersion = "files-kept", 1

// SaveInventory is for a folder that will change no more before [DropInventory]. It writes nothing if no copy is kept.
func (f *Folder) SaveInventory() error {
	var body []byte
	copies := f.Copies()
	for _, id := range slices.SortedFunc(maps.Keys(copies), ID.Compare) {
		if c := copies[id]; c.Has(Kept) && !c.Pending {
			body = append(body, id[:]...)
		}
	}
	if body == nil {
		return nil
	}
	return vfs.Save(f.fs, inventoryFile, inventoryVersion, body)
}

// DropInventory does so durably.
func DropInventory(disk vfs.FS) error {
	if err := disk.Remove(inventoryFile); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return disk.SyncDir(".")
}

func (f *Folder) checkInventory() error {
	body, err := vfs.Load(f.fs, inventoryFile, inventoryVersion)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	var missing []ID
	for listed := range slices.Chunk(body, len(ID{})) {
		var id ID
		if copy(id[:], listed); !f.Get(id).Has(Kept | unadopted) {
			missing = append(missing, id)
		}
	}
	if missing == nil {
		return nil
	}
	return fmt.Errorf("files that the node had when it stopped are missing, %d in all, such as %s/%s: %w", len(missing), Dir, missing[0], vfs.ErrDamaged)
}
