package view

import (
	"cmp"
	"strings"
	"sync"
	"unsafe"

	"github.com/tidewater-freight/tideline/internal/crdt"
)

const (
	defaultRecentBytes = 32 << 20
	// crowdedEntries makes a document worth remembering even if it is only read.
	crowdedEntries = 256
	// A field of so many entries is kept as a table.
	tabledEntries = 32
	// Once full, a Recent lets in one document of so many. The busiest soon get
	// their turn, and the many others cannot push them out between two uses.
	admitOneIn = 16
	// A document counts once more for each so many entries, so that one which is slow to read need not wait for its turn.
	entriesPerTurn = 1024
	// maxCredit is how many rounds of eviction a document can have earned.
	maxCredit = 4
	// An abridged document may take seconds to read again, so it earns more.
	maxAbridgedCredit = 64
	// earlierEvery is how many changes to a document pass between the earlier forms that are kept.
	earlierEvery = 64
	// A document of so many entries, or of so many bytes in a table, takes tens of milliseconds to read afresh.
	slowEntries, slowBytes = 20_000, 512 << 10
	// maxEncodedText is the most that is worth copying each time that a document changes.
	maxEncodedText = 16 << 10
)

// Recent remembers busy documents. Reading one afresh decodes a snapshot's block, every
// table's entries and up to thousands of the memtable's rows; bringing it up to date
// decodes only what has come since. One that many transactions have written is kept
// abridged (see [crdt.State.Abridge]), so it costs no more after a day than after a minute.
// Each form of such a document has its own copy of its [crdt.Annex], and so has each reader.
//
// The fields that many depots write are kept as tables (see [crdt.Abridgement.Take]), and the rest of an ordinary document
// encoded. Only a wide or an abridged one is kept as entries. An entry has three pointers, and the garbage
// collector would visit them all in every cycle.
//
// Its zero value is ready for concurrent use, with views of one store.
type Recent struct {
	// Eager has it leave out all that it can at every step, so that a simulator's small documents are abridged too. It is
	// off because a small document has little to leave out; neither gain nor cost has been measured. Turn it on only in
	// tests. See journal/bugs/busy-document-with-claims-stops-a-cut-off-depot.md.
	Eager bool
	// MaxBytes bounds its memory. Zero means the default.
	MaxBytes int

	mu     sync.Mutex
	places map[string]*place
	queue  []*place // in the order in which they face eviction
	tabled []string // in order, the keys that scans go round: see recent_scan.go
	bytes  int
	missed int
	sifts  []knownSift
	races  map[string]raceWatch
	// loading has the keys that are being read afresh. Each channel is closed when that is over.
	loading map[string]chan struct{}
	// bulky lets one huge document be compacted at a time, which takes several times its size.
	bulky sync.Mutex
}

func (r *Recent) maxBytes() int { return cmp.Or(r.MaxBytes, defaultRecentBytes) }

// Entries is [View.Entries] for a document that is about to be written, and so may well be
// again. The result may be abridged, and lacks what the abridgement has in tables. Nobody may change it. The caller must close its annex.
func (r *Recent) Entries(v *View, key string) ([]crdt.Entry, crdt.Abridgement, error) {
	doc, err := r.read(v, key, 0)
	if err != nil {
		return nil, crdt.Abridgement{}, err
	}
	return doc.all, doc.abridgement, nil
}

// Recalled is [Recent.Entries], unless the document would have to be read afresh.
func (r *Recent) Recalled(v *View, key string) (entries []crdt.Entry, _ crdt.Abridgement, found bool, _ error) {
	doc, err := r.recall(v, key)
	if doc == nil {
		return nil, crdt.Abridgement{}, false, err
	}
	return doc.all, doc.abridgement, true, nil
}

// IsSlowToRead guesses whether reading a document afresh would take long. It reads nothing.
func (r *Recent) IsSlowToRead(v *View, key string) bool {
	r.mu.Lock()
	p := r.places[key]
	isLong := p != nil && !p.doc.abridgement.IsWhole() && p.doc.history > slowEntries
	r.mu.Unlock()
	return isLong || v.Overlay.MayExceed(key, slowBytes)
}

// read remembers the document if it has at least so many entries.
func (r *Recent) read(v *View, key string, worthEntries int) (*recentDoc, error) {
	if doc, err := r.recall(v, key); doc != nil || err != nil {
		return doc, err
	}
	// After a long outage, a busy document may take a gigabyte until it has been abridged. Its readers must not each do that.
	if over, first := r.startLoading(key); !first {
		return r.awaitLoad(over, v, key, worthEntries)
	}
	defer r.endLoading(key)
	return r.load(v, key, worthEntries)
}

// awaitLoad is read, once another's load is over. That may not have found the document worth keeping.
func (r *Recent) awaitLoad(over chan struct{}, v *View, key string, worthEntries int) (*recentDoc, error) {
	<-over
	if doc, err := r.recall(v, key); doc != nil || err != nil {
		return doc, err
	}
	return r.load(v, key, worthEntries)
}

func (r *Recent) startLoading(key string) (over chan struct{}, first bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if over = r.loading[key]; over != nil {
		return over, false
	}
	if r.loading == nil {
		r.loading = map[string]chan struct{}{}
	}
	r.loading[key] = make(chan struct{})
	return nil, true
}

func (r *Recent) endLoading(key string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	close(r.loading[key])
	delete(r.loading, key)
}

// recall returns nil if the document must be read afresh.
func (r *Recent) recall(v *View, key string) (*recentDoc, error) {
	known, found := r.find(v, key)
	if !found {
		return nil, nil
	}
	doc, err := r.update(v, known)
	if doc == nil {
		known.abridgement.Annex.Close()
	}
	return doc, err
}

func (r *Recent) load(v *View, key string, worthEntries int) (*recentDoc, error) {
	doc, err := r.readAfresh(v, key)
	if err != nil || doc.history < worthEntries || r.staysTooLarge(doc.folded) {
		return doc, err
	}
	if crdt.Bulky(doc.all) {
		r.bulky.Lock()
		defer r.bulky.Unlock()
	}
	doc.take(nil, r.Eager)
	admitted := r.admits(key, doc.history)
	if admitted || len(doc.all) >= crowdedEntries {
		doc.compact(v, r.Eager)
	}
	if (admitted || !doc.abridgement.IsWhole()) && crdt.Footprint(doc.folded)+crdt.Footprint(doc.all)+doc.abridgement.TableBytes() < r.maxBytes() {
		doc.text = detach(doc.folded) + detach(doc.all)
		r.keep(doc, v)
	}
	return doc, nil
}

// readAfresh has the overlay's entries go straight into tables, unless too many of them belong in none.
func (r *Recent) readAfresh(v *View, key string) (_ *recentDoc, err error) {
	doc := &recentDoc{key: strings.Clone(key)}
	if err = v.checkJudged(key); err == nil {
		doc.folded, err = v.Snapshot.Get(key)
	}
	var changes crdt.Absorbed
	isAbsorbed := false
	if err == nil && len(v.Overlay.SiftsInCut()) == 0 {
		changes, isAbsorbed = doc.abridgement.Absorb(doc.folded, func(yield func(*crdt.Entry) bool) { err = v.Overlay.Each(key, yield) }, fewestTabled(r.Eager))
	}
	if err == nil && !isAbsorbed {
		changes.Rest, err = v.Overlay.Get(key)
	}
	if err != nil {
		return nil, err
	}
	rec := v.recordOf(key, doc.folded, changes.Rest)
	doc.all, doc.changed = rec.entries(), len(rec.changes)+changes.Tabled > 0
	if doc.history = len(doc.all) + changes.Tabled; changes.Tabled > 0 {
		doc.all = doc.abridgement.Take(nil, doc.all, fewestTabled(r.Eager))
	}
	return doc, nil
}

// staysTooLarge reports whether a snapshot's document could not be kept, whatever went to an annex.
func (r *Recent) staysTooLarge(folded []crdt.Entry) bool {
	shown := 0
	for i := range folded {
		if e := &folded[i]; e.Kind == crdt.Value && !e.Guarded {
			shown += crdt.Footprint(folded[i : i+1])
		}
	}
	return shown >= r.maxBytes()/2
}

// update brings a copy of a remembered document up to a view. It returns nil if the document must be read afresh.
func (r *Recent) update(v *View, doc recentDoc) (*recentDoc, error) {
	news, err := doc.catchUp(v)
	if err != nil {
		return nil, err
	}
	if !doc.abridgement.Holds(doc.key, v.verdicts) {
		return nil, nil
	}
	if doc.all = doc.abridgement.Annex.Meet(doc.all, news, doc.at, v); doc.abridgement.Disturbs(doc.all, news, doc.at) {
		return nil, nil
	}
	if doc.encodedAll.count > 0 {
		doc.all, doc.text = doc.encodedAll.decode(), len(doc.encodedAll.text)
	}
	if doc.history += len(news); len(news) > 0 {
		doc.changed, doc.text, doc.encodedAll = true, doc.text+detach(news), encoded{}
		if doc.take(news, r.Eager); doc.text > textBytes(doc.folded)+4*textBytes(doc.all) {
			doc.text = textBytes(doc.folded) + detach(doc.all)
		}
	}
	if doc.compact(v, r.Eager); doc.abridgement.Annex.Err() != nil {
		return nil, nil
	}
	r.keep(&doc, v)
	return &doc, nil
}

// find returns a copy of the newest form of a document that a view extends, if there is one.
func (r *Recent) find(v *View, key string) (copied recentDoc, found bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	p := r.places[key]
	if p == nil {
		return copied, false
	}
	if p.credit = min(p.credit+1, maxCredit); !p.doc.abridgement.IsWhole() {
		p.credit = maxAbridgedCredit
	}
	for _, doc := range p.forms() {
		if doc != nil && r.isExtendedBy(v, key, doc.at) {
			return doc.copy(), true
		}
	}
	p.overtakes = p.overtakes || v.Overlay.Moment().Precedes(p.doc.at)
	return copied, false
}

func (d recentDoc) copy() recentDoc {
	d.abridgement.Annex = d.abridgement.Annex.Copy()
	return d
}

// Abridges reports whether something has been left out of the last form of a document.
func (r *Recent) Abridges(key string) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	p := r.places[key]
	return p != nil && !p.doc.abridgement.IsWhole()
}

// shortens reports whether it has a form of a document that is far quicker to read than the overlay's entries.
func (r *Recent) shortens(key string) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	p := r.places[key]
	return p != nil && p.doc.isShort()
}

func (r *Recent) admits(key string, entries int) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.missed += 1 + entries/entriesPerTurn
	hasItsTurn := r.missed >= admitOneIn
	if hasItsTurn {
		r.missed = 0
	}
	return r.bytes < r.maxBytes()*7/8 || hasItsTurn || r.places[key] != nil
}

// keep takes a document as v shows it.
func (r *Recent) keep(doc *recentDoc, v *View) {
	if v.Err() != nil {
		return
	}
	doc.at = v.Overlay.Moment()
	if doc.changed && doc.abridgement.Tables() > 0 {
		doc.forgetFolded(v)
	}
	if doc.ordinary() {
		doc = doc.encoded()
	} else if doc.abridgement.Annex != nil {
		doc = new(doc.copy())
	}
	doc.bytes = int(unsafe.Sizeof(*doc)) + len(doc.key) + doc.at.Bytes() + doc.text + len(doc.encodedFolded.text)
	doc.bytes += footprint(doc.folded) + footprint(doc.all) + doc.abridgement.TableBytes()

	var spent []*crdt.Annex
	defer func() { closeAll(spent) }()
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
	if doc.at.Precedes(p.doc.at) {
		spent = append(spent, doc.abridgement.Annex)
		return
	}
	before := p.forms()
	r.bytes -= p.bytes()
	p.replace(doc)
	r.noteTabled(doc.key, doc.abridgement.Tables() > 0 && (r.Eager || doc.history >= goRoundEntries))
	r.bytes, spent = r.bytes+p.bytes(), annexes(spent, before, p.forms())
	for r.bytes > r.maxBytes() {
		p, r.queue[0], r.queue = r.queue[0], nil, r.queue[1:]
		if p.credit--; p.credit >= 0 {
			r.queue = append(r.queue, p)
		} else {
			r.bytes, spent = r.bytes-p.bytes(), annexes(spent, p.forms(), [3]*recentDoc{})
			delete(r.places, p.doc.key)
			r.noteTabled(p.doc.key, false)
		}
	}
}

// Clear frees what a swap has made useless.
func (r *Recent) Clear() {
	r.mu.Lock()
	queue := r.queue
	r.places, r.queue, r.tabled, r.races, r.bytes = nil, nil, nil, nil, 0
	r.mu.Unlock()
	for _, p := range queue {
		closeAll(annexes(nil, p.forms(), [3]*recentDoc{}))
	}
}
