package home

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"strconv"
	"strings"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/replica/front"
	"github.com/tidewater-freight/tideline/internal/storage/receipt"
	"github.com/tidewater-freight/tideline/internal/storage/store"
	"github.com/tidewater-freight/tideline/internal/storage/view"
	"github.com/tidewater-freight/tideline/internal/storage/zone"
)

// zoneOf names the zone of a write's keys, or is empty if they lie in none.
func zoneOf(keys int, key func(i int) string) (name string, err error) {
	for i := range keys {
		if other := api.ZoneOf(key(i)); i == 0 {
			name = other
		} else if other != name {
			return "", api.Errorf(api.CodeTwoHomes, "%q and %q have different homes, so one write cannot have both", key(0), key(i))
		}
	}
	return name, nil
}

// Write is [front.Front.Write] for any keys. For a zone whose home is another depot it fails with [Elsewhere].
func (h *Homes) Write(ctx context.Context, edits []api.Edit, idempotencyKey string) (api.Receipt, error) {
	name, err := zoneOf(len(edits), func(i int) string { return edits[i].Key })
	if err = cmp.Or(err, checkFloorsFit(edits)); err != nil {
		return api.Receipt{}, err
	} else if name == "" {
		return h.Front.Write(ctx, edits, idempotencyKey)
	}
	steps, script := make([]store.Step, len(edits)), store.Script{Key: receipt.ScopeOf(name).KeyOf(idempotencyKey)}
	for i, e := range edits {
		if err := h.Store.CheckWrite(e.Key); err != nil {
			return api.Receipt{}, err
		}
		steps[i] = store.Step{Key: e.Key, Op: e.Op, Doc: e.Doc, TTL: e.TTL}
		script.Request = append(script.Request, opWithFloor(e), e.Key, string(e.IfMatch), strconv.FormatBool(e.IfAbsent), string(e.Doc), string(e.TTL))
	}
	parsed, err := editsOf(steps, edits)
	if err != nil {
		return api.Receipt{}, err
	}
	if plain := receipt.KeyOf(idempotencyKey); h.Store.HasMade(plain, script.Request) { // by a release that had no zones
		script.Key, script.Acts = plain, []store.Act{{Key: zone.RecordKey(name), See: func([]byte) error { return errUntidy }}} // the act is reached only if it has just been forgotten
		return h.Front.Commit(func() (store.Receipt, error) { return h.Store.Perform(ctx, script) })
	}
	if outside := h.Store.CheckWrite(zone.RecordKey(name)); outside != nil { // a leaf with only part of a zone cannot be its home
		z, err := h.record(name)
		return api.Receipt{}, cmp.Or(front.Problem(err), h.checkNamed(&z), outside)
	}
	answer, err := h.Front.Commit(func() (store.Receipt, error) {
		return h.decide(ctx, name, parsed, script, !strings.HasPrefix(idempotencyKey, OnceOnly))
	})
	answer.Final = err == nil
	return answer, err
}

// refusals are those that depend on what the zone holds, so that a repeat of the request might be granted.
// Their client has been told no, so they are remembered. A receipt has one's place here, from 1, as its version.
var refusals = []api.Code{api.CodePreconditionFailed, api.CodeNotACounter, api.CodeOverflow, api.CodeTooLarge, api.CodeRuleBroken}

// OnceOnly starts an idempotency key that stands for every attempt at something, so that it is granted once. Its refusals are not remembered.
const OnceOnly = "\xffretry "

// decide grants or refuses a write, for good. The script has only its key and its request.
func (h *Homes) decide(ctx context.Context, name string, edits []*edit, script store.Script, remembersRefusal bool) (store.Receipt, error) {
	h.granting.RLock()
	defer h.granting.RUnlock()
	r, refusal := h.grant(ctx, name, edits, script)
	if i := slices.Index(refusals, api.CodeOf(refusal)); i >= 0 && remembersRefusal && script.Key != (receipt.Key{}) && !store.IsDryRun(ctx) {
		// If a repeat has been granted meanwhile, this finds its receipt, and that is the answer.
		script.Acts = []store.Act{store.Noting(uint64(i + 1))}
		var err error
		if r, err = h.Store.Perform(ctx, script); err != nil {
			return r, err
		} else if r.Version != uint64(i+1) {
			refusal = nil
		}
	}
	if refusal == nil && 0 < r.Version && r.Version <= uint64(len(refusals)) {
		refusal = h.refuseAgain(ctx, name, edits, refusals[r.Version-1])
	}
	h.note(edits, refusal)
	return r, refusal
}

// refuseAgain answers a repeat. Its client may never have had the first answer, so it names the rule or the field again, if that still holds.
func (h *Homes) refuseAgain(ctx context.Context, name string, edits []*edit, code api.Code) error {
	again := api.Errorf(code, "the home refused the request with this Idempotency-Key when it first came")
	_, err := h.grant(store.DryRun(ctx), name, edits, store.Script{})
	if now, ok := errors.AsType[*api.Error](err); ok && now.Code == code && now.Key != "" {
		again.Rule, again.Key, again.Field = now.Rule, now.Key, now.Field
		again.Detail += ": " + now.Detail
	}
	return again
}

// note follows every write's outcome.
func (h *Homes) note(edits []*edit, outcome error) {
	if outcome == nil {
		h.stats.granted.Add(1)
		for _, e := range edits {
			h.deadlines.note(e.Key, e.left.Until)
		}
	} else if slices.Contains(refusals, api.CodeOf(outcome)) {
		h.stats.refused.Add(1)
	} else if errors.Is(outcome, store.ErrDisk) { // it may yet take effect, with its deadline
		h.touch()
	}
}

func (h *Homes) scriptOf(z *zone.Record, edits []*edit) store.Script {
	acts := make([]store.Act, 0, 2*len(edits))
	for _, e := range edits {
		if acts = append(acts, e.acts(z)...); e.mayRemove {
			acts = append(acts, h.marking(z, e))
		}
	}
	return h.script(z, acts...)
}

// maxAttempts allows for a new record, an expiry and a foreign write, each more than once.
const maxAttempts = 8

func (h *Homes) grant(ctx context.Context, name string, edits []*edit, script store.Script) (r store.Receipt, err error) {
	for range maxAttempts {
		z := h.lastRecord(name)
		made := h.scriptOf(z, edits)
		script.Acts, script.Order = made.Acts, made.Order
		switch r, err = h.Store.Perform(ctx, script); {
		case errors.Is(err, errOtherTerm):
		case errors.Is(err, errUntidy):
			keys := make([]string, len(edits))
			for i, e := range edits {
				keys[i] = e.Key
			}
			if err := h.tidy(context.Background(), z, keys); err != nil && !errors.Is(err, errOtherTerm) { // even in a dry run
				return r, err
			}
		default:
			return r, err
		}
	}
	return r, errUntidy
}

// parsed is a record, and the document that it was read from.
type parsed struct {
	zone.Record
	doc []byte
}

// lastRecord is a guess, which [Homes.holding] checks and corrects.
func (h *Homes) lastRecord(name string) *zone.Record {
	if last, known := h.records.Load(name); known {
		return &last.(*parsed).Record
	}
	return &zone.Record{Name: name}
}

func (h *Homes) parse(name string, doc []byte) (*zone.Record, error) {
	if last, known := h.records.Load(name); known && bytes.Equal(last.(*parsed).doc, doc) {
		return &last.(*parsed).Record, nil
	}
	z, err := zone.ReadRecord(name, doc)
	if z.Opened() {
		h.records.Store(strings.Clone(name), &parsed{z, doc})
	}
	return &z, err
}

var errOtherTerm = api.Errorf(api.CodeConflict, "the zone has been moved or opened afresh meanwhile")

// holding is the first act of every write to a zone. It refuses the write unless this disk is the home, by that record.
func (h *Homes) holding(expected *zone.Record) store.Act {
	return store.Act{Key: zone.RecordKey(expected.Name), See: func(doc []byte) error {
		z, err := h.parse(expected.Name, doc)
		if err == nil {
			err = h.checkHeld(z)
		}
		if err == nil && !z.Is(expected) {
			err = errOtherTerm
		}
		return err
	}}
}

func (h *Homes) readInTurn(ctx context.Context, query func(*view.View) error) error {
	leave, err := h.Front.AwaitDocumentTurn(ctx)
	if err != nil {
		return err
	}
	defer leave()
	return h.read(query)
}

// Read is [front.Front.Get] as only a key's home can answer it: with every grant so far, and none that has expired.
// At any other depot it fails with [Elsewhere].
func (h *Homes) Read(ctx context.Context, key string) (doc api.Doc, about api.View, err error) {
	name := api.ZoneOf(key)
	if name == "" {
		return doc, about, api.Errorf(api.CodeBadRequest, "%q has no home: only keys under %sNAME/ do", key, api.HomePrefix)
	}
	if err := h.Front.CheckKey(key); err != nil {
		return doc, about, err
	}
	for range maxAttempts {
		var z zone.Record
		due := false
		err = h.readInTurn(ctx, func(v *view.View) (err error) {
			about = h.Front.Describe(v.Epoch())
			if z, err = v.Zone(name); err != nil {
				return err
			}
			if err = h.checkHeld(&z); err != nil {
				return err
			}
			if err = v.Inspect(z.GrantKey(key), func(s *crdt.State) error { return checkWhole(key, s) }); err == nil {
				doc, err = v.Get(key)
			}
			due = doc.Expires != nil && doc.Expires.UnixMilli() <= v.Now
			return err
		})
		if err == nil && due { // it is absent only once that is durable, since the clock may go back
			if err = h.tidy(ctx, &z, []string{key}); err == nil || errors.Is(err, errOtherTerm) {
				continue
			}
		}
		if err == nil && doc.Doc == nil {
			err = api.Errorf(api.CodeNotFound, "no document has the key %q", key)
		}
		return doc, about, front.Problem(err)
	}
	return api.Doc{}, about, errUntidy
}
