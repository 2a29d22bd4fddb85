package superseded

import (
	"bufio"
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/syndtr/goleveldb/leveldb"
	"github.com/zeebo/xxh3"

	"github.com/tidewater-freight/tideline/internal/daemon/localdb"
)

// spool is the path of a file with a second copy of each own value, so that a damaged
// database can be made whole at once, even at a depot that is cut off from its keeper.
// Each value is a line with its own checksum, so damage to the file costs only the lines that it touches.
//
// Invariant: a value is in the spool before it is in the database.
// One that has left the list may stay in the spool, until it is older than the list keeps values.
type spool string

const spoolSuffix = ".spool"

func (l *List) spool() spool { return spool(l.cfg.Dir + spoolSuffix) }

const checksumBytes = 8

// appendLine adds a stored record and its checksum, in base64.
func appendLine(lines, stored []byte) []byte {
	return append(base64.RawStdEncoding.AppendEncode(lines, binary.BigEndian.AppendUint64(stored, xxh3.Hash(stored))), '\n')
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

// spoolState is what reading the file has shown.
type spoolState struct {
	whole   bool // it exists, and ends with a line
	sound   bool // no line of it is damaged
	refused bool // the disk would not read some of it, which a later try may get
}

// each visits the stored records that pass their checksums.
func (s spool) each(visit func(stored []byte) error) (found spoolState, err error) {
	file, err := localdb.OpenPages(string(s))
	if errors.Is(err, fs.ErrNotExist) {
		return spoolState{sound: true}, nil
	} else if err != nil {
		return found, err
	}
	defer file.Close()
	found.sound = true
	var right []byte
	for lines := bufio.NewReader(file); ; {
		line, err := lines.ReadBytes('\n')
		if err == io.EOF {
			return spoolState{whole: len(line) == 0, sound: found.sound && !file.Refused, refused: file.Refused}, nil
		} else if err != nil {
			return found, err
		}
		stored, _ := base64.RawStdEncoding.AppendDecode(nil, line) // the line is compared whole below
		stored = stored[:max(0, len(stored)-checksumBytes)]
		if right = appendLine(right[:0], stored); !bytes.Equal(right, line) {
			found.sound = false
		} else if err := visit(stored); err != nil {
			return found, err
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

// rewriteSpool leaves in it just the values that are listed. The caller may change the list.
func (l *List) rewriteSpool(db *localdb.DB) error {
	return l.spool().replace(func(w io.Writer) error {
		var failure error
		err := db.Each(db, localdb.WithPrefix(serialPrefix), func(_, place []byte) bool {
			var r record
			var found bool
			if r, found, failure = find(db, ownPrefix+string(place)); found && !r.gone() {
				_, failure = w.Write(appendLine(nil, r.encode()))
			}
			return failure == nil
		})
		_, unended := w.Write(appendLine(nil, (&record{Serial: l.state.Spooled}).encode())) // with no key, it only says how far the spool goes
		return errors.Join(err, failure, unended)
	})
}

// reconcile gives the database and the spool each what only the other has. The caller has l.mu to itself.
func (l *List) reconcile() error {
	var text []byte
	found, err := l.spool().each(func(stored []byte) error {
		text = stored
		return nil
	})
	if err != nil {
		return err
	}
	last, _ := decodeRecord(text) // an empty spool goes nowhere
	sound := found.sound && last.Serial >= l.state.Spooled
	if found.whole && sound && last.Serial == l.state.Spooled && !l.state.Salvaged {
		return nil
	}
	if _, raised := l.Alarm(); !sound && l.state.Salvaged {
		l.raise("the list of superseded values was damaged on disk, and so was its second file. Any value that lay in both, and that no other depot has a copy of, is LOST. Check this depot's disk")
	} else if !sound && !raised {
		l.raise("the second file of superseded values was damaged on disk, and is written again from the first")
	}
	if found, err = l.spool().each(l.restore); err != nil {
		return err
	}
	if found.refused && l.state.Salvaged { // it may have the last copy of something
		if err := os.Link(string(l.spool()), string(l.spool())+"."+l.state.ID+unreadSuffix); err != nil && !errors.Is(err, fs.ErrExist) {
			return err
		}
	}
	return l.respool()
}

// respool writes the spool afresh. The values are durable before the old one goes, and the new one
// is before the state says how far it goes. The caller has l.mu to itself.
func (l *List) respool() error {
	var b leveldb.Batch
	l.state.put(&b)
	if err := l.db.Commit(&b); err != nil {
		return err
	}
	l.state.Spooled, l.state.Salvaged, l.state.Ahead = l.state.Serial, false, 0
	if err := l.rewriteSpool(l.db); err != nil {
		return err
	}
	l.state.put(&b)
	return l.db.Commit(&b)
}

// unreadSuffix ends the name of an old spool that is kept because it could not be read whole.
const unreadSuffix = ".unread"

// rereadSpool tries those again, and deletes each once all of its values are back.
func (l *List) rereadSpool() error {
	dir, name := filepath.Split(string(l.spool()))
	kept, _ := fs.Glob(os.DirFS(filepath.Clean(dir)), name+".*"+unreadSuffix) // the pattern is sound
	if len(kept) == 0 {
		return nil
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, name := range kept {
		if l.db == nil || l.db.Failure() != nil {
			return nil
		}
		before := l.state.Serial
		found, err := spool(filepath.Join(dir, name)).each(l.restore)
		if l.state.Serial != before {
			err = errors.Join(err, l.db.Fail(l.respool()))
		}
		if err == nil && !found.refused {
			err = os.Remove(filepath.Join(dir, name))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// restore lists a record of the spool again, unless it is too old, or the database has later word of it.
func (l *List) restore(stored []byte) error {
	r, err := decodeRecord(stored)
	if err != nil || r.Key == "" || l.state.Age-r.Age >= l.keepSteps() {
		return nil
	}
	old, _, err := find(l.db, ownPrefix+r.place())
	if err != nil || old.Serial >= r.Serial || old.Serial != 0 && old.Change == r.Change {
		return err
	}
	var b leveldb.Batch
	l.putOwn(&b, r.Value, old)
	l.state.put(&b)
	return l.db.CommitLazily(&b)
}
