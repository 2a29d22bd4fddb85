package check

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/tidewater-freight/tideline/lab/check/history"
)

const (
	// slotLength is how long clients contend for a key before they move to the
	// next. Keys that are soon left alone keep the evidence of what went wrong.
	slotLength = 400 * time.Millisecond
	// slotsPerSharedKey keeps a Shared key busy through several compactions.
	slotsPerSharedKey = 12
	ownKeys           = 5
	// replayWithin is safely inside the ten minutes promised for an Idempotency-Key.
	replayWithin = 8 * time.Minute
)

type object = history.Object

// A writer is one client of one node. It uses keys as each history.Family prescribes.
type writer struct {
	*round
	name  string
	node  int
	rand  *rand.Rand
	sent  int
	acked []history.Call
	raced map[string]bool
}

// work takes steps at random until stop ends. It sees the last write through until giveUp ends.
func (w *writer) work(stop, giveUp context.Context, steps ...func(context.Context)) {
	for sleep(stop, w.pace(w.rand)) && giveUp.Err() == nil {
		w.quiet.RLock()
		steps[w.rand.IntN(len(steps))](giveUp)
		w.quiet.RUnlock()
	}
}

func (w *writer) write(ctx context.Context, method, path string, body any, header map[string]string) reply {
	w.sent++
	c := history.Call{Node: w.node, Client: w.name, Method: method, Path: path, Header: map[string]string{
		"Idempotency-Key": fmt.Sprintf("%s%s/%d", w.run.Prefix, w.name, w.sent),
	}}
	for name, value := range header {
		c.Header[name] = value
	}
	if body != nil {
		c.Body = []byte(history.Canonical(body))
	}
	c.Start = w.now()
	r := w.insist(ctx, c)
	if r.ok() {
		w.acked = append(w.acked, c)
	}
	return r
}

func (w *writer) read(ctx context.Context, key string) reply {
	c := get(w.node, "/v1/docs/"+key)
	c.Client = w.name
	return w.do(context.WithoutCancel(ctx), c)
}

// replay sends an acknowledged write again, which must change nothing.
func (w *writer) replay(ctx context.Context) {
	if len(w.acked) == 0 {
		return
	}
	if c := w.acked[w.rand.IntN(len(w.acked))]; w.now()-c.Start < replayWithin {
		w.do(context.WithoutCancel(ctx), c)
	}
}

func (w *writer) ownKey(i int) string {
	return w.key(history.Own, fmt.Sprintf("%s/%d", w.name, i))
}

// ownEdit draws an operation and its document.
func (w *writer) ownEdit() (op string, doc any) {
	field := fmt.Sprint("f", w.rand.IntN(3))
	switch w.rand.IntN(10) {
	case 0:
		return "delete", nil
	case 1, 2:
		return "put", object{"n": w.sent, "list": []int{w.sent, 0}, "in": object{field: w.name}}
	case 3:
		return "patch", object{"n": w.sent, "count": nil, "in": object{field: nil}}
	case 4, 5, 6:
		return "patch", object{"n": w.sent, "in": object{field: w.sent}}
	}
	return "increment", object{"count": 1 + w.rand.IntN(1000)}
}

func (w *writer) editOwn(ctx context.Context) {
	key := w.ownKey(w.rand.IntN(ownKeys))
	var condition map[string]string
	if w.rand.IntN(4) == 0 {
		if r := w.read(ctx, key); r.ok() {
			condition = map[string]string{"If-Match": r.Version}
		} else if r.Status == http.StatusNotFound {
			condition = map[string]string{"If-None-Match": "*"}
		}
	}
	op, doc := w.ownEdit()
	method, path := route(op, key)
	w.write(ctx, method, path, doc, condition)
	w.read(ctx, key)
}

func route(op, key string) (method, path string) {
	if op == "increment" {
		return http.MethodPost, "/v1/increment/" + key
	}
	return map[string]string{"put": http.MethodPut, "patch": http.MethodPatch, "delete": http.MethodDelete}[op], "/v1/docs/" + key
}

func (w *writer) batch(ctx context.Context) {
	var edits []object
	for _, i := range w.rand.Perm(ownKeys)[:3] {
		op, doc := w.ownEdit()
		edit := object{"op": op, "key": w.ownKey(i)}
		if doc != nil {
			edit["doc"] = doc
		}
		edits = append(edits, edit)
	}
	w.write(ctx, http.MethodPost, "/v1/batch", object{"edits": edits}, nil)
}

func (w *writer) share(ctx context.Context) {
	key := w.slotKey(history.Shared, w.slot()/slotsPerSharedKey)
	if n := 1 + w.rand.IntN(1000); w.rand.IntN(3) > 0 {
		w.write(ctx, http.MethodPost, "/v1/increment/"+key, object{"total": n, w.name: object{"sum": n}}, nil)
	} else {
		w.write(ctx, http.MethodPatch, "/v1/docs/"+key, object{w.name: object{"n": w.sent}}, nil)
	}
	w.read(ctx, key)
}

// enter picks a contested key of the moment, and reports whether this client
// has yet to try it. The few keys before the newest are fair game too, so that
// some writes meet others that have had time to travel.
func (w *writer) enter(family history.Family) (key string, slot int, first bool) {
	slot = max(0, w.slot()-w.rand.IntN(3))
	key = w.slotKey(family, slot)
	first = !w.raced[key]
	w.raced[key] = true
	return key, slot, first
}

func (w *writer) sameField(ctx context.Context) {
	if key, _, first := w.enter(history.Same); first {
		w.write(ctx, http.MethodPatch, "/v1/docs/"+key, object{"v": w.name, "by": object{w.name: true}}, nil)
		w.read(ctx, key)
	}
}

func (w *writer) claim(ctx context.Context) {
	if key, _, first := w.enter(history.Claim); first {
		w.write(ctx, http.MethodPut, "/v1/docs/"+key, object{"holder": w.name}, map[string]string{"If-None-Match": "*"})
		w.read(ctx, key)
	}
}

func (w *writer) hold(ctx context.Context) {
	key, _, first := w.enter(history.Hold)
	if r := w.read(ctx, key); first && r.ok() && r.Value["holder"] == nil {
		w.write(ctx, http.MethodPatch, "/v1/docs/"+key, object{"holder": w.name}, map[string]string{"If-Match": r.Version})
		w.read(ctx, key)
	}
}

func (w *writer) doom(ctx context.Context) {
	key, slot, first := w.enter(history.Doomed)
	if !first {
		return
	}
	r := w.read(ctx, key)
	switch {
	case r.ok() && w.node == slot%len(w.run.Nodes) && w.mayDelete(key):
		w.write(ctx, http.MethodDelete, "/v1/docs/"+key, nil, map[string]string{"If-Match": r.Version})
	case w.rand.IntN(2) == 0:
		w.write(ctx, http.MethodPatch, "/v1/docs/"+key, object{w.name: 1}, nil)
	default:
		w.write(ctx, http.MethodPost, "/v1/increment/"+key, object{w.name: 1}, nil)
	}
	w.read(ctx, key)
}

// take makes one of the four kinds of claim. All of them are rivals.
func (w *writer) take(ctx context.Context) {
	key, _, first := w.enter(history.Taken)
	r := w.read(ctx, key)
	if !first || history.Canonical(r.Value) != `{"base":true,"n":0}` {
		return
	}
	op := []string{"put", "patch", "increment", "delete"}[w.rand.IntN(4)]
	var doc any = object{"n": 1, w.name: 1}
	if op == "delete" {
		// An entry names only the node of a delete, so each node makes at most one.
		if !w.mayDelete(fmt.Sprint(key, " at ", w.node)) {
			return
		}
		doc = nil
	}
	method, path := route(op, key)
	w.write(ctx, method, path, doc, map[string]string{"If-Match": r.Version})
	w.read(ctx, key)
}

// book claims a crane, and in the same batch notes a slot and counts the booking.
func (w *writer) book(ctx context.Context) {
	group, _, first := w.enter(history.Booking)
	if !first {
		return
	}
	w.write(ctx, http.MethodPost, "/v1/batch", object{"edits": []object{
		{"op": "put", "key": group + "/crane", "doc": object{"holder": w.name}, "if_absent": true},
		{"op": "put", "key": group + "/slot/" + w.name, "doc": object{"booked": true}},
		{"op": "increment", "key": group + "/count", "doc": object{w.name: 1}},
	}}, nil)
	page := get(w.node, "/v1/docs?prefix="+group+"/")
	page.Client = w.name
	w.do(context.WithoutCancel(ctx), page)
}

// meter sets or increments a counter, between two reads that bound what the write had seen.
func (w *writer) meter(ctx context.Context) {
	key, _, first := w.enter(history.Meter)
	if !first {
		return
	}
	made, _ := w.meterings.LoadOrStore(key, new(atomic.Int64))
	turn := made.(*atomic.Int64).Add(1)
	op, n := "patch", turn*history.MeterUnit
	if turn < 40 && w.rand.IntN(3) > 0 {
		op, n = "increment", 1<<turn
	}
	w.read(ctx, key)
	method, path := route(op, key)
	w.write(ctx, method, path, object{"n": n, "by": object{w.name: 1}}, nil)
	w.read(ctx, key)
}
