package meeting

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"
)

// A Seat is one depot's place at the meeting. It must be closed. Only [Seat.IsLost] and the alert are safe for concurrent use.
type Seat struct {
	depot   int
	terms   Terms
	leave   context.CancelFunc
	answers chan answer // closed once there is no host left
	absent  []int
	alerted context.Context
	alert   context.CancelFunc

	mu      sync.Mutex
	outbox  chan message // of the present connection
	pending *message
	last    answer
	lost    []int
}

// Join takes a depot's seat at the first of some hosts, waiting for it to open if need be.
func Join(ctx context.Context, hosts []string, depot int, terms Terms) *Seat {
	s := &Seat{depot: depot, terms: terms, answers: make(chan answer, 2), outbox: make(chan message, 1)}
	s.alerted, s.alert = context.WithCancel(context.WithoutCancel(ctx))
	ctx, s.leave = context.WithCancel(ctx)
	go func() {
		defer close(s.answers)
		patience := openingPatience
		for _, addr := range hosts {
			if conn := dial(ctx, addr, terms.Silence, patience); conn != nil && !s.attend(ctx, Impatient(conn, terms.Silence)) {
				return
			}
			patience = 0 // the later hosts listen from the start
		}
	}()
	return s
}

// dial returns nil if nobody has answered when its patience runs out.
func dial(ctx context.Context, addr string, timeout, patience time.Duration) net.Conn {
	for deadline := time.Now().Add(patience); ; time.Sleep(200 * time.Millisecond) {
		conn, err := (&net.Dialer{Timeout: timeout}).DialContext(ctx, "tcp4", addr)
		if err == nil || ctx.Err() != nil || time.Now().After(deadline) {
			return conn
		}
	}
}

// attend stays with one host, and reports whether to try the next.
func (s *Seat) attend(ctx context.Context, conn net.Conn) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	outbox := make(chan message, 1)
	s.mu.Lock()
	hello := greeting{s.depot, s.terms, s.last}
	if s.outbox = outbox; s.pending != nil {
		outbox <- *s.pending
	}
	s.mu.Unlock()
	if json.NewEncoder(conn).Encode(hello) != nil {
		return true
	}
	go talk(ctx, conn, s.terms, outbox, func() message { return message{Alert: s.alerted.Err() != nil} })
	for in := json.NewDecoder(conn); ; {
		var a answer
		if in.Decode(&a) != nil {
			return true
		}
		s.receive(a)
		if a.Refusal != "" {
			return false
		}
	}
}

func (s *Seat) receive(a answer) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if a.Alert {
		s.alert()
	}
	if len(a.Lost) > len(s.lost) {
		s.lost = a.Lost
	}
	if a.Turn != 0 {
		s.last, s.pending = a, nil
		select {
		case <-s.outbox: // a new host has answered before it was asked again
		default:
		}
	}
	if a.Turn != 0 || a.Refusal != "" {
		s.answers <- a
	}
}

// Close leaves the meeting.
func (s *Seat) Close() { s.leave() }

// Alert tells every depot something that cannot wait for the step's end. It takes two heartbeats.
func (s *Seat) Alert() { s.alert() }

// Alerted is closed once this depot has heard of an alert.
func (s *Seat) Alerted() <-chan struct{} { return s.alerted.Done() }

// Absent lists the depots that had been lost when the last step ended. It is the same for all who are present.
func (s *Seat) Absent() []int { return s.absent }

// IsLost knows of a loss even in the middle of a step, so that nobody need wait for that depot.
func (s *Seat) IsLost(depot int) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Contains(s.lost, depot)
}

// Share gives a value, and returns that of every depot that is present, once all of those have given one.
func Share[T any](s *Seat, step string, value T) (map[int]T, error) {
	return exchange(s, step, value, false)
}

// Collect is Share for large values: only the first depot that is present gets them.
func Collect[T any](s *Seat, step string, value T) (map[int]T, error) {
	return exchange(s, step, value, true)
}

func exchange[T any](s *Seat, step string, value T, private bool) (map[int]T, error) {
	encoded, err := json.Marshal(value)
	if err != nil {
		return nil, err
	}
	s.mu.Lock()
	if s.pending == nil { // or else an earlier step has failed, and so will this
		s.pending = &message{Turn: s.last.Turn + 1, Step: step, Value: encoded, Private: private}
		s.outbox <- *s.pending
	}
	s.mu.Unlock()

	a, answered := <-s.answers
	switch {
	case !answered:
		return nil, fmt.Errorf("%s: %w", step, ErrEnded)
	case a.Refusal != "":
		return nil, errors.New(a.Refusal)
	}
	s.absent = a.Lost
	all := map[int]T{}
	for depot, text := range a.Values {
		var one T
		if err := json.Unmarshal(text, &one); err != nil {
			return nil, err
		}
		all[depot] = one
	}
	return all, nil
}
