package walltime

import (
	"errors"
	"io/fs"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// File holds the [record]. Its format is in docs/formats/store.md.
const File, fileVersion = "time", 5

// files are two copies, since no other depot knows what they say.
var files = vfs.Pair{File, File + ".2"}

func saveRecord(disk vfs.FS, encoded []byte) error { return files.Save(disk, fileVersion, encoded) }

// loadRecord returns an empty record if neither copy can be read.
func loadRecord(disk vfs.FS) (r record, found bool) {
	err := files.Load(disk, fileVersion, func(body []byte) (err error) {
		r, err = decodeRecord(string(body))
		return err
	})
	if err != nil {
		return record{}, false
	}
	return r, true
}

// Inspect checks the copies that there are. A folder that has not been served from has none, and a crash at its first start may leave one.
func Inspect(disk vfs.FS) (faults error) {
	for _, name := range files {
		if _, err := vfs.Load(disk, name, fileVersion); !errors.Is(err, fs.ErrNotExist) {
			faults = errors.Join(faults, err)
		}
	}
	return faults
}

func (r *record) encode() []byte {
	b := wire.AppendVarint(wire.AppendVarint(wire.AppendVarint(nil, r.ranUntil), r.reading), r.sureAt)
	b = wire.AppendUvarint(b, uint64(len(r.unsure)))
	for _, u := range r.unsure {
		b = wire.AppendBool(wire.AppendBool(wire.AppendBool(u.appendTo(b), u.EvenIfSure), u.checked), u.beforeReset)
	}
	b = wire.AppendVarint(wire.AppendUvarint(b, r.boot.id), r.boot.up)
	b = wire.AppendVarint(wire.AppendBool(b, r.boot.heard), r.boot.ahead)
	b = wire.AppendUvarint(b, uint64(len(r.boot.writers)))
	for _, w := range r.boot.writers {
		b = wire.AppendUvarint(b, uint64(w))
	}
	b = wire.AppendUvarint(b, uint64(len(r.outvoted)))
	for _, o := range r.outvoted {
		b = wire.AppendVarint(wire.AppendVarint(o.appendTo(b), o.lostAt), o.lead)
	}
	if r.boot.wentBack != 0 || r.boot.unfollowed != 0 || len(r.leaps) > 0 {
		b = wire.AppendVarint(wire.AppendVarint(b, r.boot.wentBack), r.boot.unfollowed)
	}
	return appendLeaps(b, r.leaps)
}

func decodeRecord(body string) (record, error) {
	const leastRangeBytes = 14
	in := wire.NewReader(body)
	r := record{ranUntil: in.Varint(), reading: in.Varint(), sureAt: in.Varint()}
	r.doubted = r.ranUntil != r.reading
	for range in.Count(leastRangeBytes) {
		c := readChanges(in)
		c.EvenIfSure = in.Bool()
		r.unsure = append(r.unsure, unsureChanges{c, in.Bool(), in.Bool()})
	}
	r.boot = bootRecord{id: in.Uvarint(), up: in.Varint(), heard: in.Bool(), ahead: in.Varint()}
	for range in.Count(1) {
		r.boot.writers = append(r.boot.writers, clock.WriterID(in.Uvarint()))
	}
	for range in.Count(leastRangeBytes) {
		r.outvoted = append(r.outvoted, outvotedChanges{readChanges(in), in.Varint(), in.Varint()})
	}
	if in.Len() > 0 {
		r.boot.wentBack, r.boot.unfollowed = in.Varint(), in.Varint()
	}
	r.leaps = readLeaps(in)
	return r, in.Done()
}

func (c changes) appendTo(b []byte) []byte {
	b = wire.AppendUvarint(c.after.Append(b), uint64(c.upto))
	return wire.AppendVarint(wire.AppendVarint(b, c.Known), c.Possible)
}

func readChanges(in *wire.Reader) changes {
	return changes{clock.ReadDot(in), clock.Seq(in.Uvarint()), crdt.Slowness{Known: in.Varint(), Possible: in.Varint()}}
}
