package oldlist

import (
	"bufio"
	"cmp"
	"context"
	"encoding/base64"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/syndtr/goleveldb/leveldb"
	"github.com/zeebo/xxh3"

	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/daemon/localdb"
	"github.com/tidewater-freight/tideline/internal/protocol/aside"
)

// The first byte of each key in the database.
const stateKey, ownPrefix, copyPrefix, discardPrefix, progressPrefix = "a", "o", "k", "d", "p"

// state is what the database says of the folder's own list.
type state struct {
	Owner    string            `json:"owner"`
	Age      int64             `json:"age"`
	Serial   uint64            `json:"serial"`
	Spooled  uint64            `json:"spooled"`
	Salvaged bool              `json:"salvaged"`
	ID       string            `json:"id"`
	Sent     uint64            `json:"sent"`
	Absorbed map[string]uint64 `json:"absorbed"`
}

type record struct {
	value
	serial uint64
	age    int64
}

func decodeRecord(stored []byte) (r record, err error) {
	in := wire.NewReader(string(stored))
	r.serial, r.age = in.Uvarint(), in.Varint()
	r.Key, r.Field, r.By, r.Change = in.Text(), in.Text(), in.Text(), in.Text()
	r.Value, r.Left, r.Time = []byte(in.Text()), []byte(in.Text()), in.Varint()
	for in.Len() > 0 && in.Err() == nil {
		r.Earlier = append(r.Earlier, in.Text())
	}
	return r, in.Done()
}

func described(dataDir string) localdb.Config {
	return localdb.Config{Dir: filepath.Join(dataDir, databaseDir), Version: "3", Uncached: true, Mended: func(error) {}}
}

// open returns what can be read of the database, which is empty if there is none.
func (c *carrier) open(dataDir string) (db *localdb.DB, sound bool, err error) {
	if db, err = localdb.Open(described(dataDir)); err == nil {
		if err = db.Verify(context.Background()); err != nil {
			_ = db.Close() // its failure is known already
		}
	}
	if !localdb.IsDamage(err) {
		return db, true, err
	}
	c.Damaged(err)
	db, err = localdb.Salvage(described(dataDir), func(db *localdb.DB, b *leveldb.Batch) error {
		s, err := readState(db)
		s.Salvaged = true // in case this start gets no further
		text, _ := json.Marshal(s)
		b.Put([]byte(stateKey), text)
		return err
	})
	return db, false, err
}

func readState(db *localdb.DB) (s state, err error) {
	text, err := db.Find(stateKey)
	if err == nil && text != nil {
		err = json.Unmarshal(text, &s)
	}
	return s, err
}

func each(db *localdb.DB, prefix string, visit func(*record) error) error {
	var failure error
	err := db.Each(db, localdb.WithPrefix(prefix), func(_, text []byte) bool {
		var r record
		if r, failure = decodeRecord(text); failure == nil {
			failure = visit(&r)
		}
		return failure == nil
	})
	return errors.Join(err, failure)
}

// readFolder claims no edition of a database that has been damaged. The list is then short until another holder has been upgraded.
func (c *carrier) readFolder(dataDir string) error {
	if !slices.ContainsFunc(files(dataDir), func(name string) bool { return name != partsDir }) {
		return nil
	}
	db, sound, err := c.open(dataDir)
	if err != nil {
		return err
	}
	defer db.Close()
	s, err := readState(db)
	if sound = sound && !s.Salvaged; err == nil {
		err = c.readOwn(dataDir, db, s, sound)
	}
	copies := map[string]progress{}
	err = errors.Join(err, db.Each(db, localdb.WithPrefix(progressPrefix), func(key, text []byte) bool {
		var p progress
		if json.Unmarshal(text, &p) == nil && p.Owner != "" {
			copies[string(key[len(progressPrefix):])] = p
		}
		return true
	}))
	for _, id := range slices.Sorted(maps.Keys(copies)) {
		p := copies[id]
		l := c.listOf(p.Owner)
		for _, prefix := range []string{copyPrefix, discardPrefix} {
			err = cmp.Or(err, each(db, prefix+id, func(r *record) error { return l.take(&r.value, p.keep(s.Age)) }))
		}
		if l.uncopied, l.wasOwn = l.uncopied || p.Found, l.wasOwn || p.WasOwn; sound {
			l.editions = append(l.editions, aside.Edition{ID: id, Serial: p.Kept})
		}
	}
	return err
}

func (c *carrier) readOwn(dataDir string, db *localdb.DB, s state, sound bool) error {
	if s.Serial == 0 && s.ID != "" && len(s.Absorbed) == 0 && sound && isEmpty(filepath.Join(dataDir, spoolFile)) {
		return nil // the folder has only copies
	}
	l := c.listOf(cmp.Or(s.Owner, c.Name))
	keep := func(r *record) time.Duration { return c.Aside.KeepFor - time.Duration(s.Age-r.age)*time.Hour }
	if err := each(db, ownPrefix, func(r *record) error { return l.take(&r.value, max(keep(r), 0)) }); err != nil {
		return err
	}
	for _, name := range files(dataDir) {
		if !strings.HasPrefix(name, spoolFile) {
			continue
		}
		// The spool may have values that the database lacks. It also has some that have since left the list.
		_, err := eachSpooled(filepath.Join(dataDir, name), func(r *record) error {
			if len(r.Left) > 0 { // a list that was fetched back from its keepers has these
				return l.take(&r.value, 0)
			}
			v := r.carried(keep(r))
			text, err := db.Find(ownPrefix + string(v.Place()))
			known, _ := decodeRecord(text)
			if err != nil || r.Key == "" || v.Keep < 0 || text != nil && (known.serial >= r.serial || known.Change == r.Change) {
				return err
			}
			l.uncopied = true
			return l.Add(v)
		})
		if err != nil {
			return err
		}
	}
	if sound && s.ID != "" {
		l.editions = append(l.editions, aside.Edition{ID: s.ID, Serial: s.Sent})
		for id, serial := range s.Absorbed {
			l.editions = append(l.editions, aside.Edition{ID: id, Serial: serial})
		}
	}
	settings, err := c.Settings(keepersGroup)
	l.uncopied, l.wasOwn = l.uncopied || copiedUpTo(settings, s.Owner, s.ID) < min(s.Spooled, s.Serial), true
	return err
}

func isEmpty(spool string) bool {
	empty := true
	_, err := eachSpooled(spool, func(r *record) error {
		empty = empty && r.Key == ""
		return nil
	})
	return empty && err == nil
}

// eachSpooled visits the records that pass their checksums, and reports whether all did. A crash may have left part of a last line.
func eachSpooled(name string, visit func(*record) error) (sound bool, err error) {
	file, err := localdb.OpenPages(name)
	if err != nil {
		return false, err
	}
	defer file.Close()
	sound = true
	for lines := bufio.NewReader(file); ; {
		line, err := lines.ReadBytes('\n')
		if err == io.EOF {
			return sound && !file.Refused, nil
		} else if err != nil {
			return false, err
		}
		stored, _ := base64.RawStdEncoding.AppendDecode(nil, line) // a bad line fails its checksum
		end := max(0, len(stored)-8)
		if r, bad := decodeRecord(stored[:end]); bad != nil || binary.BigEndian.Uint64(stored[end:]) != xxh3.Hash(stored[:end]) {
			sound = false
		} else if err := visit(&r); err != nil {
			return false, err
		}
	}
}

// Inspect reads the old files of a stopped node, if it has any, and changes nothing.
func Inspect(ctx context.Context, dataDir string) error {
	spool := filepath.Join(dataDir, spoolFile)
	made := localdb.Made(described(dataDir).Dir)
	if made != localdb.Exists(spool) {
		return fmt.Errorf("one of %s and %s is missing, so the list is %w", databaseDir, spoolFile, vfs.ErrDamaged)
	} else if !made {
		return nil
	}
	return localdb.Inspect(ctx, described(dataDir), func(db *localdb.DB) error {
		s, err := readState(db)
		var last uint64
		sound, failure := eachSpooled(spool, func(r *record) error {
			last = r.serial
			return nil
		})
		if err = errors.Join(err, failure); err == nil && (!sound || last < s.Spooled) {
			return fmt.Errorf("%s has bad lines or lacks its last, so it is %w", spool, vfs.ErrDamaged)
		}
		return err
	})
}
