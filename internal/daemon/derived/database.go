package derived

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/syndtr/goleveldb/leveldb"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/daemon/localdb"
)

// The first byte of each key in the database. docs/formats/derived.md has the rest.
const (
	ageKey      = "a"
	aboutPrefix = "m"
	tablePrefix = "t"
)

const formatVersion = "2"

// database holds all the tables. After its first failure it must be closed, and opened again.
type database struct {
	*localdb.DB
	cfg   *Config
	spare *localdb.Spare
	// verifiedAt belongs to [Tables.Run].
	verifiedAt time.Time
	// mayHaveMended is set some seconds after a fork was opened, if it has failed for a reason that may pass.
	mayHaveMended atomic.Bool
}

// Inspect reads all of a stopped node's indexes and change feeds, and changes nothing.
func Inspect(ctx context.Context, dir string) error {
	err := localdb.Inspect(ctx, localdb.Config{Dir: dir, Version: formatVersion})
	if errors.Is(err, vfs.ErrVersion) {
		return nil // they will be built again
	}
	return err
}

// openDatabase starts afresh if what is there is damaged, or of another version.
// If it is told to, or if the disk takes no writes, it leaves the files as they are and forks them.
func openDatabase(cfg *Config, spare *localdb.Spare, fork bool) (_ *database, err error) {
	defer cfg.calls.begin()()
	db := &database{cfg: cfg, spare: spare, verifiedAt: time.Now()}
	if !fork {
		err = db.openWith(db.openOnDisk)
	}
	if fork || err != nil {
		err = db.openWith(spare.Fork)
	}
	return db, err
}

func (db *database) openWith(open func(localdb.Config) (*localdb.DB, error)) (err error) {
	described := localdb.Config{Dir: db.cfg.Dir, Version: formatVersion, Mended: func(err error) {
		db.cfg.Damaged(api.Alarmf(api.AlarmDamageFound, "damage was found beside the indexes and change feeds (%v). It has been mended, and cost nothing", err))
	}}
	db.DB, err = open(described)
	if localdb.IsLasting(err) || errors.Is(err, vfs.ErrVersion) {
		db.discard(err)
		db.DB, err = open(described)
	}
	return err
}

func (db *database) openOnDisk(described localdb.Config) (*localdb.DB, error) {
	opened, err := localdb.Open(described)
	if err != nil {
		return nil, err
	}
	if err := db.spare.Drain(opened, described.Mended); err != nil {
		return nil, errors.Join(err, opened.Close())
	}
	return opened, nil
}

func (db *database) discard(why error) {
	text := fmt.Sprintf("indexes and change feeds could not be read from the disk (%v). Indexes are built again, and feeds' cursors get 410. No document is affected", why)
	if localdb.IsDamage(why) {
		db.cfg.Damaged(api.Alarm{Code: api.AlarmDamageFound, Text: text})
	} else {
		db.cfg.Log.Warn(text)
	}
	if err := os.RemoveAll(db.cfg.Dir); err != nil {
		db.cfg.Log.Error("could not delete them", "error", err)
	}
	*db.spare = *localdb.OpenSpare(db.cfg.Dir)
}

// Commit is [localdb.DB.Commit], counted.
func (db *database) Commit(b *leveldb.Batch) error {
	defer db.cfg.calls.begin()()
	return db.DB.Commit(b)
}

func (db *database) close() {
	defer db.cfg.calls.begin()()
	_ = db.Close() // every commit was synced
	if err := db.Failure(); localdb.IsLasting(err) {
		db.discard(err)
	}
}

// hasRoom reports whether work that can wait may write. It leaves the last of the disk to clients.
func (db *database) hasRoom() error {
	if db.Forked() {
		return syscall.ENOSPC
	}
	return db.cfg.HasRoom()
}

// commitIfRoom is for an index, whose keys simply stay pending if their rows are refused.
func (db *database) commitIfRoom(b *leveldb.Batch) error {
	if b.Len() == 0 {
		return db.Failure()
	}
	if err := db.hasRoom(); err != nil {
		return err
	}
	return db.Commit(b)
}
