// Package meeting keeps the depots of a benchmark in step.
//
// Every depot runs the same script. At each step it gives a value, waits until
// all the others have given theirs, and gets them all: the operation that MPI
// calls an all-gather. The meeting carries only these values. It is outside the
// shaped links, so it works while depots are cut off from one another.
//
// It has no authentication: use it only on a network of your own.
package meeting

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"time"
)

// message is what a depot gives at one step.
type message struct {
	Step  string
	Value json.RawMessage
	// Private sends the values to depot 0 alone.
	Private bool
}

type greeting struct {
	Depot int
	// Terms must be the same for all depots.
	Terms string
}

// A Seat is one depot's connection to the meeting. It must be closed.
type Seat struct {
	net.Conn
	in  *json.Decoder
	out *json.Encoder
}

func newSeat(ctx context.Context, conn net.Conn) *Seat {
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	return &Seat{conn, json.NewDecoder(conn), json.NewEncoder(conn)}
}

// Host runs a meeting until ctx ends or a depot leaves, which ends it for all.
// It returns an error only if the depots did not agree on what they were doing.
func Host(ctx context.Context, listener net.Listener, depots int, terms string) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = listener.Close() })

	seats := make([]*Seat, depots)
	for range depots {
		conn, err := listener.Accept()
		if err != nil {
			return nil
		}
		seat := newSeat(ctx, conn)
		var g greeting
		if err := seat.in.Decode(&g); err != nil {
			return fmt.Errorf("greet %s: %w", conn.RemoteAddr(), err)
		}
		if g.Terms != terms {
			return fmt.Errorf("depot %d was started with %s, and depot 0 with %s", g.Depot, g.Terms, terms)
		}
		if g.Depot < 0 || g.Depot >= depots || seats[g.Depot] != nil {
			return fmt.Errorf("%s calls itself depot %d, which is taken or out of range", conn.RemoteAddr(), g.Depot)
		}
		seats[g.Depot] = seat
	}
	for {
		if more, err := gather(seats); !more {
			return err
		}
	}
}

// gather runs one step.
func gather(seats []*Seat) (more bool, err error) {
	values := make([]json.RawMessage, len(seats))
	var first message
	for i, seat := range seats {
		var m message
		if seat.in.Decode(&m) != nil {
			return false, nil
		}
		if i == 0 {
			first = m
		}
		if m.Step != first.Step {
			return false, fmt.Errorf("depot %d is at %q, and depot 0 at %q", i, m.Step, first.Step)
		}
		values[i] = m.Value
	}
	for _, seat := range seats {
		if seat.out.Encode(values) != nil {
			return false, nil
		}
		if first.Private {
			values = nil
		}
	}
	return true, nil
}

// Join takes a depot's seat, waiting for the meeting to open if need be.
func Join(ctx context.Context, addr string, depot int, terms string) (*Seat, error) {
	conn, err := Dial(ctx, addr)
	if err != nil {
		return nil, err
	}
	seat := newSeat(ctx, conn)
	return seat, seat.out.Encode(greeting{depot, terms})
}

// Dial connects to an address at which another machine is about to listen.
func Dial(ctx context.Context, addr string) (net.Conn, error) {
	const patience, pause = 5 * time.Minute, 200 * time.Millisecond
	deadline := time.Now().Add(patience)
	for {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp4", addr)
		if err == nil || ctx.Err() != nil || time.Now().After(deadline) {
			return conn, err
		}
		time.Sleep(pause)
	}
}

// ErrEnded means that some depot has left the meeting.
var ErrEnded = errors.New("another depot has stopped")

// Share gives a value, and returns every depot's once all have given one.
func Share[T any](s *Seat, step string, value T) ([]T, error) { return exchange(s, step, value, false) }

// Collect is Share for large values: only depot 0 gets them.
func Collect[T any](s *Seat, step string, value T) ([]T, error) {
	return exchange(s, step, value, true)
}

func exchange[T any](s *Seat, step string, value T, private bool) ([]T, error) {
	encoded, err := json.Marshal(value)
	if err != nil {
		return nil, err
	}
	var all []T
	err = s.out.Encode(message{step, encoded, private})
	if err == nil {
		err = s.in.Decode(&all)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w: %w", step, ErrEnded, err)
	}
	return all, nil
}
