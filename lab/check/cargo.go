package check

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/tidewater-freight/tideline/lab/check/history"
)

const (
	// Cargo is Own and Shared keys in their thousands, written in batches. The keys in use slide
	// along, so that a backlog has creations, and edits by other writers that build on them.
	cargoWindow  = 1000
	cargoPerSlot = 12
	cargoBatch   = 400
	// haulEvery gives a writer over 4,096 changes, which travel as a run, in three seconds.
	haulEvery    = 200 * time.Millisecond
	inspectEvery = 200 * time.Millisecond
)

// cargoKey returns the key at place i of the window. Shared cargo has no owner.
func (r *round) cargoKey(owner string, slot, i int) string {
	if owner == "" {
		return r.key(history.Shared, fmt.Sprintf("cargo/%06d", slot*cargoPerSlot+i))
	}
	return r.key(history.Own, fmt.Sprintf("cargo/%s/%06d", owner, slot*cargoPerSlot+i))
}

// haul writes a batch of cargo: each time if its node is building up a backlog, and otherwise seldom.
func (w *writer) haul(ctx context.Context) {
	if !sleep(w.load, haulEvery) || !w.hauling[w.node].Load() && w.rand.IntN(20) > 0 {
		return
	}
	owner, slot := []string{"", w.name}[w.rand.IntN(2)], w.slot()
	var edits []object
	for _, i := range w.rand.Perm(cargoWindow)[:cargoBatch] {
		op, doc := w.cargoEdit(owner)
		edit := object{"op": op, "key": w.cargoKey(owner, slot, i)}
		if doc != nil {
			edit["doc"] = doc
		}
		edits = append(edits, edit)
	}
	w.write(ctx, http.MethodPost, "/v1/batch", object{"edits": edits}, nil)
	w.do(context.WithoutCancel(ctx), w.cargoPage(w.node, owner, w.rand))
}

// cargoEdit draws an operation and its document. Seals keep a backlog from compressing to nothing.
func (w *writer) cargoEdit(owner string) (op string, doc any) {
	var digits []byte
	for range 3 * w.weight {
		digits = strconv.AppendUint(digits, w.rand.Uint64(), 16)
	}
	seal := string(digits)
	switch n := w.rand.IntN(3); {
	case owner != "" && n == 0:
		return "patch", object{"seal": seal}
	case owner != "":
		return w.ownEdit()
	case n == 0:
		n = 1 + w.rand.IntN(1000)
		return "increment", object{"total": n, w.name: object{"sum": n}}
	}
	return "patch", object{w.name: object{"seal": seal}}
}

func (r *round) cargoPage(node int, owner string, rnd *rand.Rand) history.Call {
	after := r.cargoKey(owner, max(0, r.slot()-rnd.IntN(40)), rnd.IntN(cargoWindow))
	return get(node, "/v1/docs?limit=12&prefix="+after[:strings.LastIndex(after, "/")+1]+"&after="+after)
}

// inspect reads, at one node, the cargo, whatever is held back of keys that race nothing, the clock and the metrics.
func (r *round) inspect(node int, rnd *rand.Rand) {
	ctx := context.WithoutCancel(r.load)
	for sleep(r.load, inspectEvery) {
		r.do(ctx, r.cargoPage(node, "", rnd))
		r.do(ctx, r.cargoPage(node, writerName(rnd.IntN(len(r.run.Nodes)), 0, hauler), rnd))
		r.do(ctx, get(node, "/v1/quarantine?limit=3&prefix="+r.key([]history.Family{history.Own, history.Shared}[rnd.IntN(2)], "")))
		r.do(ctx, get(node, "/v1/status?clock=full"))
		r.scrape(ctx, node)
	}
}

// scrape records two of a node's metrics. One that is missing counts as 0.
func (r *round) scrape(ctx context.Context, node int) {
	answer := r.send(ctx, get(node, "/metrics"))
	var text string
	if !answer.ok() || history.Decode(answer.Call.Answer, &text) != nil {
		return
	}
	metric := func(name string) int64 {
		_, rest, _ := strings.Cut(text, "\n"+name+" ")
		number, _, _ := strings.Cut(rest, "\n")
		value, _ := strconv.ParseFloat(number, 64)
		return int64(value)
	}
	r.record(history.Line{Scrape: &history.Scrape{
		Span: answer.Span, Node: node, Unshared: min(metric("tideline_changes_unshared"), metric("tideline_changes_unsent")), Withheld: metric("tideline_writers_withheld"),
	}})
}
