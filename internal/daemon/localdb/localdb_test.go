package localdb

import (
	"testing"

	"github.com/syndtr/goleveldb/leveldb"
	"github.com/syndtr/goleveldb/leveldb/storage"
)

// syncWatcher notes whether the manifest has been written since it was last synced.
type syncWatcher struct {
	storage.Storage
	t        *testing.T
	unsynced bool
}

type watchedManifest struct {
	storage.Writer
	unsynced *bool
}

func (w *syncWatcher) Create(file storage.FileDesc) (storage.Writer, error) {
	inner, err := w.Storage.Create(file)
	if err != nil || file.Type != storage.TypeManifest {
		return inner, err
	}
	return watchedManifest{inner, &w.unsynced}, nil
}

func (w *syncWatcher) SetMeta(file storage.FileDesc) error {
	if w.unsynced {
		w.t.Errorf("CURRENT was pointed at %v before that was synced", file)
	}
	return w.Storage.SetMeta(file)
}

func (m watchedManifest) Write(p []byte) (int, error) {
	*m.unsynced = true
	return m.Writer.Write(p)
}

func (m watchedManifest) Sync() error {
	*m.unsynced = false
	return m.Writer.Sync()
}

// The last tagged release of goleveldb fails this. A power cut soon after a start then
// left an empty manifest, and so an unreadable database.
func TestTheLibrarySyncsAManifestBeforeItIsUsed(t *testing.T) {
	disk := &syncWatcher{Storage: storage.NewMemStorage(), t: t}
	for range 2 {
		db, err := leveldb.Open(disk, options(Config{}))
		if err == nil {
			err = db.Close()
		}
		if err != nil {
			t.Fatal(err)
		}
	}
}
