package sim

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/storage/importer"
	"github.com/tidewater-freight/tideline/lab/model"
)

// The kinds of key. Each allows only some edits, so that more is known of how it must end.
const (
	// Anything may happen to a contested key. Only these are ever deleted or claimed.
	contested = "contested/"
	// Plain keys are put, patched and incremented.
	plain = "plain/"
	// Meters have one number, which is mostly incremented, and now and then set or removed.
	meter = "meter/"
	// Leases are claimed, renewed and released, always with a time to live.
	lease = "lease/"
	// Counters are only incremented, by any amounts and never in a conditional batch.
	// Package model cannot trace those, so [swarm.account] adds them up.
	counter = "counter/"
)

// incrementsPerField is how many powers of two there are below [model.SetUnit].
const incrementsPerField = 40

// workload is the shape of one history's traffic.
type workload struct {
	contestedKeys, plainKeys int
	// Of every ten edits, so many go to a contested key, and of every ten of those, so many have a condition.
	contestedInTen, claimsInTen int

	leases bool
	// Of every ten edits to a contested key or a meter, so many set a deadline or take it away.
	deadlinesInTen int

	serial     int            // makes values unique
	increments map[string]int // made so far, by key
}

// token is a value that no other write has. Some are long enough for a snapshot to keep apart.
func (s *swarm) token() string {
	s.workload.serial++
	return fmt.Sprintf(`"v%d%s"`, s.workload.serial, strings.Repeat("~", pick(s, 0, 0, 0, 40, 150)))
}

// number is a value that no other write sets.
func (s *swarm) number() string {
	s.workload.serial++
	return fmt.Sprint(int64(s.workload.serial) * model.SetUnit)
}

// numberField is the field that a key's increments now go to. A key moves on to
// a new one when it has used up the amounts that can be told apart.
func (s *swarm) numberField(key string) string {
	return fmt.Sprint("n", s.workload.increments[key]/incrementsPerField)
}

func (s *swarm) firstDocuments() (docs []importer.Document) {
	s.workload = workload{
		contestedKeys: pick(s, 2, 3, 5, 12), plainKeys: pick(s, 6, 24),
		contestedInTen: pick(s, 3, 4, 8), claimsInTen: pick(s, 1, 3, 5, 9),
		leases: s.oneIn(3), increments: map[string]int{},
	}
	if s.deadlines {
		s.workload.deadlinesInTen = pick(s, 1, 3, 7)
	}
	for i := range s.workload.plainKeys - 2 {
		key := fmt.Sprintf("%s%02d", plain, i)
		docs = append(docs, importer.Document{Key: key, Doc: s.body(key, false).json()})
	}
	return docs
}

func (s *swarm) anyKey() string {
	kind, count := plain, s.workload.plainKeys
	switch {
	case s.rng.IntN(10) < s.workload.contestedInTen:
		kind, count = contested, s.workload.contestedKeys
	case s.workload.leases && s.oneIn(3):
		kind, count = lease, 2
	case s.oneIn(4):
		kind, count = counter, 3
	case s.oneIn(3):
		kind, count = meter, 2
	}
	return fmt.Sprintf("%s%02d", kind, s.rng.IntN(count))
}

// body is the members of a JSON object.
type body map[string]json.RawMessage

func parseBody(doc string) body {
	b := body{}
	_ = json.Unmarshal([]byte(doc), &b) // with no document it stays empty
	return b
}

func (b body) json() []byte {
	text, _ := json.Marshal(b) // its members are valid
	return text
}

// body draws an object. Fields a and b are unique strings, e is often the same as
// in another write, and o is mostly an object.
func (s *swarm) body(key string, removes bool) body {
	b := body{}
	for _, name := range []string{"a", "b", "e", s.numberField(key), "o"} {
		var value string
		switch {
		case !s.oneIn(3):
			continue
		case removes && s.oneIn(5):
			value = "null"
		case name == "e":
			value = pick(s, "true", "false")
		case name[0] == 'n':
			value = s.number()
		case name == "o" && !s.oneIn(5):
			value = fmt.Sprintf(`{%q:%s}`, pick(s, "x", "y"), s.token())
		default:
			value = s.token()
		}
		b[name] = []byte(value)
	}
	return b
}

func (s *swarm) traceableIncrement(key string) api.Edit {
	field, amount := s.numberField(key), int64(1)<<(s.workload.increments[key]%incrementsPerField)
	s.workload.increments[key]++
	return api.Edit{Op: api.Increment, Key: key, Doc: fmt.Appendf(nil, `{%q:%d}`, field, amount)}
}

// anyEdits draws one edit, or a batch.
func (s *swarm) anyEdits(o outlook) (edits []api.Edit) {
	for range pick(s, 1, 1, 1, 2, 2, 4) {
		e := s.withAnyDeadline(s.anyEdit(o))
		editedAlready := slices.ContainsFunc(edits, func(earlier api.Edit) bool { return earlier.Key == e.Key })
		e = o.withoutUntraceableCounts(e, editedAlready)
		if editedAlready && isConditional(e) {
			e = withConditionAfter(edits, e)
		}
		edits = append(edits, e)
	}
	if slices.ContainsFunc(edits, isConditional) {
		edits = slices.DeleteFunc(edits, func(e api.Edit) bool { return strings.HasPrefix(e.Key, counter) })
	}
	return edits
}

// withConditionAfter gives an edit a condition that holds, once its batch has edited its key already.
func withConditionAfter(earlier []api.Edit, e api.Edit) api.Edit {
	exists := existsAfter(earlier, e.Key, false)
	e.IfMatch, e.IfAbsent = "", !exists && e.Op != api.Delete
	if exists {
		e.IfMatch = "*"
	}
	return e
}

// existsAfter reports whether a key has a document after some edits, given whether it had one before.
func existsAfter(edits []api.Edit, key string, exists bool) bool {
	for _, e := range edits {
		if e.Key == key {
			exists = e.Op != api.Delete
		}
	}
	return exists
}

// withAnyDeadline gives some edits a time to live, so that deadlines race edits that have none.
func (s *swarm) withAnyDeadline(e api.Edit) api.Edit {
	mayExpire := e.Op != api.Delete && (strings.HasPrefix(e.Key, contested) || strings.HasPrefix(e.Key, meter))
	if s.workload.deadlinesInTen > 0 && mayExpire && s.rng.IntN(10) < s.workload.deadlinesInTen {
		e.TTL = pick(s, "1s", "4s", "4s", "15s", api.Persist)
	}
	return e
}

// withoutUntraceableCounts keeps a put from setting a counter to a total that has increments in it,
// since that set could not be told from them. It may name the total only where that writes nothing.
func (o outlook) withoutUntraceableCounts(e api.Edit, editedAlready bool) api.Edit {
	if e.Op != api.Put {
		return e
	}
	b, current := parseBody(string(e.Doc)), parseBody(string(o.doc(e.Key).Doc))
	writesAll := editedAlready || isConditional(e)
	maps.DeleteFunc(b, func(name string, value json.RawMessage) bool {
		n, _ := strconv.ParseInt(string(value), 10, 64) // anything else counts as zero
		return n%model.SetUnit != 0 && (writesAll || string(current[name]) != string(value))
	})
	e.Doc = b.json()
	return e
}

func isConditional(e api.Edit) bool { return e.IfAbsent || e.IfMatch != "" }

func (s *swarm) anyEdit(o outlook) api.Edit {
	key := s.anyKey()
	current := o.answer(key)
	isContested := strings.HasPrefix(key, contested)
	if isContested && s.rng.IntN(10) < s.workload.claimsInTen {
		return s.anyClaim(key, current)
	}
	switch roll := s.rng.IntN(10); {
	case strings.HasPrefix(key, lease):
		return s.anyLease(key, current)
	case strings.HasPrefix(key, counter):
		return api.Edit{Op: api.Increment, Key: key, Doc: fmt.Appendf(nil, `{"n":%d}`, 1+s.rng.IntN(1000))}
	case strings.HasPrefix(key, meter) && roll >= 7:
		value := pick(s, s.number(), s.number(), "null")
		return api.Edit{Op: api.Patch, Key: key, Doc: body{s.numberField(key): []byte(value)}.json()}
	case strings.HasPrefix(key, meter) || roll < 2:
		return s.traceableIncrement(key)
	case roll < 4 && isContested:
		return api.Edit{Op: api.Delete, Key: key}
	case roll < 5:
		return api.Edit{Op: api.Put, Key: key, Doc: s.body(key, false).json()}
	case roll < 6:
		return api.Edit{Op: api.Put, Key: key, Doc: s.savedAgain(current, pick(s, "a", "b", "")).json()}
	}
	return api.Edit{Op: api.Patch, Key: key, Doc: s.body(key, true).json()}
}

// savedAgain is the document as a client has read it, with a new value in one field, or in none.
func (s *swarm) savedAgain(current model.Answer, field string) body {
	b := parseBody(current.Doc)
	if field != "" {
		b[field] = []byte(s.token())
	}
	return b
}

// anyClaim draws a conditional edit. Its condition nearly always holds at its own depot.
func (s *swarm) anyClaim(key string, current model.Answer) api.Edit {
	field := pick(s, "a", "a", "b")
	e := api.Edit{Op: api.Patch, Key: key}
	b := s.body(key, true)
	switch roll := s.rng.IntN(10); {
	case roll < 1:
		e = s.traceableIncrement(key)
	case roll < 3 && current.Doc != "":
		e.Op = api.Delete
	case roll < 4 && current.Doc != "":
		e.Doc = body{field: []byte("null")}.json() // lets go of the field
	case roll < 5:
		e.Op, b = api.Put, s.savedAgain(current, field)
	case roll < 6:
		e.Op, b = api.Put, s.body(key, false)
	case roll < 9:
		b = body{}
	}
	if e.Doc == nil && e.Op != api.Delete {
		b[field] = []byte(s.token()) // by which the model tells what became of it
		e.Doc = b.json()
	}
	if current.Doc != "" && !s.oneIn(20) {
		e.IfMatch = api.Condition(current.Version)
	} else {
		e.IfAbsent = true
	}
	return e
}

// anyLease takes, renews or releases a lease, mostly with a condition.
func (s *swarm) anyLease(key string, current model.Answer) api.Edit {
	e := api.Edit{Op: pick(s, api.Put, api.Put, api.Patch), Key: key, Doc: body{"a": []byte(s.token())}.json(), TTL: pick[api.TTL](s, "1s", "4s", "15s")}
	if current.Doc != "" && s.oneIn(8) {
		e = api.Edit{Op: api.Delete, Key: key}
	}
	if !s.oneIn(4) {
		e.IfMatch, e.IfAbsent = api.Condition(current.Version), current.Doc == ""
	}
	return e
}
