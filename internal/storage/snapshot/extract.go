package snapshot

import (
	"context"
	"crypto/sha256"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot/column"
)

// Extract marks a snapshot that has an epoch's entries for only some keys. A partial leaf builds it for itself.
// Its paths, phrases and ranges are its own, since the epoch's would tell of other keys. So its ID is its own too.
type Extract struct {
	Of   epoch.Hash
	Keys string // says which, to its owner
	// Names is for format 11 on. The extract then has no introductions, and its cut and past cuts have only some writers.
	Names map[clock.WriterID]string
}

// AppendNames adds some writers' to b.
func AppendNames(b []byte, names map[clock.WriterID]string) []byte {
	b = wire.AppendUvarint(b, uint64(len(names)))
	for _, w := range slices.Sorted(maps.Keys(names)) {
		b = wire.AppendString(wire.AppendUint64(b, uint64(w)), names[w])
	}
	return b
}

// ReadNames is the inverse of [AppendNames].
func ReadNames(r *wire.Reader) map[clock.WriterID]string {
	names := map[clock.WriterID]string{}
	for range r.Count(9) {
		w := clock.WriterID(r.Uint64())
		names[w] = strings.Clone(r.Text())
	}
	return names
}

// extractMark starts the encoding of an extract's manifest. It is no format's number.
const extractMark = "\xfe"

func (x *Extract) append(b []byte) []byte {
	if x == nil {
		return b
	}
	return wire.AppendString(append(append(b, extractMark...), x.Of[:]...), x.Keys)
}

func readExtract(r *wire.Reader) *Extract {
	if !strings.HasPrefix(r.Rest(), extractMark) {
		return nil
	}
	r.Byte()
	return &Extract{Of: epoch.ReadHash(r), Keys: r.Text()}
}

// Epoch is [Snapshot.ID], but for an extract names the epoch that it is of.
func (s *Snapshot) Epoch() epoch.ID { return s.manifest.Epoch(s.id) }

// Epoch is [Snapshot.Epoch], given the manifest's ID. The manifest may be nil.
func (m *Manifest) Epoch(id epoch.ID) epoch.ID {
	if m != nil && m.Extract != nil {
		id.Hash = m.Extract.Of
	}
	return id
}

// Outline is the manifest of an extract that has no documents yet. It says what their entries mean, and has no byte of any other key.
func (s *Snapshot) Outline(keys string, has func(key string) bool) *Manifest {
	m := s.manifest
	return &Manifest{
		Format: m.Format, Number: m.Number, Time: m.Time, Doubt: m.Doubt, Genesis: m.Genesis, Cut: m.Cut, Cuts: m.Cuts, Voters: m.Voters, Layout: m.Layout,
		Oversized: slices.DeleteFunc(slices.Clone(m.Oversized), func(key string) bool { return !has(key) }),
		Extract:   &Extract{Of: s.id.Hash, Keys: keys},
	}
}

// BuildExtract stores documents as they are, and folds nothing. They come in key order, with all their values.
func (s *Shelf) BuildExtract(ctx context.Context, outline *Manifest, docs iter.Seq2[crdt.Doc, error]) (*Snapshot, error) {
	none := &Manifest{Format: outline.Format, Layout: outline.Layout}
	nothing := &Snapshot{shelf: s, manifest: none, primer: newPrimer(none)}
	f := (&folding{parent: nothing, child: outline}).newFolder(ctx, carry{}, nil)
	defer f.job.end()
	// An extract lasts for one epoch, so it learns no phrases and is compressed in haste. See journal 326.
	f.layout.SampleBytes, f.coldMethod = 0, column.Fast
	var before, after crdt.State
	outlook, previous := crdt.Committed(outline.Cut).In(outline.Format, outline.Cuts), ""
	for doc, err := range docs {
		if err = f.errOr(err); err != nil {
			return nil, err
		}
		if doc.Key <= previous {
			return nil, fmt.Errorf("key %q is empty, repeated or out of order: %w", doc.Key, ErrMismatch)
		}
		digesting := before.StartDigest(doc.Key, nil, outlook, nil)
		digest, err := digesting.Finish(after.Resolve(doc.Entries, outlook))
		if err != nil {
			return nil, err
		}
		previous, f.digest = strings.Clone(doc.Key), f.digest.Add(digest)
		f.expiring = f.expiring || slices.ContainsFunc(doc.Entries, func(e crdt.Entry) bool { return e.Deadline() != 0 })
		f.old.reset(doc.Key)
		f.replace(false, doc.Entries, after.Unsettled() || after.HasQuarantine())
	}
	if f.finish(); f.err != nil {
		return nil, f.err
	}
	f.oversized = outline.Oversized
	return f.conclude(nothing, f.gathered.finish(f.out))
}

// Walker reads documents in key order, with their stamps. Unlike a [Cursor] it reads ahead, and
// leaves the cache alone. So the strings that it gives last only until its next move.
type Walker struct {
	scan   scanner
	hashes *reader // for value hashes, which would push the values out of the other
	doc    document
	values []byte
}

// Walker returns one that is before the first document.
func (s *Snapshot) Walker(ctx context.Context) *Walker {
	return &Walker{scan: scanner{reader: s.bulkReader(ctx), manifest: s.manifest, blocks: s.blocks}, hashes: s.bulkReader(ctx)}
}

// Seek moves forward to the first document at or after a key, unless it is there. If there is none, check [Walker.Err].
func (w *Walker) Seek(key string) bool { return w.scan.seek(key) && w.scan.decode(&w.doc) }

// Pass moves beyond the document that Seek found.
func (w *Walker) Pass() { w.scan.pass() }

// Err is the error that stopped it, if any.
func (w *Walker) Err() error { return w.scan.err }

// Doc is the current document. Its long values are on disk until [Walker.Load].
func (w *Walker) Doc() crdt.Doc { return crdt.Doc{Key: w.doc.key, Entries: w.doc.entries} }

// Stamps returns the last epochs that created the key or removed the one before it, and that added or removed a field.
func (w *Walker) Stamps() (placed, shaped uint64) { return w.doc.placed, w.doc.shaped }

// Fields yields the entries of each field, and the last epoch that changed any of them.
func (w *Walker) Fields(yield func([]crdt.Entry, uint64) bool) {
	for start, end := 0, 0; start < len(w.doc.entries); start = end {
		if end = fieldEnd(w.doc.entries, start); !yield(w.doc.entries[start:end], w.doc.ages[start].field) {
			return
		}
	}
}

// Load returns the value of one of the entries. It lasts until the next call. An error stops the walker.
func (w *Walker) Load(e *crdt.Entry) string {
	if e.ValuePointer == 0 {
		return e.Value
	}
	return w.read(w.scan.reader, w.doc.longValue(e.ValuePointer))
}

func (w *Walker) read(r *reader, x extent) string {
	text, err := r.value(x)
	if err != nil {
		w.scan.fail(err)
	}
	return text
}

// AppendContent adds bytes that are the same just if the documents' keys and entries are, however they
// are stored. One hash stands for the long values, so those are seldom read. An error stops the walker.
func (w *Walker) AppendContent(b []byte) []byte {
	d, layout := &w.doc, &w.scan.manifest.Layout
	sizeOf := func(e *crdt.Entry) int {
		if e.ValuePointer != 0 {
			return int(d.longValue(e.ValuePointer).size)
		}
		return len(e.Value)
	}
	b = wire.AppendUvarint(wire.AppendString(b, d.key), uint64(len(d.entries)))
	long, asStored := 0, true
	for i := range d.entries {
		e, size := d.entries[i], sizeOf(&d.entries[i])
		if layout.isLongAt(&e, size) {
			long++
			e.Value, asStored = "", asStored && int(e.ValuePointer) == long
		} else {
			e.Value = w.Load(&e)
		}
		b = wire.AppendUvarint(crdt.AppendEntry(b, &e), uint64(size))
	}
	if long == 0 {
		return b
	}
	if asStored && long == len(d.longEnds) {
		return append(b, w.read(w.hashes, d.valueHash)...)
	}
	w.values = emptied(w.values)
	for i := range d.entries {
		if e := &d.entries[i]; layout.isLongAt(e, sizeOf(e)) {
			w.values = append(w.values, w.Load(e)...)
		}
	}
	hash := sha256.Sum256(w.values)
	return append(b, hash[:]...)
}

// BlocksBetween counts those that end from one key up to another, as a measure of the documents there. It does no I/O.
func (s *Snapshot) BlocksBetween(from, to string) int {
	return max(findBlock(s.blocks, to)-findBlock(s.blocks, from), 0)
}
