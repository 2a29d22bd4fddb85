package view

import (
	"strings"
	"unsafe"

	"tideline/internal/merge"
	"tideline/internal/overlay"
	"tideline/internal/wire"
)

// recentBytes bounds a [Recent], which starts again from nothing when it is full.
const recentBytes = 8 << 20

// Recent remembers the documents that were read through it. Reading a busy
// document afresh decodes a snapshot's block, every table's entries and hundreds
// of the memtable's rows; bringing it up to date decodes a row or two.
//
// Its zero value is ready for use, by one goroutine, with views of one store.
type Recent struct {
	docs  map[string]*recentDoc
	bytes int
	began overlay.Mark // every document was read from a view that follows this
}

type recentDoc struct {
	entries []merge.Entry
	bytes   int
	at      overlay.Mark
}

// Entries is [View.Entries], except that nobody may change the result.
func (r *Recent) Entries(v *View, key string) ([]merge.Entry, error) {
	// A swap changes the overlay's cut, so this notices a new snapshot too.
	if r.docs == nil || r.bytes > recentBytes || !v.Overlay.Follows(r.began) {
		*r = Recent{docs: map[string]*recentDoc{}, began: v.Overlay.Mark()}
	}
	doc := r.docs[key]
	if doc != nil && v.Overlay.Follows(doc.at) {
		doc.entries = v.Overlay.Since(doc.at, key, doc.entries)
	} else {
		entries, err := v.Entries(key)
		if err != nil {
			return nil, err
		}
		doc = &recentDoc{entries: detach(entries)}
		r.docs[strings.Clone(key)] = doc
	}
	r.bytes -= doc.bytes
	doc.at, doc.bytes = v.Overlay.Mark(), len(key)+int(unsafe.Sizeof(*doc))+footprint(doc.entries)
	r.bytes += doc.bytes
	return doc.entries, nil
}

func footprint(entries []merge.Entry) int {
	bytes := cap(entries) * int(unsafe.Sizeof(merge.Entry{}))
	for i := range entries {
		e := &entries[i]
		bytes += len(e.Path) + len(e.Value) + len(e.Marks)*int(unsafe.Sizeof(e.Life))
	}
	return bytes
}

// detach copies the entries' strings, which would keep whole blocks in memory.
func detach(entries []merge.Entry) []merge.Entry {
	var text strings.Builder
	size := 0
	for i := range entries {
		size += len(entries[i].Path) + len(entries[i].Value)
	}
	text.Grow(size)
	for i := range entries {
		text.WriteString(string(entries[i].Path))
		text.WriteString(entries[i].Value)
	}
	copied := wire.NewReader(text.String())
	for i := range entries {
		e := &entries[i]
		e.Path, e.Value = merge.Path(copied.Fixed(len(e.Path))), copied.Fixed(len(e.Value))
	}
	return entries
}
