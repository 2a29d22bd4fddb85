package commitlog

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/codec"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/receipt"
	"github.com/tidewater-freight/tideline/internal/storage/record"
	"github.com/tidewater-freight/tideline/internal/storage/wal"
)

// Record is the unit of the log. A group of local writes is a single record,
// so a full disk keeps all of it or none.
type Record struct {
	Own      bool
	Spans    []crdt.Span
	Receipts []receipt.Receipt
	// History has the records of those writes that have any.
	History []record.Batch
}

// historyMark starts a batch of those, in a span of no writer. No run starts so.
const historyMark = "\x80"

// Last is the last of its changes. It must have some.
func (rec *Record) Last() clock.Dot { return rec.Spans[len(rec.Spans)-1].Last() }

// Encode gives the bytes that a log stores.
func (rec *Record) Encode() []byte { return rec.Append(nil) }

// Append is [Record.Encode], into a buffer.
func (rec *Record) Append(b []byte) []byte {
	size := 16 + 48*len(rec.Receipts)
	for _, span := range rec.Spans {
		size += 24 + len(logged(span).Rows)
	}
	for i := range rec.History {
		size += 64 + len(rec.History[i].Entries)
	}
	b = wire.AppendUvarint(wire.AppendBool(slices.Grow(b, size), rec.Own), uint64(len(rec.Spans)+len(rec.History)))
	for _, span := range rec.Spans {
		b = logged(span).Append(b)
	}
	for i := range rec.History {
		b = crdt.Span{Rows: string(rec.History[i].Append([]byte(historyMark)))}.Append(b)
	}
	for _, r := range rec.Receipts {
		b = r.Append(b)
	}
	return b
}

func decodeRecord(text string) (Record, error) {
	r := wire.NewReader(text)
	rec := Record{Own: r.Bool(), Spans: make([]crdt.Span, 0, r.Count(11))}
	for range cap(rec.Spans) {
		span, err := crdt.ReadSpan(r), r.Err()
		if batch, isHistory := strings.CutPrefix(span.Rows, historyMark); isHistory && span.Writer == 0 {
			in := wire.NewReader(batch)
			rec.History, err = append(rec.History, record.ReadBatch(in)), in.Done()
		} else if err == nil {
			span, err = unpackLogged(span)
			rec.Spans = append(rec.Spans, span)
		}
		if err != nil {
			return Record{}, err
		}
	}
	for r.Len() > 0 {
		rec.Receipts = append(rec.Receipts, receipt.Read(r))
	}
	return rec, r.Done()
}

// logged leaves a run packed, as it came, in a span of no writer. That is far shorter
// than its rows, and takes no compressing. Only a restart pays, by unpacking it again.
func logged(span crdt.Span) crdt.Span {
	if span.Outline == nil {
		return span
	}
	return crdt.Span{Rows: span.Outline.Packed}
}

func unpackLogged(span crdt.Span) (crdt.Span, error) {
	if span.Writer != 0 {
		return span, nil
	}
	if span.Rows != "" && !codec.IsRunVersion(span.Rows[0]) {
		return crdt.Span{}, fmt.Errorf("a run: %w %d (this build reads %d). Nothing is lost: start the release that wrote it "+
			"once more, which empties the log, and then stop it", vfs.ErrVersion, span.Rows[0], codec.RunVersion)
	}
	return codec.Unpack(span.Rows, codec.MaxRunBytes)
}

// A record's first byte is 0 or 1 if it holds changes, and is then [record.Own].
// Two other kinds speak of the files themselves.
const (
	// kindLabel starts every file, and names the data folder and the file, and has its [vfs.FS.Identity].
	kindLabel = 2
	// kindWitness says how many bytes of the segment's other file were durable, and
	// which of this node's writes came last.
	kindWitness = 3
)

// createLabelled starts a file of records.
func createLabelled(disk vfs.FS, folder uint64, name string) (*wal.Log, error) {
	file, err := wal.Create(disk, name)
	if err != nil {
		return nil, err
	}
	label := wire.AppendString(wire.AppendUint64([]byte{kindLabel}, folder), name)
	if err := file.Append(wire.AppendUint64(label, disk.Identity(name))); err != nil {
		_ = file.Close() // it would only repeat the error
		return nil, err
	}
	return file, nil
}

func witnessRecord(durable int64, lastOwn clock.Dot) []byte {
	return lastOwn.Append(wire.AppendUvarint([]byte{kindWitness}, uint64(durable)))
}

// reading is what came of reading one file of records.
type reading struct {
	wal.Result
	Name    string
	missing bool
	// misplaced means that its label has another name, and stray that it has another
	// data folder too. A stray file's records are not used.
	misplaced, stray bool
	// witnessed is the most that it says was durable in the segment's other file.
	witnessed int64
	// lastOwn is the last of this node's changes that a record or a witness in it tells of.
	lastOwn clock.Dot
	// damagedAtEnd means that neither of those follows the last damage.
	damagedAtEnd bool
	// copied means that it is not the file that the node wrote, but a copy of that.
	copied bool
	// lastWriteSynced means that it shows its last record of this node's writes to have been synced.
	lastWriteSynced bool
	// lastWritesApart means that a witness lies between the last two of those.
	lastWritesApart bool
}

var errStray = errors.New("the file belongs to another data folder")

// readRecords passes on the sound records of changes in a file, which need not exist.
// If the folder's number is not known yet, it is taken from the file's label.
func readRecords(disk vfs.FS, folder *uint64, name string, each func(Record) error) (reading, error) {
	found := reading{Name: name}
	records, throughLastOwn, throughLastWrite := 0, 0, 0
	var err error
	found.Result, err = wal.Read(disk, name, func(text string) error {
		records++
		r := wire.NewReader(text)
		switch r.Byte() {
		case kindLabel:
			labelled := r.Uint64()
			if *folder == 0 {
				*folder = labelled
			}
			if labelled != *folder {
				return errStray
			}
			found.misplaced = r.Text() != name
			found.copied = r.Uint64() != disk.Identity(name)
			return r.Done()
		case kindWitness:
			found.witnessed = max(found.witnessed, int64(r.Uvarint()))
			found.lastOwn, throughLastOwn = clock.ReadDot(r), records
			return r.Done()
		}
		rec, err := decodeRecord(text)
		if err != nil {
			return err
		}
		if rec.Own && len(rec.Spans) > 0 {
			found.lastWritesApart = throughLastOwn > throughLastWrite
			found.lastOwn, throughLastOwn, throughLastWrite = rec.Last(), records, records
		}
		return each(rec)
	})
	switch {
	case errors.Is(err, fs.ErrNotExist):
		found.missing = true
	case errors.Is(err, errStray):
		found.stray = true
	case err != nil:
		return found, fmt.Errorf("read %s: %w", name, err)
	}
	found.damagedAtEnd = found.Damaged && found.LastDamageAt >= throughLastOwn
	found.lastWriteSynced = found.Synced >= throughLastWrite
	return found, nil
}

// incomplete reports that records may be absent from a file of which so many bytes were durable.
func (f *reading) incomplete(durable int64) bool { return f.Damaged || f.endLost(durable) }

// endLost reports that records may be absent after the last one that was read.
func (f *reading) endLost(durable int64) bool { return f.misplaced || f.stray || f.End < durable }

// damage describes what is wrong with a file of which so many bytes were durable, if anything is.
func (f *reading) damage(durable int64) error {
	var problem string
	switch {
	case f.missing && durable > 0:
		problem = "is missing"
	case f.stray:
		problem = "has been replaced by a file from another data folder"
	case f.misplaced:
		problem = "has been replaced by another file"
	case f.Refused:
		problem = "has pages that the disk will not read"
	case f.End < durable:
		problem = "has lost its end"
	case f.Damaged:
		problem = "has bad bytes"
	case f.Mended:
		problem = "has bad bytes, which have been mended"
	default:
		return nil
	}
	return fmt.Errorf("%s %s, so it is %w", f.Name, problem, vfs.ErrDamaged)
}
