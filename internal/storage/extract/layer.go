package extract

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/storage/overlay"
	"github.com/tidewater-freight/tideline/internal/storage/view"
	"github.com/tidewater-freight/tideline/internal/storage/wal"
)

// dir has a numbered folder for each told layer. There are two only while one replaces the other.
const dir = "told"

// layer is a told layer on disk: an overlay, a log of the news that its tables lack, and a head. The head
// names the extract that it goes with, so the store's swap to that is also the swap to the layer.
//
// All of it can be fetched again. So it is stored once, and after any damage or failure it is replaced.
type layer struct {
	disk    vfs.FS
	number  uint64
	extract epoch.ID
	cut     clock.Vector
	changes *overlay.Overlay
	told    *view.Told

	logNumber uint64
	log       *wal.Log // nil until the first checkpoint since it was made or opened
}

func (l *layer) path(name string) string { return fmt.Sprint(dir, "/", l.number, name) }

func (l *layer) logName(number uint64) string { return l.path(fmt.Sprint("/", number, ".log")) }

// newLayer starts an empty one, of which a restart knows nothing until its first checkpoint.
func newLayer(disk vfs.FS, number uint64, cut clock.Vector, sizes Sizes) (*layer, error) {
	l := &layer{disk: disk, number: number, cut: cut, told: new(view.Told)}
	return l, l.openTables(sizes)
}

func (l *layer) openTables(sizes Sizes) (err error) {
	if err := l.disk.MkdirAll(l.path("")); err != nil {
		return err
	}
	var found overlay.Recovered
	if l.changes, found, err = overlay.Open(l.disk, l.path("/tables"), l.cut, overlay.Options{MemtableBytes: sizes.MemtableBytes}); found.Damaged {
		return fmt.Errorf("a table in %s is %w", l.path(""), vfs.ErrDamaged)
	}
	return err
}

// readHead returns a layer that has yet to be opened, and the clock that its tables had reached.
func readHead(disk vfs.FS, number uint64) (l *layer, flushed clock.Vector, err error) {
	l = &layer{disk: disk, number: number}
	head, err := vfs.Load(disk, l.path("/head"), version)
	if err != nil {
		return nil, nil, err
	}
	r := wire.NewReader(string(head))
	l.extract, l.cut, flushed, l.logNumber = epoch.ReadID(r), clock.ReadVector(r), clock.ReadVector(r), r.Uvarint()
	var all news
	all.readTold(r)
	l.told, all.told.Writers = &all.told, readWriters(r)
	return l, flushed, r.Done()
}

func (l *layer) encodeHead(logNumber uint64) []byte {
	b := wire.AppendUvarint(l.clock().Append(l.cut.Append(l.extract.Append(nil))), logNumber)
	return appendWriters((&news{told: *l.told, restates: true}).appendTold(b), l.told.Writers)
}

func openLayer(disk vfs.FS, number uint64, sizes Sizes) (*layer, error) {
	l, flushed, err := readHead(disk, number)
	if err != nil {
		return nil, err
	}
	if err = l.openTables(sizes); err == nil {
		err = l.replay(flushed)
	}
	if err != nil {
		l.close()
		return nil, err
	}
	return l, nil
}

func (l *layer) replay(flushed clock.Vector) error {
	lacksTables := !l.clock().Includes(flushed)
	found, err := wal.Read(l.disk, l.logName(l.logNumber), func(part string) error {
		met, part, err := splitMeeting(part)
		if err != nil {
			return err
		}
		n, err := decodeNews(part)
		if n.met = met; err == nil {
			_, err = l.add(&n)
		}
		return err
	})
	if lacksTables || found.Damaged || found.Refused || errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%s is %w", l.path(""), vfs.ErrDamaged)
	}
	return err
}

// clock is what it holds beyond the cut.
func (l *layer) clock() clock.Vector {
	v := l.changes.View()
	defer v.Close()
	return v.Clock().Beyond(l.cut)
}

// add takes news in, and does no I/O. It returns the transactions whose rulings that changes.
func (l *layer) add(n *news) (reversed []clock.Dot, err error) {
	known, err := l.knowing(n.met)
	if err == nil {
		err = l.changes.Apply(n.fromTheStart())
	}
	if err != nil {
		return nil, err
	}
	if l.told, reversed = n.after(l.told); known != nil {
		l.told.Writers, l.cut = known, known.Cut
	}
	return reversed, nil
}

// knowing is what the layer would know of writers after a meeting.
func (l *layer) knowing(met meeting) (*view.Writers, error) {
	if len(met.cut) == 0 {
		return l.told.Writers, nil
	} else if l.told.Writers == nil {
		return nil, errOutOfTurn
	}
	a := acquaintanceOf(l.told, nil)
	err := a.add(met)
	return a.writers(l.told.Writers.Cuts.Len()), err
}

// maxLogBytes bounds a log whose news has few rows.
const maxLogBytes = 8 << 20

// record makes news durable. That must come before it shows, since the leaf's next write may build on it.
func (l *layer) record(ctx context.Context, part []byte) error {
	if l.log == nil || l.log.Err() != nil || l.log.Size() > maxLogBytes || l.changes.Full() {
		if err := l.checkpoint(ctx); err != nil {
			return err
		}
	}
	return cmp.Or(l.log.Append(part), l.log.SyncWithMarker())
}

// flush moves the rows that are in memory to tables.
func (l *layer) flush(ctx context.Context) error {
	l.changes.Freeze(l.logNumber + 1)
	if _, err := l.changes.Flush(ctx); err != nil {
		return err
	}
	return l.changes.Merge(ctx)
}

// checkpoint saves all that the layer holds, and starts an empty log.
func (l *layer) checkpoint(ctx context.Context) error {
	l.closeLog() // after a failure, the head may name either
	if err := l.flush(ctx); err != nil {
		return err
	}
	l.logNumber++
	log, err := wal.Create(l.disk, l.logName(l.logNumber))
	if err != nil {
		return err
	}
	if err = log.Sync(); err == nil {
		err = vfs.Save(l.disk, l.path("/head"), version, l.encodeHead(l.logNumber))
	}
	if l.log = log; err != nil {
		l.closeLog()
		return err
	}
	return vfs.Discard(l.disk, l.logName(l.logNumber-1))
}

func (l *layer) closeLog() {
	if l.log != nil {
		_ = l.log.Close() // all that was shown has been synced
	}
	l.log = nil
}

func (l *layer) close() {
	if l.closeLog(); l.changes != nil {
		l.changes.Close()
	}
}

// removeDir deletes a folder that has only files, if it is there.
func removeDir(disk vfs.FS, name string) error {
	files, err := disk.List(name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for i := 0; i < len(files) && err == nil; i++ {
		err = vfs.Discard(disk, name+"/"+files[i])
	}
	return cmp.Or(err, vfs.Discard(disk, name))
}
