package resume

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/storage/wal"
)

const (
	fileName, nextFileName = "partial", "partial.tmp"
	// A transfer is saved from the second look that finds it, so one that ends sooner never touches the disk.
	lookEvery = 2500 * time.Millisecond
	// After the disk has failed, it is left alone for failureRest.
	failureRest = time.Minute
	// maxParts bounds a part's number.
	maxParts = 1 << 24
)

// Owner says which protocol a transfer belongs to. The numbers are on disk.
type Owner byte

// The owners.
const (
	Pieces      Owner = 1 + iota // the blocks of a piece of any set
	Runs                         // the pieces of a run
	Parcels                      // the start of a depot's parcel
	LeafParcels                  // the start of a leaf's
	Updates                      // the start of a part of an update, at a leaf
	Manifests                    // that of a fetch which is in the middle of a piece
)

// Unfinished is a transfer that is on its way in. Under one name, a part should never change.
type Unfinished struct {
	Name  string
	Parts int
	// Part is empty for one that has yet to come.
	Part func(int) string
}

// Found is what was saved of a transfer, by the numbers of its parts.
type Found struct {
	Name  string
	Parts map[int]string
}

// Disk keeps unfinished transfers through a restart. It asks their owners what they hold, so nobody has to tell it when one ends.
//
// Nothing rests on it. Whatever it loses is fetched again, and owners check what it returns as if a peer had sent it.
// It belongs to the loop. A nil Disk keeps nothing.
type Disk struct {
	host host.Host
	fs   vfs.FS
	log  *slog.Logger

	found map[key]map[int]string // until their owners register
	lists map[Owner]func() []Unfinished
	// seen has the transfers of the last look.
	seen   map[key]*saved
	lookAt time.Time

	// file is nil until this process has written one. While isBusy, it belongs to a job.
	file           *wal.Log
	exists, isBusy bool
	isInTheWay     bool // see [Disk.GiveWay]
	// fileBytes counts the parts in it, of transfers that have ended too.
	fileBytes int
}

type key struct {
	owner Owner
	name  string
}

// saved is how much of a transfer the file has.
type saved struct {
	parts map[int]bool
	bytes int
}

// record is a part, or with no data, the end of a transfer.
type record struct {
	key
	index int
	data  string
}

// Open reads what the last process has left, as far as it can.
func Open(h host.Host, fsys vfs.FS, log *slog.Logger) *Disk {
	d := &Disk{
		host: h, fs: vfs.SparingReserve(fsys), log: log, lookAt: h.Now().Add(lookEvery),
		found: map[key]map[int]string{}, lists: map[Owner]func() []Unfinished{}, seen: map[key]*saved{},
	}
	_ = fsys.Remove(nextFileName) // only a crash leaves one
	_, err := wal.Read(fsys, fileName, d.replay)
	if d.exists = !errors.Is(err, fs.ErrNotExist); d.exists && err != nil {
		log.Info("cannot read all that had come of unfinished transfers; the rest will come again", "error", err)
	}
	return d
}

func (d *Disk) replay(encoded string) error {
	in := wire.NewReader(encoded)
	k, index, data := key{Owner(in.Byte()), in.Text()}, in.Uvarint(), in.Text()
	switch {
	case in.Done() != nil || index >= maxParts:
		return wire.ErrMalformed
	case data == "":
		delete(d.found, k)
		delete(d.seen, k)
	case d.found[k] == nil:
		d.found[k], d.seen[k] = map[int]string{int(index): data}, &saved{}
	default:
		d.found[k][int(index)] = data
	}
	return nil
}

// Register has an owner's transfers saved from now on, and returns those that the last process saved. They stay for as long as list has them.
func (d *Disk) Register(owner Owner, list func() []Unfinished) (found []Found) {
	if d == nil {
		return nil
	}
	d.lists[owner] = list
	for _, k := range sortedKeys(d.found) {
		if k.owner == owner {
			found = append(found, Found{k.name, d.found[k]})
			delete(d.found, k)
		}
	}
	return found
}

func sortedKeys[V any](m map[key]V) []key {
	return slices.SortedFunc(maps.Keys(m), func(a, b key) int { return cmp.Or(cmp.Compare(a.owner, b.owner), cmp.Compare(a.name, b.name)) })
}

// GiveWay removes the file for a while, since something else needs the room.
func (d *Disk) GiveWay() {
	if d != nil {
		d.isInTheWay = true
	}
}

// Tick saves what has come since the last look.
func (d *Disk) Tick() {
	if d == nil || d.isBusy {
		return
	}
	if d.isInTheWay {
		if d.isInTheWay, d.lookAt = false, d.host.Now().Add(failureRest); d.exists {
			d.save(nil, true)
		}
	}
	if d.host.Now().Before(d.lookAt) {
		return
	}
	d.lookAt, d.found = d.host.Now().Add(lookEvery), nil
	present := map[key]Unfinished{}
	for owner, list := range d.lists { // nothing here depends on the order
		for _, u := range list() {
			present[key{owner, u.Name}] = u
		}
	}
	records, liveBytes := d.forgetEnded(present)
	isAfresh := d.file == nil || d.fileBytes > 2*liveBytes
	if isAfresh {
		records, d.fileBytes = nil, 0
	}
	for _, k := range sortedKeys(present) {
		s := d.seen[k]
		if s == nil {
			d.seen[k] = &saved{}
			continue
		}
		if isAfresh || s.parts == nil {
			*s = saved{parts: map[int]bool{}}
		}
		records = d.appendNew(records, k, present[k], s)
	}
	if len(records) > 0 || isAfresh && d.exists {
		d.save(records, isAfresh)
	}
}

// forgetEnded returns the records that end those in the file, and how much the file has of the others.
func (d *Disk) forgetEnded(present map[key]Unfinished) (ends []record, liveBytes int) {
	for _, k := range sortedKeys(d.seen) {
		if _, goesOn := present[k]; goesOn {
			liveBytes += d.seen[k].bytes
			continue
		}
		if d.seen[k].bytes > 0 {
			ends = append(ends, record{key: k})
		}
		delete(d.seen, k)
	}
	return ends, liveBytes
}

func (d *Disk) appendNew(records []record, k key, u Unfinished, s *saved) []record {
	for index := range u.Parts {
		if s.parts[index] {
			continue
		}
		if data := u.Part(index); data != "" {
			records = append(records, record{k, index, data})
			s.parts[index], s.bytes, d.fileBytes = true, s.bytes+len(data), d.fileBytes+len(data)
		}
	}
	return records
}

// save appends to the file, or replaces it. To replace it with nothing removes it.
func (d *Disk) save(records []record, isAfresh bool) {
	d.isBusy = true
	var err error
	d.host.Go(func(context.Context) {
		if !isAfresh {
			err = d.write(records)
		} else if d.Close(); len(records) > 0 {
			err = d.replace(records)
		}
		if err != nil || len(records) == 0 {
			d.Close()
			_ = d.fs.Remove(nextFileName) // there may be none
			_ = d.fs.Remove(fileName)     // if it stays, the next process tries again
		}
	}, func() {
		if d.isBusy, d.exists = false, d.file != nil; err != nil {
			d.log.Debug("cannot save unfinished transfers; a restart would repeat them", "error", err)
			d.lookAt = d.host.Now().Add(failureRest)
		}
	})
}

func (d *Disk) replace(records []record) (err error) {
	if d.file, err = wal.Create(d.fs, nextFileName); err != nil {
		return err
	}
	if err = d.write(records); err != nil {
		return err
	}
	return cmp.Or(d.fs.Rename(nextFileName, fileName), d.fs.SyncDir("."))
}

func (d *Disk) write(records []record) error {
	var b []byte
	for _, r := range records {
		b = wire.AppendString(append(b[:0], byte(r.owner)), r.name)
		b = wire.AppendString(wire.AppendUvarint(b, uint64(r.index)), r.data)
		if err := d.file.Append(b); err != nil {
			return err
		}
	}
	return d.file.Sync()
}

// Close releases the file. The loop and its jobs must have ended.
func (d *Disk) Close() {
	if d != nil && d.file != nil {
		_ = d.file.Close() // all that matters has been synced
		d.file = nil
	}
}
