package aside

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/segment"
	"github.com/tidewater-freight/tideline/internal/storage/store"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

// A list's document has only texts, so that two depots that set one field at once leave one whole value.
const (
	listPrefix = crdt.SystemPrefix + "aside/"

	segmentField = "s " // then its id
	keeperField  = "k " // then a depot
	heirField    = "h " // then a depot that was the owner under a new name
	carriedField = "c " // then an [Edition]
	ageField     = "age"
)

func (l List) key() string { return listPrefix + l.Reason + "/" + l.Owner }

func listAt(key string) (l List) {
	l.Reason, l.Owner, _ = strings.Cut(strings.Clone(key[len(listPrefix):]), "/")
	return l
}

// stage says what a list's wholeness has to do with a segment.
type stage byte

const (
	// These are drafts. A list is whole without them.
	waiting  stage = 'w' // its values are elsewhere too, until it is on all the disks
	unshared stage = 'u' // its values are nowhere else, so it is owed from its first copy on
	merged   stage = 'm' // it only repeats other segments, and marks

	owed stage = 'o'
	// carried is owed, and comes from a list of the old format that had been copied in that format.
	carried stage = 'c'
)

// entry is what the catalog says of a segment.
type entry struct {
	id     segment.ID
	stage  stage
	values int
	// hours is how long the last of its contents stays, from when the list's age was born.
	hours, born int64
	// everywhere has every depot keep a spare copy.
	everywhere bool
}

const everywhereSuffix = " e"

// unborn is for a segment whose time has yet to start. A node that adds one may not know the list's true age.
const unborn = -1

func (e entry) isOwed() bool { return e.stage == owed || e.stage == carried }

// record is a list's document. It is shared, and must not be changed.
type record struct {
	List
	segments       []entry // by id
	keepers, heirs []string
	carried        []Edition
	// standby has the segments that are named, and that do not count: see standby.go.
	standby []segment.ID
	origins origins
	// age counts the hours for which the owner has run, or a keeper since the owner was removed.
	age    int64
	readAt uint64 // see [catalog.turn]
}

func parseRecord(l List, doc []byte, readAt uint64) (*record, error) {
	r := &record{List: l, readAt: readAt, origins: origins{}}
	var fields map[string]string
	if err := json.Unmarshal(doc, &fields); err != nil && doc != nil {
		return nil, fmt.Errorf("read the catalog of %s's %s values: %w", l.Owner, l.Reason, err)
	}
	for _, name := range slices.Sorted(maps.Keys(fields)) {
		kind, rest := name[:min(2, len(name))], name[min(2, len(name)):]
		switch id, isID := segment.ParseID(rest); {
		case kind == segmentField && isID:
			e := entry{id: id, stage: owed, born: unborn, everywhere: strings.HasSuffix(fields[name], everywhereSuffix)} // whatever else it says, the list needs it
			_, _ = fmt.Sscanf(fields[name], "%c %d %d %d", &e.stage, &e.values, &e.hours, &e.born)
			r.segments = append(r.segments, e)
		case kind == keeperField:
			r.keepers = append(r.keepers, rest)
		case kind == heirField:
			r.heirs = append(r.heirs, rest)
		case kind == carriedField:
			id, serial, _ := strings.Cut(rest, " ")
			r.carried = append(r.carried, parseEdition(id, serial))
		case kind == carrierField || kind == originField:
			r.origins.note(name, fields[name])
		case name == ageField:
			r.age, _ = strconv.ParseInt(fields[name], 10, 64) // or else nothing expires
		}
	}
	if len(r.origins) > 0 {
		r.setAsideStandbys()
	}
	return r, nil
}

func (r *record) find(id segment.ID) (entry, bool) {
	i, found := slices.BinarySearchFunc(r.segments, id, func(e entry, id segment.ID) int { return e.id.Compare(id) })
	if !found {
		return entry{id: id, born: unborn}, false
	}
	return r.segments[i], true
}

// elapsed is how long a segment's contents have been kept.
func (r *record) elapsed(e entry) time.Duration {
	if e.born == unborn {
		return 0
	}
	return time.Duration(max(0, r.age-e.born)) * time.Hour
}

// change is a patch of a list's document.
type change map[string]*string

func (c change) set(field, text string) change {
	c[field] = &text
	return c
}

func (c change) name(e entry) change {
	text := fmt.Sprintf("%c %d %d %d", e.stage, e.values, e.hours, e.born)
	if e.everywhere {
		text += everywhereSuffix
	}
	return c.set(segmentField+e.id.String(), text)
}

func (c change) drop(id segment.ID) { c[segmentField+id.String()] = nil }

// catalog keeps the lists' documents parsed. It is safe for concurrent use.
type catalog struct {
	store *store.Store
	// version grows whenever what it says may have changed.
	version atomic.Uint64

	mu      sync.Mutex
	records map[List]*record
	sorted  []*record // the same, in order. It is replaced, and never changed
	// editions has the old format's word on each owner's list.
	editions   map[string][]Edition
	editionsAt uint64
	// turn orders readings and changes. A reading counts if its turn is later than that of the last change to its key, and than allStaleAt.
	turn                  uint64
	staleAt               map[string]uint64
	allStaleAt, allReadAt uint64
	// marks counts, by [List.Tag], those that have been seen since the list's were last folded.
	marks map[string]int
}

func (c *catalog) init() {
	c.records, c.staleAt, c.marks = map[List]*record{}, map[string]uint64{}, map[string]int{}
	c.invalidate("")
}

// invalidate notes that a document has changed, or with no key that any may have.
func (c *catalog) invalidate(key string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.turn++; key == "" {
		c.allStaleAt = c.turn
	} else {
		c.staleAt[strings.Clone(key)] = c.turn
	}
	c.version.Add(1)
}

func (c *catalog) isStale() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.staleAt) > 0 || c.allReadAt < c.allStaleAt
}

func (c *catalog) isUnread() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.allReadAt == 0
}

// cached returns the last reading of a list, which is empty if there has been none.
func (c *catalog) cached(l List) *record {
	c.mu.Lock()
	defer c.mu.Unlock()
	if r := c.records[l]; r != nil {
		return r
	}
	return &record{List: l}
}

func (c *catalog) all() []*record {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clip(c.sorted)
}

// put is called with c.mu held.
func (c *catalog) put(r *record) {
	c.records[r.List], c.sorted = r, slices.Clone(c.sorted)
	if i, found := slices.BinarySearchFunc(c.sorted, r.List, (*record).compare); found {
		c.sorted[i] = r
	} else {
		c.sorted = slices.Insert(c.sorted, i, r)
	}
}

// get returns a list's document as the store has it now.
func (c *catalog) get(l List) (*record, error) {
	var stale []string
	c.mu.Lock()
	if r := c.records[l]; c.staleAt[l.key()] > 0 || c.allReadAt < c.allStaleAt && (r == nil || r.readAt < c.allStaleAt) {
		stale = append(stale, l.key())
	}
	if c.staleAt[editionsKey] > 0 || c.editionsAt < c.allStaleAt {
		stale = append(stale, editionsKey)
	}
	c.mu.Unlock()
	err := c.refresh(context.Background(), stale, false)
	return c.cached(l), err
}

func (c *catalog) refreshAll(ctx context.Context) error {
	c.mu.Lock()
	stale, all := slices.Sorted(maps.Keys(c.staleAt)), c.allReadAt < c.allStaleAt
	c.mu.Unlock()
	return c.refresh(ctx, stale, all)
}

// refresh reads some documents, and with all every list's too.
func (c *catalog) refresh(ctx context.Context, keys []string, all bool) error {
	if len(keys) == 0 && !all {
		return nil
	}
	c.mu.Lock()
	c.turn++
	turn := c.turn
	if all {
		for l := range c.records { // a repair may have taken its document away
			keys = append(keys, l.key())
		}
	}
	c.mu.Unlock()
	v, err := c.store.RawView()
	if err != nil {
		return err
	}
	defer v.Close()
	if all {
		named, err := scanKeys(ctx, v, listPrefix)
		if err != nil {
			return err
		}
		keys = slices.Compact(slices.Sorted(slices.Values(slices.Concat(keys, named, []string{editionsKey}))))
	}
	if err := c.read(v, keys, turn); err != nil || !all {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.allReadAt = max(c.allReadAt, turn)
	return nil
}

func (c *catalog) read(v *view.View, keys []string, turn uint64) error {
	for _, key := range keys {
		doc, err := v.Get(key)
		if err == nil {
			err = c.note(key, doc.Doc, turn)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *catalog) note(key string, doc []byte, turn uint64) (err error) {
	var r *record
	var editions map[string][]Edition
	if key == editionsKey {
		editions, err = parseEditions(doc)
	} else {
		r, err = parseRecord(listAt(key), doc, turn)
	}
	if err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if r == nil && c.editionsAt < turn {
		c.editions, c.editionsAt = editions, turn
	} else if r != nil && (c.records[r.List] == nil || c.records[r.List].readAt < turn) {
		c.put(r)
	}
	if c.staleAt[key] < turn {
		delete(c.staleAt, key)
	}
	c.version.Add(1)
	return nil
}

// scanKeys lists the swarm's own documents under a prefix.
func scanKeys(ctx context.Context, v *view.View, prefix string) (keys []string, err error) {
	for q := (api.Query{Prefix: prefix, Limit: api.MaxPageLimit}); ; {
		page, err := v.ScanSystem(ctx, q)
		for _, doc := range page.Docs {
			keys = append(keys, doc.Key)
		}
		if err != nil || page.Next == nil {
			return keys, err
		}
		q.After = *page.Next
	}
}

// change durably writes to a list's document, and reads it again.
func (c *catalog) change(l List, ch change) error {
	patch, _ := json.Marshal(ch) // strings always encode
	if _, err := c.store.WriteSystem(l.key(), patch); err != nil {
		return err
	}
	_, err := c.get(l)
	return err
}
