package meeting

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// A guest is the host's end of one connection.
type guest struct {
	greeting
	outbox chan answer // never has more than a step's answer and a refusal
	given  *message
}

// An event is a guest's arrival, its message, or with neither its departure.
type event struct {
	*guest
	arrives bool
	message *message
}

type host struct {
	Terms
	events  chan event
	present map[int]*guest
	long    *time.Ticker // restarts with each step
	// lost is nil until the meeting opens.
	lost    atomic.Pointer[[]int]
	alerted atomic.Bool
}

// Host holds a meeting, if depots come for one. It returns once that has ended, or if the listener is closed
// before it opens. A later host is given the depots that were beside the earlier ones, and does not wait for
// those. It returns an error only if the depots did not agree on what they were doing.
// While some depots wait long for others, it calls waiting every few seconds.
func Host(ctx context.Context, listener net.Listener, terms Terms, gone []int, waiting func(step string, done int, awaited []int)) error {
	ended := make(chan struct{})
	h := &host{Terms: terms, events: make(chan event), present: map[int]*guest{}, long: time.NewTicker(longWait)}
	defer h.long.Stop()
	var talking sync.WaitGroup
	closed := make(chan struct{})
	go func() {
		defer close(closed)
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			talking.Go(func() { h.serve(ctx, Impatient(conn, terms.Silence), ended) })
		}
	}()
	err := h.open(ctx, gone, closed)
	for err == nil && ctx.Err() == nil && h.hasMajority() {
		if err = h.answer(); err == nil {
			select {
			case e := <-h.events:
				h.handle(e)
			case <-h.long.C:
				h.tell(waiting)
			case <-ctx.Done():
			}
		}
	}
	for _, g := range h.present {
		if err != nil {
			g.outbox <- answer{Refusal: err.Error()}
		}
	}
	h.dismissAll()
	close(ended)
	_ = listener.Close() // it may be closed already
	<-closed
	talking.Wait()
	return err
}

// serve passes on what one connection brings. It returns once all that was owed to it has been written.
func (h *host) serve(ctx context.Context, conn net.Conn, ended <-chan struct{}) {
	defer conn.Close()
	g, in := &guest{outbox: make(chan answer, 3)}, json.NewDecoder(conn)
	tell := func(e event) bool {
		select {
		case h.events <- e:
			return true
		case <-ended:
			return false
		}
	}
	if in.Decode(&g.greeting) != nil || !tell(event{guest: g, arrives: true}) {
		return
	}
	go func() {
		for m := new(message); in.Decode(m) == nil; m = new(message) {
			if m.Alert {
				h.alerted.Store(true)
			}
			if m.Turn != 0 {
				tell(event{guest: g, message: m})
			}
		}
		tell(event{guest: g})
	}()
	talk(ctx, conn, h.Terms, g.outbox, func() answer { return answer{Lost: h.lostSoFar(), Alert: h.alerted.Load()} })
}

func (h *host) lostSoFar() []int {
	if lost := h.lost.Load(); lost != nil {
		return *lost
	}
	return nil
}

func (h *host) hasMajority() bool { return 2*len(h.present) > h.Depots }

// open waits for the depots. If too few come, they are the ones that were lost: it sends them away, and waits again.
func (h *host) open(ctx context.Context, gone []int, closed <-chan struct{}) error {
	var deadline <-chan time.Time
	var newest answer
	isLost := func(depot int) bool { return slices.Contains(gone, depot) || slices.Contains(newest.Lost, depot) }
	for late := false; ; {
		awaited := false
		for depot := range h.Depots {
			if g := h.present[depot]; g != nil && isLost(depot) {
				h.dismiss(g)
			}
			awaited = awaited || h.present[depot] == nil && !isLost(depot)
		}
		if (late || !awaited) && h.hasMajority() {
			break
		}
		if late {
			h.dismissAll()
			deadline, newest, late = nil, answer{}, false
		}
		select {
		case e := <-h.events:
			if !e.arrives {
				h.handle(e)
				continue
			}
			if err := h.admit(e.guest); err != nil {
				return err
			}
			if e.Last.Turn > newest.Turn {
				newest = e.Last
			}
			if deadline == nil && len(gone) == 0 {
				deadline = time.After(openingPatience)
			} else if deadline == nil {
				deadline = time.After(3 * h.Silence) // to notice, and to dial a host that is lost too
			}
		case <-deadline:
			late = true
		case <-closed:
			h.dismissAll()
			return nil
		case <-ctx.Done():
			return nil
		}
	}
	h.lost.Store(new([]int))
	h.noteLost()
	for _, g := range h.present {
		if g.Last.Turn < newest.Turn {
			g.outbox <- newest
			g.given = nil
		}
		g.Last = answer{Turn: newest.Turn}
	}
	return nil
}

func (h *host) admit(g *guest) (err error) {
	switch {
	case g.Terms != h.Terms:
		err = fmt.Errorf("depot %d was started with %+v, and the host with %+v", g.Depot, g.Terms, h.Terms)
	case g.Depot < 0 || g.Depot >= h.Depots || h.present[g.Depot] != nil:
		err = fmt.Errorf("a machine has a depot %d, which is taken or out of range", g.Depot)
	default:
		h.present[g.Depot] = g
		return nil
	}
	g.outbox <- answer{Refusal: err.Error()}
	close(g.outbox)
	return err
}

func (h *host) handle(e event) {
	switch {
	case e.arrives: // too late
		close(e.outbox)
	case h.present[e.Depot] != e.guest:
	case e.message == nil:
		h.dismiss(e.guest)
	case e.message.Turn > e.Last.Turn: // or else the last host had answered it
		e.given = e.message
	}
}

func (h *host) dismiss(g *guest) {
	delete(h.present, g.Depot)
	close(g.outbox)
	h.noteLost()
}

func (h *host) dismissAll() {
	for _, g := range h.present {
		h.dismiss(g)
	}
}

func (h *host) noteLost() {
	if h.lost.Load() == nil {
		return
	}
	var lost []int
	for depot := range h.Depots {
		if h.present[depot] == nil {
			lost = append(lost, depot)
		}
	}
	h.lost.Store(&lost)
}

func (h *host) tell(waiting func(step string, done int, awaited []int)) {
	var step string
	var awaited []int
	for _, depot := range slices.Sorted(maps.Keys(h.present)) {
		if given := h.present[depot].given; given != nil {
			step = given.Step
		} else {
			awaited = append(awaited, depot)
		}
	}
	if step != "" {
		waiting(step, len(h.present)-len(awaited), awaited)
	}
}

// answer ends the step, if all have given their values.
func (h *host) answer() error {
	for _, g := range h.present {
		if g.given == nil {
			return nil
		}
	}
	depots := slices.Sorted(maps.Keys(h.present))
	first := h.present[depots[0]].given
	h.long.Reset(longWait)
	a := answer{Turn: first.Turn, Values: map[int]json.RawMessage{}, Lost: h.lostSoFar()}
	for depot, g := range h.present {
		if g.given.Step != first.Step || g.given.Turn != first.Turn {
			return fmt.Errorf("depot %d is at %q, and depot %d at %q", depot, g.given.Step, depots[0], first.Step)
		}
		a.Values[depot] = g.given.Value
	}
	for _, depot := range depots {
		g := h.present[depot]
		g.given = nil
		g.outbox <- a
		if first.Private {
			a.Values = nil
		}
	}
	return nil
}
