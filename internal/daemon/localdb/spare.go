package localdb

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/klauspost/compress/s2"
	"github.com/syndtr/goleveldb/leveldb"
	"github.com/syndtr/goleveldb/leveldb/opt"
	"github.com/syndtr/goleveldb/leveldb/storage"
	"github.com/zeebo/xxh3"

	"github.com/tidewater-freight/tideline/internal/base/vfs"
)

const (
	spareFile = "SPARE"
	// spareBytes is the size of that file. A change feed fills it with about 150,000 documents.
	spareBytes = 8 << 20
	// maxSpareMemory bounds the commits, before compression, that a forked database takes.
	// Past spentMemory, the rest is for commits that cannot wait for room.
	maxSpareMemory, spentMemory = 96 << 20, 64 << 20

	spareHeaderBytes = 20 // a record's checksum, its length, and its commit's number
)

// Spare holds the commits that a database took while its disk was full or failing, until
// the disk takes them. They are in memory, and also in a file whose room was set aside
// earlier. So they outlast a restart if they fit there, and the disk still overwrites.
//
// A Spare outlives the openings of its database, and serves one of them at a time.
type Spare struct {
	path    string
	records []byte
	sum     uint64 // the last record's checksum, which seeds the next, so that older bytes never pass for one
	saved   int    // how much of records is in the file
	memory  int
	damaged bool // the file has neither records nor only zeros
}

// OpenSpare reads what the database in dir has to spare, which is normally nothing.
func OpenSpare(dir string) *Spare {
	s := &Spare{path: filepath.Join(dir, spareFile)}
	content, _ := os.ReadFile(s.path) // a commit that cannot be read is lost, like one that did not fit
	for rest := content; len(rest) >= spareHeaderBytes; {
		end := spareHeaderBytes + int(binary.BigEndian.Uint32(rest[8:]))
		if end > len(rest) || binary.BigEndian.Uint64(rest) != xxh3.HashSeed(rest[8:end], s.sum) {
			break
		}
		s.sum = binary.BigEndian.Uint64(rest)
		s.records = append(s.records, rest[:end]...)
		rest = rest[end:]
	}
	s.saved = len(s.records)
	s.damaged = s.saved == 0 && len(bytes.Trim(content, "\x00")) > 0
	return s
}

// SpareIsSpent reports whether the database is forked, and its owner should commit no more than it must.
func (db *DB) SpareIsSpent() bool {
	db.mu.Lock()
	defer db.mu.Unlock()
	return db.Forked() && db.spare.memory > spentMemory
}

// add fails only if there is no memory left for the commit.
func (s *Spare) add(commit uint64, b *leveldb.Batch) error {
	if s.memory += len(b.Dump()); s.memory > maxSpareMemory {
		return fmt.Errorf("%w, and the %d MiB of memory that stand in for it are used up", syscall.ENOSPC, maxSpareMemory>>20)
	}
	packed := s2.Encode(nil, b.Dump())
	record := binary.BigEndian.AppendUint32(nil, uint32(len(packed)))
	record = append(binary.BigEndian.AppendUint64(record, commit), packed...)
	s.sum = xxh3.HashSeed(record, s.sum)
	s.records = append(binary.BigEndian.AppendUint64(s.records, s.sum), record...)
	if len(s.records) <= spareBytes && s.overwrite(s.records[s.saved:], s.saved) == nil {
		s.saved = len(s.records)
	}
	return nil
}

func (s *Spare) overwrite(content []byte, offset int) error {
	dir := filepath.Dir(s.path)
	if err := makePrivate(dir); err != nil {
		return err
	}
	file, err := os.OpenFile(s.path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(content, int64(offset))
	return errors.Join(err, file.Sync(), file.Close(), SyncDir(dir), SyncDir(filepath.Dir(dir)))
}

// replay gives a database the commits that follow its last.
func (s *Spare) replay(db *DB) error {
	s.memory = 0
	for rest := s.records; len(rest) > 0; {
		end := spareHeaderBytes + int(binary.BigEndian.Uint32(rest[8:]))
		commit, packed := binary.BigEndian.Uint64(rest[12:]), rest[spareHeaderBytes:end]
		rest = rest[end:]
		if commit != db.commits+1 {
			continue
		}
		var b leveldb.Batch
		dump, err := s2.Decode(nil, packed)
		if err = errors.Join(err, b.Load(dump)); err == nil {
			err = db.Write(&b, &opt.WriteOptions{Sync: true})
		}
		if err != nil {
			return err
		}
		db.commits++
		s.memory += len(dump)
	}
	return nil
}

// Drain moves the commits to a database that is on its disk again, and sets room aside for the next time.
// It tells mended if the file was damaged.
func (s *Spare) Drain(db *DB, mended func(error)) error {
	if s.damaged {
		mended(fmt.Errorf("%s is %w", s.path, vfs.ErrDamaged))
	}
	if err := errors.Join(s.replay(db), SyncDir(db.dir)); err != nil {
		return err
	}
	used := len(s.records) > 0 || s.damaged
	*s = Spare{path: s.path}
	// If this fails, the old records do no harm, since the database has those commits.
	if info, err := os.Stat(s.path); used || err != nil || info.Size() < spareBytes {
		_ = s.overwrite(make([]byte, spareBytes), 0)
	}
	return nil
}

// Fork opens a database without writing to its files, which need not exist. Its commits go to the Spare.
func (s *Spare) Fork(cfg Config) (*DB, error) {
	files := &forkedFiles{Storage: storage.NewMemStorage()}
	if Made(cfg.Dir) {
		var err error
		if files.disk, err = storage.OpenFile(cfg.Dir, true); err != nil {
			return nil, err
		}
	}
	const never = 1 << 30 // a compaction would copy the disk's tables into memory
	o := options(cfg)
	o.CompactionL0Trigger, o.WriteL0SlowdownTrigger, o.WriteL0PauseTrigger = never, never, never
	o.CompactionTotalSize = never
	inner, err := leveldb.Open(files, o)
	if err != nil {
		return nil, errors.Join(err, files.Close())
	}
	db := &DB{DB: inner, dir: cfg.Dir, version: cfg.Version, spare: s, files: files}
	if err = db.check(); err == nil {
		err = s.replay(db)
	}
	if err != nil {
		return nil, errors.Join(err, db.Close())
	}
	return db, nil
}

// forkedFiles keeps LevelDB's new files in memory, on top of those on a disk, which it never changes.
type forkedFiles struct {
	storage.Storage
	disk storage.Storage // may be nil
}

func (f *forkedFiles) GetMeta() (storage.FileDesc, error) {
	file, err := f.Storage.GetMeta()
	if os.IsNotExist(err) && f.disk != nil {
		return f.disk.GetMeta()
	}
	return file, err
}

func (f *forkedFiles) List(types storage.FileType) ([]storage.FileDesc, error) {
	files, err := f.Storage.List(types)
	if err != nil || f.disk == nil {
		return files, err
	}
	older, err := f.disk.List(types)
	older = slices.DeleteFunc(older, func(file storage.FileDesc) bool { return slices.Contains(files, file) })
	return append(files, older...), err
}

func (f *forkedFiles) Open(file storage.FileDesc) (storage.Reader, error) {
	r, err := f.Storage.Open(file)
	if os.IsNotExist(err) && f.disk != nil {
		return f.disk.Open(file)
	}
	return r, err
}

func (f *forkedFiles) Remove(file storage.FileDesc) error {
	_ = f.Storage.Remove(file) // one that is on the disk stays
	return nil
}

func (f *forkedFiles) Close() error {
	if f.disk == nil {
		return nil
	}
	return f.disk.Close()
}
