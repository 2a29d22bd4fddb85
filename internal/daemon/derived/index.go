package derived

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"maps"
	"regexp"
	"slices"
	"time"
	"unicode/utf8"

	"github.com/syndtr/goleveldb/leveldb"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/selector"
	"github.com/tidewater-freight/tideline/internal/daemon/loop"
	"github.com/tidewater-freight/tideline/internal/replica/watch"
)

// index is a table whose row is the sort keys of a document's fields. Beside each
// row it keeps an entry, those sort keys followed by the document's key, which is what queries search.
type index struct {
	table
	fields []selector.Path
}

func startIndex(ts *tables, id string, spec api.IndexSpec) *index {
	x := new(index)
	x.init(ts, id, spec.Prefix)
	x.fields, _ = selector.ParsePaths(spec.Fields) // checkSpec has passed them
	x.reads, x.pick = 0, pickOf(x.fields)
	for _, field := range x.fields {
		x.reads |= watch.Field(field[0])
	}
	x.derive = x.deriveRow
	x.running.Go(x.keepUp)
	return x
}

func (x *index) entryKey(text string) string { return x.section("e") + text }

func (x *index) deriveRow(b *leveldb.Batch, key string, old, doc []byte) (sortKeys []byte) {
	var ends []byte
	for i := 0; i < len(x.fields) && doc != nil; i++ {
		sortKeys = selector.AppendSortKey(sortKeys, doc, x.fields[i])
		ends = binary.BigEndian.AppendUint16(ends, uint16(len(sortKeys)))
	}
	if bytes.Equal(sortKeys, old) {
		return sortKeys
	}
	if old != nil {
		b.Delete([]byte(x.entryKey(string(old) + key)))
	}
	if sortKeys != nil {
		b.Put([]byte(x.entryKey(string(sortKeys)+key)), ends)
	}
	return sortKeys
}

// entry is sort keys and then a key, with where each of the sort keys ends, in two bytes.
type entry struct{ text, ends []byte }

// entryOf takes a key and a value of the database.
func (x *index) entryOf(stored, ends []byte) entry {
	return entry{text: stored[len(x.section("e")):], ends: ends}
}

func (e entry) start(field int) int {
	if field == 0 {
		return 0
	}
	return int(binary.BigEndian.Uint16(e.ends[2*field-2:]))
}

func (e entry) key() string { return string(e.text[e.start(len(e.ends)/2):]) }

// sortKeys are those of so many fields, from one on.
func (e entry) sortKeys(first, count int) []byte { return e.text[e.start(first):e.start(first+count)] }

// keepUp does the index's steps, in the background, until it is stopped.
func (x *index) keepUp() {
	for x.ctx.Err() == nil {
		if x.follow() != nil {
			sleep(x.ctx, retryAfter)
			continue
		}
		if !x.prepare() {
			select {
			case <-x.ctx.Done():
			case <-x.changed:
			}
			continue
		}
		began := time.Now()
		upkeep, err := loop.Aside(x.ctx, func(ctx context.Context) (time.Duration, error) {
			v, err := x.openView()
			if err != nil {
				return 0, err
			}
			defer v.Close()
			return x.step(ctx, v, x.db.commitIfRoom)
		})
		if err != nil {
			// The store reports damage and a full disk, and nothing pending was dropped.
			sleep(x.ctx, tendEvery)
		}
		sleep(x.ctx, x.restAfter(x.ctx, time.Since(began), upkeep))
	}
}

// indexSettings is the group of the swarm's settings that declares indexes.
const indexSettings = "indexes"

var indexName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_.-]{0,63}$`)

// notInAName finds what to replace when making a name up.
var notInAName = regexp.MustCompile(`[^A-Za-z0-9]+`)

const maxIndexName = 64

func specText(spec api.IndexSpec) string {
	text, _ := json.Marshal(spec) // strings always encode
	return string(text)
}

func checkSpec(spec api.IndexSpec) error {
	if len(spec.Fields) == 0 || len(spec.Fields) > api.MaxIndexFields {
		return api.Errorf(api.CodeBadRequest, "an index has 1 to %d fields", api.MaxIndexFields)
	}
	if len(specText(spec)) > 4*api.MaxKeyBytes {
		return api.Errorf(api.CodeTooLarge, "the index's prefix and fields are too long")
	}
	if _, err := selector.ParsePaths(spec.Fields); err != nil {
		return api.Errorf(api.CodeBadRequest, "%v", err)
	}
	return checkPrefix(spec.Prefix)
}

func checkPrefix(prefix string) error {
	if len(prefix) > api.MaxKeyBytes || !utf8.ValidString(prefix) {
		return api.Errorf(api.CodeBadRequest, "a prefix is at most %d bytes of UTF-8", api.MaxKeyBytes)
	}
	return nil
}

// declared returns the swarm's indexes by name. It passes over any that this build does not understand.
func (t *Tables) declared() (map[string]api.IndexSpec, error) {
	settings, err := t.cfg.Front.Settings(indexSettings)
	specs := map[string]api.IndexSpec{}
	for name, text := range settings {
		var spec api.IndexSpec
		if json.Unmarshal([]byte(text), &spec) == nil && checkSpec(spec) == nil {
			specs[name] = spec
		}
	}
	return specs, err
}

// PutIndex declares an index for the whole swarm, or replaces the one of that name.
func (t *Tables) PutIndex(ctx context.Context, name string, spec api.IndexSpec) error {
	if !indexName.MatchString(name) {
		return api.Errorf(api.CodeBadRequest, "an index's name is 1 to 64 letters, digits, dots, dashes and underscores")
	}
	if err := checkSpec(spec); err != nil {
		return err
	}
	return t.redeclare(ctx, func(settings map[string]string) (map[string]*string, error) {
		old, replaces := settings[name]
		switch {
		case old == specText(spec):
			return nil, nil
		case !replaces && len(settings) >= api.MaxIndexes:
			return nil, api.Errorf(api.CodeConflict, "a swarm has at most %d indexes", api.MaxIndexes)
		}
		return map[string]*string{name: new(specText(spec))}, nil
	})
}

// DeleteIndex drops an index from the whole swarm.
func (t *Tables) DeleteIndex(ctx context.Context, name string) error {
	return t.redeclare(ctx, func(settings map[string]string) (map[string]*string, error) {
		if _, ok := settings[name]; !ok {
			return nil, api.Errorf(api.CodeNotFound, "no index is named %q", name)
		}
		return map[string]*string{name: nil}, nil
	})
}

func (t *Tables) redeclare(ctx context.Context, decide func(map[string]string) (map[string]*string, error)) error {
	err := t.cfg.Front.ChangeSettings(ctx, indexSettings, decide)
	select {
	case t.wake <- struct{}{}:
	default:
	}
	return err
}

// Indexes lists the swarm's indexes by name, with how far this node has built each.
func (t *Tables) Indexes(context.Context) ([]api.Index, error) {
	specs, err := t.declared()
	if err != nil {
		return nil, err
	}
	var list []api.Index
	for _, name := range slices.Sorted(maps.Keys(specs)) {
		described := api.Index{Name: name, IndexSpec: specs[name], State: api.IndexBuilding}
		t.ifOpen(func(open *tables) {
			if x := open.index(specs[name]); x != nil {
				x.describe(&described)
			}
		})
		list = append(list, described)
	}
	return list, nil
}

// index returns nil if this node has not begun to build such an index.
func (ts *tables) index(spec api.IndexSpec) *index {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	return ts.indexes[specText(spec)]
}

func (x *index) describe(into *api.Index) {
	x.mu.Lock()
	x.collect()
	audit := x.audit
	x.mu.Unlock()
	if audit.state == auditNone {
		into.State = api.IndexReady
		into.Progress = 1
	} else if v, err := x.cfg.Front.View(); err == nil {
		into.Progress = progress(v, x.prefix, audit.from)
		v.Close()
	}
}
