package superseded

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/syndtr/goleveldb/leveldb"
	"github.com/zeebo/xxh3"

	"github.com/tidewater-freight/tideline/internal/daemon/localdb"
)

// spool is the path of a file with a second copy of each own value that no keeper has yet.
// Each is a line with its own checksum, so damage to the file costs only the lines that it touches.
//
// Invariant: a value is in the spool before it is in the database, and leaves the spool
// only after the database has recorded that it is copied, or has left the list.
type spool string

const spoolSuffix = ".spool"

func (l *List) spool() spool { return spool(l.cfg.Dir + spoolSuffix) }

const checksumDigits = 16

// appendLine adds a stored record, which ends with its only newline.
func appendLine(lines, stored []byte) []byte {
	return append(fmt.Appendf(lines, "%016x", xxh3.Hash(stored)), stored...)
}

// add makes lines durable. After a failure the file may end in part of one, so it must be replaced.
func (s spool) add(lines []byte) error {
	if len(lines) == 0 {
		return nil
	}
	file, err := os.OpenFile(string(s), os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	_, err = file.Write(lines)
	return errors.Join(err, file.Sync(), file.Close())
}

// each visits the records that pass their checksums. The file is whole if it exists and ends with a line.
func (s spool) each(visit func(record) error) (whole, sound bool, err error) {
	file, err := os.Open(string(s))
	if err != nil {
		return false, errors.Is(err, fs.ErrNotExist), nil
	}
	defer file.Close()
	sound = true
	for lines := bufio.NewReader(file); ; {
		line, err := lines.ReadBytes('\n')
		if err != nil {
			return err == io.EOF && len(line) == 0, err == io.EOF && sound, nil
		}
		var r record
		stored := line[min(checksumDigits, len(line)):]
		if !bytes.Equal(appendLine(nil, stored), line) || json.Unmarshal(stored, &r) != nil {
			sound = false
		} else if err := visit(r); err != nil {
			return false, false, err
		}
	}
}

// replace swaps the file for the one that write makes, all or nothing.
func (s spool) replace(write func(io.Writer) error) error {
	fresh := string(s) + ".new"
	file, err := os.OpenFile(fresh, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	w := bufio.NewWriter(file)
	if err := errors.Join(write(w), w.Flush(), file.Sync(), file.Close()); err != nil {
		return errors.Join(err, os.Remove(fresh))
	}
	return errors.Join(os.Rename(fresh, string(s)), localdb.SyncDir(filepath.Dir(fresh)))
}

// eachUncopied visits the places of the own records that no keeper has yet.
func (l *List) eachUncopied(db *localdb.DB, visit func(serial uint64, place []byte) error) error {
	var failure error
	err := db.Each(db, localdb.Between(serialKey(l.state.Copied+1), serialKey(l.state.Serial+1)), func(key, place []byte) bool {
		failure = visit(serialOf(key), place)
		return failure == nil
	})
	return errors.Join(err, failure)
}

// respool notes that a keeper has the list up to a serial number, and writes the spool afresh without that part.
func (l *List) respool(copied uint64) error {
	if err := l.alter(func(s *state) { s.Copied = max(s.Copied, copied) }); err != nil {
		return err
	}
	return l.change(lazily, func(db *localdb.DB, _ *leveldb.Batch) error { return l.rewriteSpool(db) })
}

func (l *List) rewriteSpool(db *localdb.DB) error {
	return l.spool().replace(func(w io.Writer) error {
		return l.eachUncopied(db, func(_ uint64, place []byte) error {
			r, found, err := find(db, ownPrefix+string(place))
			if found && !r.gone() {
				_, err = w.Write(appendLine(nil, marshal(r)))
			}
			return err
		})
	})
}

// reconcile gives the database and the spool each what only the other has. The caller has l.mu to itself.
func (l *List) reconcile() error {
	unspooled := map[uint64]uint64{} // by serial number, the hash of a place
	err := l.eachUncopied(l.db, func(serial uint64, place []byte) error {
		unspooled[serial] = xxh3.Hash(place)
		return nil
	})
	if err != nil {
		return err
	}
	before := l.state.Serial
	whole, sound, err := l.spool().each(func(r record) error {
		if unspooled[r.Serial] == xxh3.HashString(r.place()) {
			delete(unspooled, r.Serial)
			return nil
		}
		return l.restore(r)
	})
	if err != nil {
		return err
	}
	err = l.eachUncopied(l.db, func(serial uint64, place []byte) error {
		if _, lacking := unspooled[serial]; !lacking {
			return nil
		}
		r, found, err := find(l.db, ownPrefix+string(place))
		sound = sound && (!found || r.gone())
		return err
	})
	if err != nil || whole && sound && l.state.Serial == before {
		return err
	}
	if _, raised := l.Alarm(); !sound && !raised {
		l.raise("the second file of superseded values was damaged on disk, and is written again. None was lost")
	}
	var b leveldb.Batch
	l.state.put(&b)
	if err := l.db.Commit(&b); err != nil {
		return err
	}
	return l.rewriteSpool(l.db)
}

// restore lists a record of the spool again, unless the database has later word of it.
func (l *List) restore(r record) error {
	old, _, err := find(l.db, ownPrefix+r.place())
	if err != nil || old.Serial >= r.Serial {
		return err
	}
	var b leveldb.Batch
	l.putOwn(&b, r.Value, old)
	l.state.put(&b)
	return l.db.CommitLazily(&b)
}
