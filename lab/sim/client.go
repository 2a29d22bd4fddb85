package sim

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tidewater-freight/tideline/api"
)

// The two writes that are not edits.
const (
	opRetry   api.Op = "retry"
	opDiscard api.Op = "discard"
)

// clients is the workload's state.
type clients struct {
	requests    []*request
	untraceable map[string]bool // see [depot.noteUntraceableCounts]
	// restatedTotals has the keys whose quarantine may have a set of a counter's total: see restated.go.
	restatedTotals []string
	postponed      map[string]bool // see [depot.notePostponement]
	deadlines      []setDeadline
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
	draw := d.s.anyEdits
	if d.s.books && !d.s.oneIn(4) {
		draw = d.s.anyBooking
	}
	d.submit(&request{edits: draw(d.outlook())})
}

func (d *depot) settleEntry() {
	if d.disk.epoch == 0 {
		return
	}
	key := d.s.anyKey()
	if entries := d.outlook().quarantine(key); len(entries) > 0 {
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
