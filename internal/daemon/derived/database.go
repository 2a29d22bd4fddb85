package derived

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"

	"github.com/syndtr/goleveldb/leveldb"
	dberrors "github.com/syndtr/goleveldb/leveldb/errors"
	"github.com/syndtr/goleveldb/leveldb/iterator"
	"github.com/syndtr/goleveldb/leveldb/opt"
	"github.com/syndtr/goleveldb/leveldb/util"

	"github.com/tidewater-freight/tideline/internal/base/vfs"
)

// The first byte of each key in the database. docs/formats/derived.md has the rest.
const (
	ageKey       = "a"
	commitPrefix = "c"
	aboutPrefix  = "m"
	tablePrefix  = "t"
)

// formatVersion is stored with each commit. Tables of another version are made afresh.
const formatVersion = "1"

// database is the sorted store that holds all the tables. Its first failure is
// remembered, and makes [Tables.Run] close it and open it again.
type database struct {
	*leveldb.DB
	cfg    *Config
	failed atomic.Pointer[error]

	mu      sync.Mutex
	commits uint64
}

func exists(dir string) bool {
	_, err := os.Stat(dir)
	return err == nil
}

func isDamage(err error) bool {
	for ; err != nil; err = errors.Unwrap(err) {
		if err == vfs.ErrDamaged || dberrors.IsCorrupted(err) {
			return true
		}
	}
	return false
}

// openDatabase starts afresh if what is there is damaged.
func openDatabase(cfg *Config) (*database, error) {
	db, err := openAsItIs(cfg)
	if isDamage(err) {
		discard(cfg, err)
		return openAsItIs(cfg)
	}
	return db, err
}

func discard(cfg *Config, why error) {
	cfg.Log.Error("indexes and change feeds are damaged on disk. Indexes will be built again, and feeds' cursors get 410. No document is affected", "error", why)
	if err := os.RemoveAll(cfg.Dir); err != nil {
		cfg.Log.Error("could not delete them", "error", err)
	}
}

func openAsItIs(cfg *Config) (*database, error) {
	inner, err := leveldb.OpenFile(cfg.Dir, &opt.Options{OpenFilesCacheCapacity: 128, CompactionTableSize: 4 << 20})
	if err != nil {
		return nil, err
	}
	db := &database{DB: inner, cfg: cfg}
	// Each commit leaves its own number and deletes the one before. LevelDB skips a
	// damaged stretch of its log without a word, and two numbers are the sign of that.
	marks := 0
	err = db.each(db.DB, withPrefix(commitPrefix), func(key, value []byte) bool {
		db.commits = binary.BigEndian.Uint64(key[len(commitPrefix):])
		marks++
		if string(value) != formatVersion {
			marks++
		}
		return true
	})
	if err == nil && marks > 1 {
		err = fmt.Errorf("a commit is missing, or of another version: %w", vfs.ErrDamaged)
	}
	if err != nil {
		_ = inner.Close() // the first error is the one to report
		return nil, err
	}
	return db, nil
}

func (db *database) close() {
	_ = db.Close() // every commit was synced
	if err := db.failure(); isDamage(err) {
		discard(db.cfg, err)
	}
}

// fail records an error of the database itself, and returns it.
func (db *database) fail(err error) error {
	if err != nil {
		db.failed.CompareAndSwap(nil, &err)
	}
	return err
}

func (db *database) failure() error {
	if err := db.failed.Load(); err != nil {
		return *err
	}
	return nil
}

// commit makes a batch durable, all or nothing. After a failure it refuses all
// others, since the tables' state in memory may be ahead of the disk.
func (db *database) commit(b *leveldb.Batch) error {
	db.mu.Lock()
	defer db.mu.Unlock()
	if err := db.failure(); err != nil || b.Len() == 0 {
		return err
	}
	if err := db.cfg.HasRoom(); err != nil {
		return db.fail(err)
	}
	b.Delete(binary.BigEndian.AppendUint64([]byte(commitPrefix), db.commits))
	db.commits++
	b.Put(binary.BigEndian.AppendUint64([]byte(commitPrefix), db.commits), []byte(formatVersion))
	err := db.Write(b, &opt.WriteOptions{Sync: true})
	b.Reset()
	return db.fail(err)
}

// get returns nil if there is no such key.
func (db *database) get(key string) ([]byte, error) {
	value, err := db.Get([]byte(key), nil)
	if errors.Is(err, leveldb.ErrNotFound) {
		return nil, nil
	}
	return value, db.fail(err)
}

// iterable is the database, or a snapshot of it.
type iterable interface {
	NewIterator(*util.Range, *opt.ReadOptions) iterator.Iterator
}

// each visits the keys in a range until visit returns false. Its arguments last only until it returns.
func (db *database) each(from iterable, keys *util.Range, visit func(key, value []byte) bool) error {
	it := from.NewIterator(keys, nil)
	defer it.Release()
	for it.Next() {
		if !visit(it.Key(), it.Value()) {
			break
		}
	}
	return db.fail(it.Error())
}

func withPrefix(prefix string) *util.Range { return util.BytesPrefix([]byte(prefix)) }

func between(start, limit string) *util.Range {
	return &util.Range{Start: []byte(start), Limit: []byte(limit)}
}
