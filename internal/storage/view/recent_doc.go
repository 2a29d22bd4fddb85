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

type place struct {
	doc *recentDoc
	// earlier has older forms, newest first, for the views that other requests have overtaken. An abridged
	// document always has them, and one with tables once it overtakes some view.
	earlier         [2]*recentDoc
	overtakes       bool
	credit, changes int
}

func (p *place) bytes() int {
	bytes := p.doc.bytes
	for _, doc := range p.earlier {
		if doc != nil {
			bytes += doc.bytes
		}
	}
	return bytes
}

func (p *place) forms() [3]*recentDoc { return [...]*recentDoc{p.doc, p.earlier[0], p.earlier[1]} }

// annexes lists the annexes to close once none of these forms is kept, but for those of some that are.
func annexes(dst []*crdt.Annex, forms, kept [3]*recentDoc) []*crdt.Annex {
	for _, doc := range forms {
		if doc != nil && doc.abridgement.Annex != nil && !slices.Contains(kept[:], doc) && !slices.Contains(dst, doc.abridgement.Annex) {
			dst = append(dst, doc.abridgement.Annex)
		}
	}
	return dst
}

func closeAll(annexes []*crdt.Annex) {
	for _, a := range annexes {
		a.Close()
	}
}

func (p *place) replace(doc *recentDoc) {
	if doc.abridgement.IsWhole() && !(p.overtakes && doc.isShort()) {
		p.earlier, p.changes = [2]*recentDoc{}, 0
	} else if p.doc.at.Precedes(doc.at) {
		if p.changes%earlierEvery == 0 {
			p.earlier = [2]*recentDoc{doc, p.earlier[0]}
		}
		p.changes++
	}
	p.doc = doc
}

// recentDoc is never changed, so it is used outside the lock.
type recentDoc struct {
	key         string
	folded, all []crdt.Entry // all lacks what the abridgement has
	changed     bool         // the overlay has some of all
	at          overlay.Moment
	// text is the bytes of the strings that it keeps alive, replaced ones included.
	text, bytes int
	// compacted is how many entries it had after it was last compacted.
	compacted   int
	history     int              // about how many it would have if nothing were left out
	abridgement crdt.Abridgement // of all
	// committed is the version that the snapshot holds. It takes the place of folded once there is an annex or a table.
	committed *uint64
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
	return d.abridgement.IsWhole() && max(len(d.all), len(d.folded)) < crowdedEntries && textBytes(d.all)+textBytes(d.folded) < maxEncodedText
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

// isShort reports whether a request goes through far fewer entries than the document has.
func (d *recentDoc) isShort() bool { return !d.abridgement.IsWhole() || d.abridgement.Tables() > 0 }

func fewestTabled(eagerly bool) int {
	if eagerly {
		return 2
	}
	return tabledEntries
}

// catchUp gives the tables what a view has for them, and returns the rest of what is new.
func (d *recentDoc) catchUp(v *View) (news []crdt.Entry, err error) {
	if d.abridgement.Tables() > 0 {
		absorbed, ok := d.abridgement.Absorb(nil, func(yield func(*crdt.Entry) bool) { err = v.Overlay.EachSince(d.at, d.key, yield) }, 0)
		if d.history, d.changed = d.history+absorbed.Tabled, d.changed || absorbed.Tabled > 0; ok || err != nil {
			return absorbed.Rest, err
		}
	}
	news, err = v.Overlay.Since(d.at, d.key)
	// Some may be known already, and would come back if they have been compacted away.
	return slices.DeleteFunc(news, func(e crdt.Entry) bool { return d.at.Covers(e.Dot()) }), err
}

// take joins some entries to the document. Without any, it is for one whose entries nobody else has yet.
func (d *recentDoc) take(news []crdt.Entry, eagerly bool) {
	if len(news) > 0 || !crdt.Bulky(d.all) { // or else there may be no room for a copy
		d.all = d.abridgement.Take(d.all, news, fewestTabled(eagerly))
	}
	if d.changed && (eagerly || len(d.all) >= crowdedEntries) {
		d.abridgement.Thin(d.all)
	}
}

// forgetFolded keeps only the version of what the snapshot holds, which is all that a read asks of it.
func (d *recentDoc) forgetFolded(v *View) {
	if d.committed == nil {
		state := resolve(d.foldedEntries(), v.Snapshot.Outlook())
		defer release(state)
		d.committed = new(state.Version())
	}
	d.folded, d.encodedFolded = nil, encoded{}
}

// compact drops what is dead, each time that the document has grown by half. A depot
// that cannot fold would otherwise get slower with each field that it adds and removes.
func (d *recentDoc) compact(v *View, eagerly bool) {
	const worthwhile = 32 // entries; fewer take less time to read than to compact
	fewestAnnexed := worthwhile / 2
	if eagerly && d.size() > d.compacted {
		fewestAnnexed = 1
	} else if d.size() < d.compacted+d.compacted/2+worthwhile {
		return
	}
	hadTables := d.abridgement.Tables() > 0
	d.all = d.abridgement.Disperse(d.all)
	d.leaveOut(v, fewestAnnexed)
	if hadTables {
		d.take(nil, eagerly)
		d.text, d.encodedAll = textBytes(d.folded)+detach(d.all), encoded{}
	}
	d.compacted = d.size()
}

// size counts a table as one entry.
func (d *recentDoc) size() int { return len(d.all) + d.abridgement.Tables() }

// leaveOut is compact for a document that has no tables.
func (d *recentDoc) leaveOut(v *View, fewestAnnexed int) {
	outlook := d.abridgement.Annex.Beside(v)
	state := resolve(d.all, outlook)
	defer release(state)
	if kept := state.Compact(); kept != nil {
		d.all, d.encodedAll = kept, encoded{}
		state.Resolve(kept, outlook)
	}
	if kept, abridgement := state.Abridge(d.abridgement, v.verdicts); kept != nil {
		d.all, d.encodedAll, d.abridgement = kept, encoded{}, abridgement
		state.Resolve(kept, outlook)
	}
	if kept, abridgement := state.MoveToAnnex(d.abridgement, v.verdicts, v.Snapshot.Scratch(), fewestAnnexed); kept != nil && abridgement.Annex.Err() == nil {
		if d.committed == nil { // in the memory of the state, since there may be no room for two
			d.committed = new(v.committedVersion(&record{folded: d.foldedEntries()}, state))
		}
		d.all, d.encodedAll, d.abridgement = kept, encoded{}, abridgement
		d.forgetFolded(v)
	}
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
