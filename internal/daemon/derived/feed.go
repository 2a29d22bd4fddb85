package derived

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/syndtr/goleveldb/leveldb"
	"github.com/zeebo/xxh3"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/daemon/localdb"
	"github.com/tidewater-freight/tideline/internal/daemon/loop"
	"github.com/tidewater-freight/tideline/internal/replica/front"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

// feed is a table whose row is a hash of the document, and a serial number that is
// drawn afresh whenever that hash changes. Beside the rows it lists the keys by
// serial number, and a cursor is a place in that list. The row of a document that
// has gone stays, as a tombstone, until every cursor that is still valid has passed it.
//
// A feed does its steps only when a client asks, so one that nobody reads costs little.
type feed struct {
	table

	// turn admits one request at a time, and guards the rest.
	turn  chan struct{}
	state feedState
	// justListed has documents that this request has read and listed, so that its page need not read them again.
	justListed      map[string][]byte
	justListedBytes int
	dating          *view.Reader // of the request's view, if the feed is dated
	retired         bool         // the table is dropped
	// auditedTo is the last serial number that was drawn during an audit. Every start begins with one.
	auditedTo uint64

	bypass    *bypass     // nil unless the disk has been full
	bypassing atomic.Bool // it has one. This may be read without the turn
	relisting bool        // the keys in hand are listed even if their rows are right
}

// feedState is stored with every commit.
type feedState struct {
	Prefix string  `json:"prefix"`
	Serial uint64  `json:"serial"` // the last one drawn
	Leases []lease `json:"leases"`
	Purged uint64  `json:"purged"` // no tombstone is left up to this serial number
	Built  bool    `json:"built"`  // every document has been given a row once
	// Dated says that a client has asked for times of creation, so a change of that alone lists a key.
	Dated bool `json:"dated,omitempty"`
	// Bypass is the session of the cursors that rest on a bypass, if there is one.
	Bypass string `json:"bypass,omitempty"`
}

// feedRow is a row's data.
type feedRow struct {
	serial uint64
	hash   uint64 // zero in a tombstone
	born   uint64 // the document's time of creation, or zero if that is not known
}

func decodeFeedRow(b []byte) feedRow {
	if b == nil {
		return feedRow{}
	}
	born, _ := binary.Uvarint(b[16:])
	return feedRow{serial: binary.BigEndian.Uint64(b), hash: binary.BigEndian.Uint64(b[8:]), born: born}
}

func (r feedRow) encode() []byte {
	b := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, r.serial), r.hash)
	if r.born != 0 {
		b = binary.AppendUvarint(b, r.born)
	}
	return b
}

// The value of an item in the list is one of these bytes, and then the key.
const (
	listedLive      = 'd'
	listedTombstone = 'x'
)

func newFeed(ts *tables, id string, state feedState) *feed {
	f := &feed{state: state, turn: make(chan struct{}, 1)}
	f.init(ts, id, state.Prefix)
	f.derive = f.deriveRow
	return f
}

func (f *feed) listKey(serial uint64) string {
	return string(binary.BigEndian.AppendUint64([]byte(f.section("s")), serial))
}

// listAfter visits the list beyond a serial number.
func (f *feed) listAfter(serial uint64, visit func(serial uint64, key string, tombstone bool) bool) error {
	return f.db.Each(f.db, localdb.Between(f.listKey(serial+1), f.listKey(f.state.Serial+1)), func(listKey, value []byte) bool {
		return visit(binary.BigEndian.Uint64(listKey[len(listKey)-8:]), string(value[1:]), value[0] == listedTombstone)
	})
}

func hashOf(doc []byte) uint64 {
	if doc == nil {
		return 0
	}
	return max(xxh3.Hash(doc), 1)
}

func (f *feed) deriveRow(b *leveldb.Batch, key string, data, doc []byte) []byte {
	old := decodeFeedRow(data)
	hash, kind := hashOf(doc), byte(listedTombstone)
	var born uint64
	if doc != nil {
		kind, born = listedLive, cmp.Or(f.birthOf(key), old.born)
	}
	if hash == old.hash && !f.relisting && born == old.born {
		return data
	} else if hash == old.hash && !f.relisting && old.born == 0 { // no client has been told another
		return feedRow{serial: old.serial, hash: hash, born: born}.encode()
	}
	if data != nil {
		b.Delete([]byte(f.listKey(old.serial)))
	}
	if f.justListed != nil && f.justListedBytes < maxPageBytes {
		f.justListed[key] = doc
		f.justListedBytes += len(doc)
	}
	f.state.Serial++
	b.Put([]byte(f.listKey(f.state.Serial)), append([]byte{kind}, key...))
	return feedRow{serial: f.state.Serial, hash: hash, born: born}.encode()
}

// birthOf is zero in a feed that is not dated. A failure is left for [date] to report.
func (f *feed) birthOf(key string) uint64 {
	if f.dating == nil {
		return 0
	}
	created, _ := f.dating.Created(key)
	return uint64(max(created.UnixMilli(), 0))
}

// commit stores the feed's state along with a batch, if that has anything in it.
//
// Rows that follow changes may use the last of the disk, as the changes themselves did.
// A new feed may need far more, and leaves that room to clients' writes.
func (f *feed) commit(b *leveldb.Batch) error {
	if b.Len() > 0 {
		putAbout(b, f.id, about{Feed: &f.state})
		if !f.state.Built && !f.db.Forked() {
			_ = f.db.Fail(f.cfg.HasRoom()) // which Commit then reports
		}
	}
	return f.db.Commit(b)
}

func (f *feed) takeTurn(ctx context.Context) (release func(), err error) {
	select {
	case f.turn <- struct{}{}:
		return func() { <-f.turn }, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// Changes returns what the keys under q.Prefix hold now, for those that have changed
// since the cursor q.After. With no cursor it starts with every document.
func (t *Tables) Changes(ctx context.Context, q api.Query) (page api.Changes, err error) {
	if err := checkPrefix(q.Prefix); err != nil {
		return page, err
	}
	since, err := parseCursor(q.After)
	if err != nil {
		return page, err
	}
	if _, err := t.declared(); err != nil {
		return page, err // the node has nothing to show, so it makes no table
	}
	page, err = unlessHung(ctx, t.cfg.calls, func(ctx context.Context) (api.Changes, error) {
		page, err := t.changes(ctx, q, since)
		if errors.Is(err, errFilesFailed) {
			return t.changes(ctx, q, since) // which opens them again, forked if the disk is at fault
		}
		return page, err
	})
	if errors.Is(err, errFilesFailed) && !errors.Is(err, syscall.ENOSPC) {
		err = api.Errorf(api.CodeUnavailable, "%v", err)
	}
	return page, front.Problem(err)
}

var errFilesFailed = errors.New("this node cannot keep its change feeds just now")

func (t *Tables) changes(ctx context.Context, q api.Query, since *cursor) (page api.Changes, err error) {
	var rest time.Duration
	err = t.use(func(open *tables) error {
		f, err := open.feed(q.Prefix, since, mostFeeds(ctx))
		if err != nil {
			return err
		}
		release, err := f.takeTurn(ctx)
		if err != nil {
			return err
		}
		defer release()
		began := time.Now()
		page, err = loop.Aside(ctx, func(ctx context.Context) (api.Changes, error) { return f.serve(ctx, since, q.Limit, q.Dated) })
		if failure := open.db.Failure(); failure != nil {
			return fmt.Errorf("%w: %w", errFilesFailed, failure)
		}
		if page.More {
			rest = f.restAfter(ctx, time.Since(began), 0)
		}
		return err
	})
	sleep(ctx, rest) // or the client would be back at once
	return page, err
}

// serve answers one request. The caller has the turn.
func (f *feed) serve(ctx context.Context, since *cursor, limit int, dated bool) (api.Changes, error) {
	f.reviewBypass()
	switch {
	case since != nil && !f.honours(*since):
		return api.Changes{}, errGone
	case f.retired:
		return api.Changes{}, api.Errorf(api.CodeUnavailable, "this feed is being dropped; ask again")
	}
	if err := f.follow(); err != nil {
		return api.Changes{}, err
	}
	if err := f.beginBypass(); err != nil {
		return api.Changes{}, err
	}
	// A client that has plenty left to read need not wait for more to be listed.
	plentyListed := f.bypass == nil && since != nil && f.state.Serial-since.after > uint64(2*limit)
	if !plentyListed {
		f.prepare()
	}
	v, err := f.openView()
	if err != nil {
		return api.Changes{}, err
	}
	defer v.Close()
	if err := v.Withheld.CheckPrefix(f.prefix); err != nil {
		return api.Changes{}, err
	}
	f.justListed, f.justListedBytes = map[string][]byte{}, 0
	if f.state.Dated = f.state.Dated || dated; f.state.Dated {
		f.dating = v.Reader(crdt.PickFields(nil))
	}
	defer func() { f.justListed, f.dating = nil, nil }()
	level, after := false, f.state.Serial
	if since != nil {
		after = since.after
	}
	auditing := f.isAuditing()
	if !plentyListed {
		level, err = f.catchUp(ctx, v, after, uint64(limit))
	}
	if auditing || f.isAuditing() {
		f.auditedTo = f.state.Serial
	}
	if err != nil {
		return api.Changes{}, err
	}
	at := cursor{feed: f.id, began: f.state.Serial}
	if since != nil {
		at = *since
	}
	if f.bypass != nil && !level {
		limit = 0 // or nothing would say what the client has
	}
	page, err := f.page(ctx, v, at, limit)
	page.More = page.More || !level
	page.View = f.cfg.Front.Describe(v.Epoch())
	if dated && err == nil {
		err = f.date(v, &page)
	}
	return page, err
}

func (f *feed) isAuditing() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.audit.state != auditNone
}

// date adds the times by which a client tells a document that has come back from a new one.
func (f *feed) date(v *view.View, page *api.Changes) (err error) {
	page.Time = time.UnixMilli(v.Now).UTC()
	for i := 0; i < len(page.Changes) && err == nil; i++ {
		if change := &page.Changes[i]; !change.Deleted {
			change.Created, err = f.dating.Created(change.Key)
		}
	}
	return err
}

// catchUp does a step, and reports whether every row is now as v shows it, or will be passed on by a bypass.
// An audit stops once the page is full, since documents that are listed for a later one must be read again.
func (f *feed) catchUp(ctx context.Context, v *view.View, after, limit uint64) (level bool, err error) {
	expired := f.cfg.Front.Watch().Expire(v.Now) // the loop would, but only at its next tick
	if f.bypass != nil && !f.db.SpareIsSpent() {
		f.justListed = nil // the base's documents may be out of date
		return false, f.recordBase(ctx)
	}
	err = f.withNamedKeys(func() error { return f.stepPending(v, f.commit) })
	if err == nil && f.bypass == nil {
		pageEnd := max(after+limit, f.state.Serial+(limit+1)/2) // however many keys were pending, it must move on
		err = f.stepAudit(ctx, v, func() bool { return f.state.Serial >= pageEnd }, f.commit)
	}
	if err != nil {
		return false, err
	}
	published := f.awaitPublished(v)
	f.mu.Lock()
	f.collect()
	nearly := published && expired && f.audit.state == auditNone && len(f.queue) == 0 && len(f.named) <= api.MaxPageLimit
	var late []string
	if nearly {
		late = f.pending()
	}
	f.state.Built = f.state.Built || f.audit.state == auditNone && f.bypass == nil
	f.mu.Unlock()

	// These were named after the step's keys were taken, so v may or may not show
	// their changes. They stay pending, for a later view.
	var b leveldb.Batch
	docs := v.Reader(nil)
	err = f.withNamedKeys(func() (err error) {
		for i := 0; i < len(late) && err == nil; i++ {
			_, err = f.refresh(&b, docs, late[i])
		}
		return err
	})
	return nearly, errors.Join(err, f.commit(&b))
}

// withNamedKeys refreshes keys that the hub has named.
func (f *feed) withNamedKeys(refresh func() error) error {
	f.relisting = f.bypass != nil
	defer func() { f.relisting = false }()
	return refresh()
}

// pageOfChanges is one that is being filled.
type pageOfChanges struct {
	api.Changes
	limit, bytes int
}

func (p *pageOfChanges) isFull() bool {
	return len(p.Changes.Changes) == p.limit || p.bytes >= maxPageBytes
}

// add is told whether an audit found the change. A partial leaf may then have dropped the document, and hold only the delete of an earlier one.
func (p *pageOfChanges) add(v *view.View, key string, doc []byte, audited bool) {
	forGood := doc == nil && (v.Told == nil || !audited) && !v.MayReturn(key)
	p.Changes.Changes = append(p.Changes.Changes, api.Change{Key: key, Doc: doc, Deleted: doc == nil, ForGood: forGood})
	p.bytes += len(doc)
}

// page reads the documents that are listed after a cursor.
func (f *feed) page(ctx context.Context, v *view.View, at cursor, limit int) (api.Changes, error) {
	page := pageOfChanges{Changes: api.Changes{Changes: []api.Change{}}, limit: limit}
	end := f.state.Serial
	var b leveldb.Batch
	var failure error
	examined := 0
	docs := v.Reader(nil)
	err := f.listAfter(at.after, func(serial uint64, key string, tombstone bool) bool {
		if page.isFull() || examined == maxExamined {
			page.More = true
			return false
		}
		examined++
		at.after = serial
		if tombstone && serial <= at.began {
			return true // it had gone before this client began
		}
		doc, known := f.justListed[key]
		if !known && f.bypass != nil {
			doc, failure = docs.JSON(key)
		} else if !known {
			// The document may have changed since it was listed. The row must then say what
			// the client is given, or a change back would go unnoticed.
			doc, failure = f.refresh(&b, docs, key)
		}
		page.add(v, key, doc, serial <= f.auditedTo)
		return failure == nil
	})
	if err := errors.Join(err, failure); err != nil {
		return api.Changes{}, err
	}
	if at.session != f.state.Bypass {
		at.walked = "" // that was in an earlier bypass
	}
	if !page.More {
		at.after = end
		if f.bypass != nil && at.walked != endOfWalk {
			if at.walked, err = f.walk(ctx, v, at.walked, &page); err != nil {
				return api.Changes{}, err
			}
		}
	}
	page.Next = f.issue(&b, at)
	return page.Changes, f.commit(&b)
}

// lapse forgets old cursors and the tombstones that only they needed. With the last cursor the feed goes.
func (f *feed) lapse(ctx context.Context) error {
	release, err := f.takeTurn(ctx)
	if err != nil {
		return err
	}
	defer release()
	if f.retired {
		return nil
	}
	f.state.Leases = slices.DeleteFunc(f.state.Leases, func(l lease) bool { return l.Day+cursorDays < f.today() })
	if len(f.state.Leases) == 0 {
		return f.retire()
	}
	oldest := f.state.Serial
	for _, l := range f.state.Leases {
		oldest = min(oldest, l.Oldest)
	}
	var b leveldb.Batch
	examined := 0
	err = f.listAfter(f.state.Purged, func(serial uint64, key string, tombstone bool) bool {
		if serial > oldest || examined == maxIndexEntries {
			return false
		}
		if tombstone {
			b.Delete([]byte(f.listKey(serial)))
			b.Delete([]byte(f.rowKey(key)))
		}
		examined++
		f.state.Purged = serial
		return true
	})
	if err != nil {
		return err
	}
	putAbout(&b, f.id, about{Feed: &f.state})
	return f.commit(&b)
}
