package sim

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/storage/importer"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

// The kinds of key. Only contested ones are ever deleted or claimed, and
// counters are only ever incremented, so more is known about the other two.
const (
	contested = "contested/"
	counter   = "counter/"
	plain     = "plain/"
)

// The two writes that are not edits.
const (
	opRetry   api.Op = "retry"
	opDiscard api.Op = "discard"
)

// clients is the workload's state.
type clients struct {
	contestedKeys, plainKeys int
	serial                   int
	requests                 []*request
}

// request is what a client asks, perhaps more than once.
type request struct {
	edits []api.Edit
	entry string // in quarantine, for a retry or discard
	key   string // for idempotency, or empty
	// attempts have taken effect, or may have.
	attempts []*write
	disk     *disk
}

// token is a value that no other write has. Some are long enough for a snapshot to keep apart.
func (s *swarm) token() string {
	s.clients.serial++
	return fmt.Sprintf(`"v%d%s"`, s.clients.serial, strings.Repeat("~", pick(s, 0, 0, 0, 40, 150)))
}

func (s *swarm) firstDocuments() (docs []importer.Document) {
	s.clients.contestedKeys, s.clients.plainKeys = pick(s, 2, 5, 12), pick(s, 6, 24)
	for i := range s.clients.plainKeys - 2 {
		docs = append(docs, importer.Document{Key: fmt.Sprintf("%s%02d", plain, i), Doc: s.body(false)})
	}
	return docs
}

func (s *swarm) anyKey() string {
	switch s.rng.IntN(5) {
	case 0:
		return fmt.Sprintf("%s%02d", counter, s.rng.IntN(3))
	case 1, 2:
		return fmt.Sprintf("%s%02d", plain, s.rng.IntN(s.clients.plainKeys))
	}
	return fmt.Sprintf("%s%02d", contested, s.rng.IntN(s.clients.contestedKeys))
}

// body draws an object. Field n is a number, and o is mostly an object.
func (s *swarm) body(removes bool) []byte {
	var fields []string
	for _, name := range []string{"a", "b", "n", "o"} {
		var value string
		switch {
		case !s.oneIn(3):
			continue
		case removes && s.oneIn(5):
			value = "null"
		case name == "n":
			value = fmt.Sprint(s.rng.IntN(100))
		case name == "o" && !s.oneIn(5):
			value = fmt.Sprintf(`{%q:%s}`, pick(s, "x", "y"), s.token())
		default:
			value = s.token()
		}
		fields = append(fields, fmt.Sprintf("%q:%s", name, value))
	}
	return []byte("{" + strings.Join(fields, ",") + "}")
}

func (s *swarm) anyEdit(o outlook) api.Edit {
	key := s.anyKey()
	isContested := strings.HasPrefix(key, contested)
	var e api.Edit
	switch roll := s.rng.IntN(10); {
	case roll < 2 || strings.HasPrefix(key, counter):
		return api.Edit{Op: api.Increment, Key: key, Doc: fmt.Appendf(nil, `{"n":%d}`, 1+s.rng.IntN(1000))}
	case roll < 4 && isContested:
		return api.Edit{Op: api.Delete, Key: key}
	case roll < 6:
		e = api.Edit{Op: api.Put, Key: key, Doc: s.body(false)}
	default:
		e = api.Edit{Op: api.Patch, Key: key, Doc: s.body(true)}
	}
	if isContested && s.oneIn(3) {
		if state := o.state(key); state.Exists() && !s.oneIn(8) {
			e.IfMatch = view.FormatVersion(state.Version())
		} else {
			e.IfAbsent = true
		}
	}
	return e
}

func (s *swarm) startClients() {
	s.repeat(pick(s, 60*time.Millisecond, 200*time.Millisecond, 400*time.Millisecond), func() {
		d := pick(s, s.depots...)
		d.serve(pick(s, d.edit, d.edit, d.edit, d.edit, d.edit, d.edit, d.resend, d.settleEntry, d.get, d.get, d.look))
	})
}

// serve lets a client at the depot, if it is there to answer.
func (d *depot) serve(client func()) {
	if d.awake() {
		d.observe()
		client()
		d.stepped()
	}
}

// look makes one of the reads that cover every key.
func (d *depot) look() {
	pick(d.s, func() { d.scan() }, func() { d.quarantine() }, d.conflicts, d.digest, d.watch, d.watch)()
}

func (d *depot) get() { d.read(d.s.anyKey()) }

func (d *depot) edit() {
	if d.disk.epoch == 0 {
		d.get() // which must say that it is joining
		return
	}
	r := &request{}
	for range pick(d.s, 1, 1, 1, 2, 4) {
		r.edits = append(r.edits, d.s.anyEdit(d.outlook()))
	}
	d.submit(r)
}

func (d *depot) settleEntry() {
	if d.disk.epoch == 0 {
		return
	}
	key := d.s.anyKey()
	if entries := expectedEntries(key, d.outlook().state(key)); len(entries) > 0 {
		op := pick(d.s, opRetry, opDiscard)
		if strings.HasPrefix(key, counter) {
			op = opRetry // so that every increment is owed
		}
		d.submit(&request{edits: []api.Edit{{Op: op, Key: key}}, entry: pick(d.s, entries...).ID})
	}
}

// resend repeats a request, most often the last: that is the one a crash cut short.
func (d *depot) resend() {
	if sent := d.disk.requests; len(sent) > 0 {
		d.send(pick(d.s, sent[len(sent)-1], pick(d.s, sent...)))
	}
}

func (d *depot) submit(r *request) {
	s := d.s
	if r.disk = d.disk; s.oneIn(2) {
		r.key = fmt.Sprint("request ", len(s.clients.requests))
		d.disk.requests = append(d.disk.requests, r)
	}
	s.clients.requests = append(s.clients.requests, r)
	if !d.send(r) && r.key != "" {
		d.persist(r, 8)
	}
}

// persist sends a request again until it is answered, as a good client would.
func (d *depot) persist(r *request, tries int) {
	d.s.after(d.s.between(0, time.Second), func() {
		if d.disk != r.disk || tries == 0 {
			return
		}
		answered := d.awake() && d.send(r)
		if d.stepped(); !answered {
			d.persist(r, tries-1)
		}
	})
}

func (d *depot) call(r *request) (api.Receipt, error) {
	front, ctx := d.replica.Front(), context.Background()
	switch r.edits[0].Op {
	case opRetry:
		return front.Retry(ctx, r.entry, r.key)
	case opDiscard:
		return front.Discard(ctx, r.entry, r.key)
	}
	return front.Write(ctx, slices.Clone(r.edits), r.key)
}

func (r *request) String() string {
	var b strings.Builder
	for _, e := range r.edits {
		fmt.Fprintf(&b, "%s %s %s%s", e.Op, e.Key, strings.ReplaceAll(string(e.Doc), "~", ""), r.entry)
		if e.IfAbsent || e.IfMatch != "" {
			b.WriteString(" as a claim")
		}
		b.WriteString("; ")
	}
	return b.String() + r.key
}
