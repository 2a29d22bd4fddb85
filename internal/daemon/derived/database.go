package derived

import (
	"errors"
	"fmt"
	"os"

	"github.com/syndtr/goleveldb/leveldb"

	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/daemon/localdb"
)

// The first byte of each key in the database. docs/formats/derived.md has the rest.
const (
	ageKey      = "a"
	aboutPrefix = "m"
	tablePrefix = "t"
)

const formatVersion = "1"

// database holds all the tables. Its first failure makes [Tables.Run] close it and open it again.
type database struct {
	*localdb.DB
	cfg *Config
}

// openDatabase starts afresh if what is there is damaged, or of another version.
func openDatabase(cfg *Config) (*database, error) {
	described := localdb.Config{Dir: cfg.Dir, Version: formatVersion, Mended: func(err error) {
		cfg.Damaged(fmt.Sprintf("damage was found beside the indexes and change feeds (%v). It has been mended, and cost nothing", err))
	}}
	db, err := localdb.Open(described)
	if localdb.IsDamage(err) || errors.Is(err, vfs.ErrVersion) {
		discard(cfg, err)
		db, err = localdb.Open(described)
	}
	if err != nil {
		return nil, err
	}
	return &database{DB: db, cfg: cfg}, nil
}

func discard(cfg *Config, why error) {
	text := fmt.Sprintf("indexes and change feeds could not be read from the disk (%v). Indexes are built again, and feeds' cursors get 410. No document is affected", why)
	if localdb.IsDamage(why) {
		cfg.Damaged(text)
	} else {
		cfg.Log.Warn(text)
	}
	if err := os.RemoveAll(cfg.Dir); err != nil {
		cfg.Log.Error("could not delete them", "error", err)
	}
}

func (db *database) close() {
	_ = db.Close() // every commit was synced
	if err := db.Failure(); localdb.IsDamage(err) {
		discard(db.cfg, err)
	}
}

// commit leaves the last of the disk to clients' writes.
func (db *database) commit(b *leveldb.Batch) error {
	if b.Len() > 0 {
		_ = db.Fail(db.cfg.HasRoom()) // which Commit then reports
	}
	return db.Commit(b)
}
