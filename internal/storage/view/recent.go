package view

import (
	"slices"
	"strings"
	"sync"
	"unsafe"

	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/overlay"
)

const (
	recentBytes = 32 << 20
	// crowdedEntries makes a document worth remembering even if it is only read.
	crowdedEntries = 256
	// Once full, a Recent lets in one document of so many. The busiest soon get
	// their turn, and the many others cannot push them out between two uses.
	admitOneIn = 16
	// maxCredit is how many rounds of eviction a document can have earned.
	maxCredit = 4
	// maxEncodedText is the most that is worth copying each time that a document changes.
	maxEncodedText = 16 << 10
)

// Recent remembers busy documents. Reading one afresh decodes a snapshot's block, every
// table's entries and up to thousands of the memtable's rows; bringing it up to date
// decodes only what has come since.
//
// Ordinary documents are kept encoded, and only crowded or long ones as entries. An entry
// has three pointers, and the garbage collector would visit them all in every cycle.
//
// Its zero value is ready for concurrent use, with views of one store.
type Recent struct {
	mu     sync.Mutex
	places map[string]*place
	queue  []*place // in the order in which they face eviction
	bytes  int
	missed int
}

type place struct {
	doc    *recentDoc
	credit int
}

// recentDoc is never changed, so it is used outside the lock.
type recentDoc struct {
	key         string
	folded, all []crdt.Entry
	changed     bool // the overlay has some of all
	at          overlay.Moment
	// text is the bytes of the strings that it keeps alive, replaced ones included.
	text, bytes int
	// compacted is how many entries it had after it was last compacted.
	compacted int
	// encodedFolded and encodedAll stand for folded and all, if the document is encoded.
	encodedFolded, encodedAll encoded
}

// encoded is some entries, end to end.
type encoded struct {
	count int
	text  string
}

func encode(entries []crdt.Entry) encoded {
	room := encodingRoom.Get().(*[]byte)
	defer encodingRoom.Put(room)
	*room = (*room)[:0]
	for i := range entries {
		*room = crdt.AppendEntry(*room, &entries[i])
	}
	return encoded{len(entries), string(*room)}
}

var encodingRoom = sync.Pool{New: func() any { return new([]byte) }}

func (e encoded) decode() []crdt.Entry {
	entries, r := make([]crdt.Entry, e.count), wire.NewReader(e.text)
	for i := range entries {
		crdt.ReadEntry(r, &entries[i])
	}
	return entries
}

// ordinary reports whether the document should be kept encoded.
func (d *recentDoc) ordinary() bool {
	return max(len(d.all), len(d.folded)) < crowdedEntries && textBytes(d.all)+textBytes(d.folded) < maxEncodedText
}

// encoded returns a copy that has no entries.
func (d recentDoc) encoded() *recentDoc {
	if len(d.folded) > 0 {
		d.encodedFolded = encode(d.folded)
	}
	if d.encodedAll.count == 0 {
		d.encodedAll = encode(d.all)
	}
	d.folded, d.all, d.text = nil, nil, len(d.encodedAll.text)
	return &d
}

// foldedEntries returns what the snapshot holds of the document. Writers do not need it.
func (d *recentDoc) foldedEntries() []crdt.Entry {
	if d.encodedFolded.count > 0 {
		return d.encodedFolded.decode()
	}
	return d.folded
}

// compact drops what is dead, each time that the document has grown by half. A depot
// that cannot fold would otherwise get slower with each field that it adds and removes.
func (d *recentDoc) compact(v *View) {
	const worthwhile = 32 // entries; fewer take less time to read than to compact
	if len(d.all) < d.compacted+d.compacted/2+worthwhile {
		return
	}
	state := resolve(d.all, v)
	defer release(state)
	if kept := state.Compact(); kept != nil {
		d.all, d.encodedAll = kept, encoded{}
	}
	d.compacted = len(d.all)
}

// Entries is [View.Entries] for a document that is about to be written, and so
// may well be again. Nobody may change the result.
func (r *Recent) Entries(v *View, key string) ([]crdt.Entry, error) {
	doc, err := r.read(v, key, 0)
	if err != nil {
		return nil, err
	}
	return doc.all, nil
}

// read remembers the document if it has at least so many entries.
func (r *Recent) read(v *View, key string, worthEntries int) (*recentDoc, error) {
	if known := r.find(key); known != nil && v.Overlay.Extends(known.at) {
		news, err := v.Overlay.Since(known.at, key)
		if err != nil {
			return nil, err
		}
		// Some may be known already, and would come back if they have been compacted away.
		news = slices.DeleteFunc(news, func(e crdt.Entry) bool { return known.at.Covers(e.Dot()) })
		doc := *known
		if known.encodedAll.count > 0 {
			doc.all, doc.text = known.encodedAll.decode(), len(known.encodedAll.text)
		}
		if len(news) > 0 {
			doc.changed, doc.text, doc.encodedAll = true, doc.text+detach(news), encoded{}
			if doc.all = crdt.Join(nil, doc.all, news); doc.text > textBytes(doc.folded)+4*textBytes(doc.all) {
				doc.text = textBytes(doc.folded) + detach(doc.all)
			}
		}
		doc.compact(v)
		r.keep(&doc, v)
		return &doc, nil
	}

	rec, err := v.record(key)
	if err != nil {
		return nil, err
	}
	doc := &recentDoc{key: key, folded: rec.folded, changed: len(rec.changes) > 0}
	wanted := len(rec.folded)+len(rec.changes) >= worthEntries && crdt.Footprint(rec.folded)+crdt.Footprint(rec.changes) < recentBytes && r.admits(key)
	if wanted {
		doc.key, doc.text = strings.Clone(key), detach(rec.folded)+detach(rec.changes)
	}
	if doc.all = rec.entries(); wanted {
		doc.compact(v)
		r.keep(doc, v)
	}
	return doc, nil
}

func (r *Recent) find(key string) *recentDoc {
	r.mu.Lock()
	defer r.mu.Unlock()
	p := r.places[key]
	if p == nil {
		return nil
	}
	p.credit = min(p.credit+1, maxCredit)
	return p.doc
}

func (r *Recent) admits(key string) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.missed++
	return r.bytes < recentBytes*7/8 || r.missed%admitOneIn == 0 || r.places[key] != nil
}

// keep takes a document as v shows it.
func (r *Recent) keep(doc *recentDoc, v *View) {
	doc.at = v.Overlay.Moment()
	if doc.ordinary() {
		doc = doc.encoded()
	}
	doc.bytes = int(unsafe.Sizeof(*doc)) + len(doc.key) + doc.at.Bytes() + doc.text + len(doc.encodedFolded.text) + footprint(doc.folded) + footprint(doc.all)

	r.mu.Lock()
	defer r.mu.Unlock()
	p := r.places[doc.key]
	if p == nil {
		if r.places == nil {
			r.places = map[string]*place{}
		}
		p = &place{doc: new(recentDoc)}
		r.places[doc.key], r.queue = p, append(r.queue, p)
	}
	r.bytes, p.doc = r.bytes+doc.bytes-p.doc.bytes, doc
	for r.bytes > recentBytes {
		p, r.queue[0], r.queue = r.queue[0], nil, r.queue[1:]
		if p.credit--; p.credit >= 0 {
			r.queue = append(r.queue, p)
		} else {
			r.bytes -= p.doc.bytes
			delete(r.places, p.doc.key)
		}
	}
}

// Clear frees what a swap has made useless.
func (r *Recent) Clear() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.places, r.queue, r.bytes = nil, nil, 0
}

func footprint(entries []crdt.Entry) int {
	bytes := cap(entries) * int(unsafe.Sizeof(crdt.Entry{}))
	for i := range entries {
		bytes += cap(entries[i].CausalContext) * int(unsafe.Sizeof(entries[i].Incarnation))
	}
	return bytes
}

func textBytes(entries []crdt.Entry) (n int) {
	for i := range entries {
		n += len(entries[i].Path) + len(entries[i].Value)
	}
	return n
}

// detach copies the entries' strings, which would keep whole blocks in memory,
// and returns their size.
func detach(entries []crdt.Entry) int {
	var text strings.Builder
	text.Grow(textBytes(entries))
	for i := range entries {
		text.WriteString(string(entries[i].Path))
		text.WriteString(entries[i].Value)
	}
	copied := wire.NewReader(text.String())
	for i := range entries {
		e := &entries[i]
		e.Path, e.Value = crdt.Path(copied.Fixed(len(e.Path))), copied.Fixed(len(e.Value))
	}
	return text.Len()
}
