package aside

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/segment"
)

// Before there were segments, a list of superseded values was a database, and the swarm's
// settings said how far it went. Such a list is short until some disk has carried that much over.

const editionsKey = crdt.SystemPrefix + "settings/keepers"

// Edition is a list of the old format under one id, up to a serial number.
type Edition struct {
	ID     string
	Serial uint64
}

func parseEdition(id, serial string) Edition {
	n, _ := strconv.ParseUint(serial, 10, 64) // zero asks for nothing
	return Edition{id, n}
}

func (e Edition) field() string { return fmt.Sprintf("%s%s %d", carriedField, e.ID, e.Serial) }

func parseEditions(doc []byte) (map[string][]Edition, error) {
	var settings map[string]string
	if err := json.Unmarshal(doc, &settings); err != nil && doc != nil {
		return nil, fmt.Errorf("read where the lists of the old format are: %w", err)
	}
	editions := map[string][]Edition{}
	for _, name := range slices.Sorted(maps.Keys(settings)) {
		if parts := strings.Split(name, " "); len(parts) == 3 { // the owner, the id and a keeper
			editions[parts[0]] = append(editions[parts[0]], parseEdition(parts[1], settings[name]))
		}
	}
	return editions, nil
}

func (c *catalog) editionsOf(l List) []Edition {
	if l.Reason != api.ReasonSuperseded {
		return nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.editions[l.Owner]
}

func (c *catalog) ownersOfEditions() []string {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Sorted(maps.Keys(c.editions))
}

// uncarried returns the editions that go further than what the list has of them.
func (c *catalog) uncarried(r *record) []Edition {
	return slices.DeleteFunc(slices.Clone(c.editionsOf(r.List)), func(e Edition) bool { return goAsFar(r.carried, []Edition{e}) })
}

func (a *Aside) lackedCarried(r *record) []entry {
	return slices.DeleteFunc(slices.Clone(r.segments), func(e entry) bool { return e.stage != carried || a.has(e.id) })
}

// Carrying moves what one disk has of a list from the old format to segments. Nothing shows until [Carrying.Finish].
// To do it twice is harmless. It is used off the loop.
type Carrying struct {
	a       *Aside
	list    List
	content segment.Content
	bytes   int
	entries []entry
}

// Carry starts on one depot's superseded values.
func (a *Aside) Carry(owner string) *Carrying {
	return &Carrying{a: a, list: List{api.ReasonSuperseded, owner}}
}

// Add takes a value.
func (c *Carrying) Add(v segment.Value) error {
	c.content.Values = append(c.content.Values, v)
	if c.bytes += v.Size(); c.bytes < segment.FullBytes {
		return nil
	}
	return c.flush()
}

// Settle notes a value that had left the list.
func (c *Carrying) Settle(serial segment.Serial) {
	c.content.Tombstones = append(c.content.Tombstones, segment.Tombstone{Serial: serial, Keep: max(DefaultKeepFor, c.a.KeepFor)})
}

func (c *Carrying) flush() error {
	if len(c.content.Values)+len(c.content.Tombstones) == 0 {
		return nil
	}
	e, err := c.a.write(c.list, c.content, owed)
	if err == nil {
		c.entries, c.content, c.bytes = append(c.entries, e), segment.Content{}, 0
	}
	return err
}

// Finish names the segments, and says which editions they stand for. Copied says that another disk had all of their values.
// With wasOwn, the folder or the backup was the owner's, which may prove to be this depot under an old name.
func (c *Carrying) Finish(editions []Edition, copied, wasOwn bool) error {
	if err := c.flush(); err != nil {
		return err
	}
	if len(c.entries)+len(editions) == 0 {
		return nil
	}
	ch := c.a.holding(c.list)
	r, err := c.a.catalog.get(c.list)
	if err != nil {
		return err
	}
	// An owner that has every edition needs nothing that other disks made of them, and those disks may have gone.
	if c.list.Owner == c.a.name && len(editions) > 0 && len(c.a.catalog.uncarried(&record{List: c.list, carried: editions})) == 0 {
		for _, e := range c.a.lackedCarried(r) {
			e.stage = waiting
			ch.name(e)
		}
	}
	for _, e := range c.entries {
		if copied {
			e.stage = carried
		}
		if ch.name(e); c.list.Owner != c.a.name {
			ch.setEditions(originField+e.id.String(), editions)
		}
	}
	ch.setEditions(carrierField+c.a.name, editions)
	for _, e := range editions {
		ch.set(e.field(), "")
	}
	if err := c.a.catalog.change(c.list, ch); err != nil || !wasOwn || c.list.Owner == c.a.name {
		return err
	}
	c.a.formerName.Store(&c.list.Owner)
	return segment.SaveOwner(c.a.fs, c.list.Owner)
}

// Abandon deletes what has been written, after a failure before Finish.
func (c *Carrying) Abandon() {
	for _, e := range c.entries {
		_ = c.a.folder.Remove(e.id) // or else it goes later, as nothing names it
	}
}

// SetIncomplete says why the disk has values that are in no list yet, or with nil that it has none.
// Until then this depot's own list is short. It may be called on any goroutine.
func (a *Aside) SetIncomplete(why error) {
	if why == nil {
		a.incomplete.Store(nil)
	} else {
		a.incomplete.Store(&why)
	}
	a.catalog.version.Add(1)
}
