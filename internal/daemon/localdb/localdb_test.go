package localdb

import (
	"errors"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/syndtr/goleveldb/leveldb"
	"github.com/syndtr/goleveldb/leveldb/opt"
	"github.com/syndtr/goleveldb/leveldb/storage"
	"github.com/syndtr/goleveldb/leveldb/util"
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

// fullDisk makes no new files once it is full.
type fullDisk struct {
	storage.Storage
	full atomic.Bool
}

func (d *fullDisk) Create(file storage.FileDesc) (storage.Writer, error) {
	if d.full.Load() {
		return nil, syscall.ENOSPC
	}
	return d.Storage.Create(file)
}

func TestADatabaseClosesAfterALargeBatchHasFailed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const bufferBytes = 4 << 10
		disk := &fullDisk{Storage: storage.NewMemStorage()}
		db, err := leveldb.Open(disk, options(Config{BufferBytes: bufferBytes}))
		if err == nil {
			err = db.Put([]byte("small"), nil, nil)
		}
		if err != nil {
			t.Fatal(err)
		}
		disk.full.Store(true)
		var b leveldb.Batch
		b.Put([]byte("large"), make([]byte, 2*bufferBytes))
		if err := db.Write(&b, nil); !errors.Is(err, syscall.ENOSPC) {
			t.Errorf("the write got %v", err)
		}
		closed := make(chan error, 1)
		go func() { closed <- db.Close() }()
		if time.Sleep(time.Minute); len(closed) == 0 { // the bubble's time passes only while all are blocked
			t.Fatal("Close hangs")
		}
	})
}

func TestDamageToTheCountOfCommitsIsReportedOnce(t *testing.T) {
	for how, harm := range map[string]func(name string) error{
		"removed": os.Remove,
		"cut":     func(name string) error { return os.Truncate(name, 9) },
		"changed": func(name string) error { return os.WriteFile(name, []byte("0123456789abcdef"), 0o600) },
	} {
		reports := 0
		cfg := Config{Dir: t.TempDir(), Version: "1", Mended: func(error) { reports++ }}
		for start := range 4 {
			db, err := Open(cfg)
			if err != nil {
				t.Fatal(err)
			}
			var b leveldb.Batch
			b.Put([]byte("k"), nil)
			err = errors.Join(db.Commit(&b), db.Close())
			if start == 1 {
				err = errors.Join(err, harm(filepath.Join(cfg.Dir, countFile)))
			}
			if err != nil || reports != start/2 {
				t.Errorf("%s: %d reports after start %d, and the error %v", how, reports, start, err)
			}
		}
	}
}

func TestOtherUsersCannotEnterADatabase(t *testing.T) {
	old := filepath.Join(t.TempDir(), "old")
	if err := errors.Join(os.Mkdir(old, 0o755), os.Chmod(old, 0o755)); err != nil {
		t.Fatal(err)
	}
	for _, dir := range []string{old, filepath.Join(t.TempDir(), "new")} {
		db, err := Open(Config{Dir: dir, Version: "1"})
		if err != nil {
			t.Fatal(err)
		}
		info, err := os.Stat(dir)
		if err := errors.Join(err, db.Close()); err != nil {
			t.Fatal(err)
		}
		if info.Mode().Perm() != 0o700 {
			t.Errorf("%s has the mode %v", dir, info.Mode())
		}
	}
}

func TestALongManifestHidesNoKeys(t *testing.T) {
	defer func(usual int64) { opt.DefaultMaxManifestFileSize = usual }(opt.DefaultMaxManifestFileSize)
	opt.DefaultMaxManifestFileSize = 1 // as if 64 MiB had been written
	disk := storage.NewMemStorage()
	db, err := leveldb.Open(disk, options(Config{}))
	if err == nil {
		err = errors.Join(db.Put([]byte("key"), nil, nil), db.CompactRange(util.Range{}), db.Close())
	}
	if err == nil {
		db, err = leveldb.Open(disk, options(Config{}))
	}
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	if _, err := db.Get([]byte("key"), nil); err != nil {
		t.Errorf("a key that had been flushed: %v", err)
	}
}
