package home

import (
	"bytes"
	"errors"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/store"
	"github.com/tidewater-freight/tideline/internal/storage/view"
	"github.com/tidewater-freight/tideline/internal/storage/zone"
)

// edit is one that a client asks of a zone, by HTTP or by Redis.
type edit struct {
	*store.Step
	condition  api.Edit // has only IfMatch, IfAbsent and Min
	parsed     crdt.Edit
	ttl        int64 // as [api.TTL.Millis]
	mayRemove  bool
	recordedAs api.Op // empty if it is only a part of the edit before it
	halts      *bool  // if not nil, is set with [errUntidy]
	beat       int64  // a deadline for which an earlier attempt was in time. A slow write is drafted again, and is no later for that

	// The rest are about the last attempt. The documents are let go of as soon as the copy is made, since a batch may edit a large one a thousand times.
	grantKey          string
	skipped, wasEmpty bool
	deletes           bool
	marks             []byte // see [removedBy]
	found             zone.Grant
	left              zone.Grant
}

var deletion, _ = crdt.ParseEdit(crdt.Delete, nil) // it has nothing to parse

var ops = map[api.Op]crdt.Op{api.Put: crdt.Put, api.Patch: crdt.Patch, api.Increment: crdt.Increment, api.Delete: crdt.Delete}

// parse refuses what no state of the zone could allow.
func (e *edit) parse() (err error) {
	if err := store.CheckKey(e.Key); err != nil || e.Op == "" && e.See != nil {
		return err
	}
	op, known := ops[e.Op]
	if !known {
		return api.Errorf(api.CodeBadRequest, "unknown op %q: use put, patch, increment or delete", e.Op)
	}
	if e.parsed, err = crdt.ParseEdit(op, e.Doc); err != nil {
		return store.Refusal(e.Key, err)
	}
	if zone.NamesDeadline(e.Doc) {
		return api.Errorf(api.CodeBadDocument, "%q: in a zone, the member %q is reserved", e.Key, zone.DeadlineMember)
	}
	e.mayRemove = op == crdt.Delete || op == crdt.Put && !e.condition.IfAbsent || op == crdt.Patch && bytes.Contains(e.Doc, []byte("null"))
	e.ttl, err = e.TTL.Millis(e.Op)
	return err
}

// acts edits the grant, and then makes its copy the same.
func (e *edit) acts(z *zone.Record) []store.Act {
	e.grantKey = z.GrantKey(e.Key)
	return []store.Act{
		{Key: e.grantKey, Make: e.grant, Consults: true, Unlimited: e.Op == api.Delete, Then: func(after *crdt.State) uint64 {
			e.left = grantIn(after)
			return after.Version()
		}},
		{Key: e.Key, Make: e.copy, Consults: true, Unlimited: true, IsRuled: func() bool { return !e.skipped }, Op: e.recordedAs},
	}
}

func docIn(s *crdt.State) []byte {
	if !s.Exists() {
		return nil
	}
	return s.JSON()
}

func grantIn(s *crdt.State) zone.Grant { return zone.ReadGrant(docIn(s)) }

// errUntidy ends a write that has met a document which is due to expire, or a write that did not come from the home.
// A client sees it only if those keep coming faster than they are cleared away.
var errUntidy = api.Errorf(api.CodeUnavailable, "the home is busy tidying this document, and has not made the write")

func (e *edit) untidy() error {
	if e.halts != nil {
		*e.halts = true
	}
	return errUntidy
}

type everyChange struct{}

func (everyChange) Covers(clock.Dot) bool { return true }

// checkWhole refuses a grant of which an earlier home's edit is hidden, since a change that it builds on is still on its way.
func checkWhole(key string, s *crdt.State) error {
	waits := s.Waiting(everyChange{})
	for held := range s.Quarantined() {
		waits = waits || held.Reason == crdt.Orphaned
	}
	if waits {
		return api.Errorf(api.CodeHomeClosed, "the home has yet to get all that the last grant of %q builds on", key)
	}
	return nil
}

func (e *edit) grant(c *crdt.Change, s *crdt.State, by crdt.Author) ([]crdt.Entry, error) {
	if err := checkWhole(e.Key, s); err != nil {
		return nil, err
	}
	if e.found = grantIn(s); e.found.Due(by.Time) && e.found.Until != e.beat {
		return nil, e.untidy()
	}
	e.beat = e.found.Until
	if c := &e.condition; (c.IfAbsent || c.IfMatch != "") && !c.Allows(s.Exists(), view.FormatVersion(s.Version())) {
		return nil, api.Errorf(api.CodePreconditionFailed, "the condition on %q does not hold at its home", e.Key)
	}
	proceed, err := e.look(by.Time)
	if e.skipped = !proceed; e.skipped || err != nil {
		return nil, err
	}
	entries, err := e.entries(c, s, by)
	if e.deletes = e.Op == api.Delete || e.Until != 0 && e.Until <= by.Time; err == nil && !e.deletes {
		e.marks = removedBy(entries, by.Seq)
		entries = c.WithEdition(e.grantKey, s, entries, by)
	}
	return entries, store.Refusal(e.Key, err)
}

// look does for a Redis command what [store.Step] says.
func (e *edit) look(now int64) (proceed bool, err error) {
	if e.Now != nil {
		*e.Now = now
	}
	if e.See == nil {
		return true, nil
	}
	if e.Expires != nil {
		*e.Expires = e.found.Until
	}
	proceed, err = e.See(e.found.Doc)
	return proceed && e.Op != "", err
}

// entries makes the edit, with its time to live as a member.
func (e *edit) entries(c *crdt.Change, s *crdt.State, by crdt.Author) ([]crdt.Entry, error) {
	ttl := e.ttl
	switch {
	case e.Until > by.Passed && e.Until <= by.Time:
		return nil, errors.New("that time has passed only by its home's clock, which nobody has checked. Delete the key, or give it a time to live")
	case e.Until != 0 && e.Until <= by.Time:
		return apply(c, e.grantKey, s, deletion, by)
	case e.Until != 0:
		ttl = e.Until - by.Time
	case e.Refills && string(e.found.Doc) == "{}", e.Op == api.Put && ttl == 0:
		ttl = -1
	}
	if ttl == 0 || e.Op == api.Increment || e.Op == api.Delete || ttl < 0 && e.found.TTL == 0 {
		return apply(c, e.grantKey, s, e.parsed, by)
	}
	body := zone.WithoutDeadline(e.Doc)
	if ttl > 0 {
		body = zone.WithDeadline(e.Doc, by.Time+ttl, ttl)
	}
	timed, err := crdt.ParseEdit(ops[e.Op], body)
	if err != nil && ttl < 0 && e.Op == api.Put { // it fills the limit on size by itself
		timed = e.parsed
	} else if err != nil {
		return nil, err
	}
	return apply(c, e.grantKey, s, timed, by)
}

func (e *edit) copy(c *crdt.Change, s *crdt.State, by crdt.Author) ([]crdt.Entry, error) {
	found, left := e.found, e.left
	e.wasEmpty, e.found.Doc, e.left.Doc = string(found.Doc) == "{}", nil, nil
	switch {
	case e.skipped:
		return nil, nil
	case !isCopy(docIn(s), s.Expires() != 0 || s.HasConflicts(), found):
		return nil, e.untidy()
	}
	if err := e.checkFloor(left.Doc); err != nil {
		return nil, err
	}
	return setTo(e.Key, left.Doc)(c, s, by)
}

// apply is [crdt.Change.Edit], for an act that may have [store.Act.Consults].
func apply(c *crdt.Change, key string, s *crdt.State, e crdt.Edit, by crdt.Author) ([]crdt.Entry, error) {
	c.Consult(key, s, e, by)
	return c.Edit(key, s, e, by)
}

// maker is a [store.Act.Make].
type maker = func(*crdt.Change, *crdt.State, crdt.Author) ([]crdt.Entry, error)

// setTo puts a document, or with nil deletes it.
func setTo(key string, doc []byte) maker {
	if doc == nil {
		return editing(key, crdt.Delete, nil)
	}
	return editing(key, crdt.Put, doc)
}

func editing(key string, op crdt.Op, body []byte) maker {
	return func(c *crdt.Change, s *crdt.State, by crdt.Author) (entries []crdt.Entry, err error) {
		parsed, err := crdt.ParseEdit(op, body)
		if err == nil {
			entries, err = apply(c, key, s, parsed, by)
		}
		shown, _ := zone.ClientKey(key)
		return entries, store.Refusal(shown, err)
	}
}

// editsOf checks steps, whose conditions may be given beside them. An increment can hold no deadline, so a patch follows it with that.
func editsOf(steps []store.Step, conditions []api.Edit) (edits []*edit, err error) {
	if len(steps) > api.MaxBatchEdits {
		return nil, api.Errorf(api.CodeTooLarge, "a batch has at most %d edits", api.MaxBatchEdits)
	}
	for i := range steps {
		e := &edit{Step: &steps[i], recordedAs: steps[i].Op}
		if conditions != nil {
			e.condition = conditions[i]
		}
		if err := e.parse(); err != nil {
			return nil, err
		}
		if edits = append(edits, e); e.Op != api.Increment || e.ttl == 0 && !e.Refills {
			continue
		}
		timing := &edit{Step: &store.Step{Key: e.Key, Op: api.Patch, Doc: []byte("{}"), TTL: e.TTL}}
		if timing.See = func([]byte) (bool, error) { return !e.skipped && (!e.Refills || e.wasEmpty), nil }; e.Refills {
			timing.TTL = api.Persist
		}
		edits, err = append(edits, timing), timing.parse()
	}
	return combined(edits), err
}

// combined makes one edit of each run of plain patches of a key. Every edit reads the whole document, and puts it again as its copy.
func combined(edits []*edit) (fewer []*edit) {
	for len(edits) > 0 {
		var run crdt.Combination
		first, n := edits[0], 0
		for len(edits) > 1 && edits[1].Key == first.Key && n < len(edits) && edits[n].Key == first.Key && edits[n].isPlain() && run.Add(edits[n].parsed) {
			first.mayRemove = first.mayRemove || edits[n].mayRemove
			n++
		}
		if n > 1 {
			first.parsed = run.Edit()
		}
		fewer, edits = append(fewer, first), edits[max(n, 1):]
	}
	return fewer
}

// isPlain reports whether an edit is a patch that neither looks at its document nor changes the deadline. Each increment must be checked by itself.
func (e *edit) isPlain() bool {
	return e.Op == api.Patch && e.ttl == 0 && e.Until == 0 && !e.Refills && e.See == nil && e.Now == nil && !e.condition.IfAbsent && e.condition.IfMatch == ""
}
