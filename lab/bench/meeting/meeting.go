// Package meeting keeps the depots of a benchmark in step.
//
// Every depot runs the same script. At each step it gives a value, waits until
// all the others have given theirs, and gets them all: the operation that MPI
// calls an all-gather. The meeting carries only these values. It is outside the
// shaped links, so it works while depots are cut off from one another.
//
// A depot that hangs up or falls silent is lost for good, and the others go on
// for as long as they are a majority. If the host is lost, all go to the next.
// The old host may have answered only some of them, so each brings the last
// answer that it had, and the new host gives that to those who lack it.
//
// It has no authentication: use it only on a network of your own.
package meeting

import (
	"context"
	"encoding/json"
	"errors"
	"net"
	"time"
)

// Terms must be the same for all who take part.
type Terms struct {
	Depots int
	// Subject says what they are doing.
	Subject string
	// Silence is how long a depot or a host may go unheard before it is taken for lost.
	Silence time.Duration
}

const (
	// openingPatience is how far apart the machines may be started.
	openingPatience = 5 * time.Minute
	// longWait is how often the host tells of a step that has not ended.
	longWait = 5 * time.Second
	// beatsPerSilence is how many heartbeats must be missed.
	beatsPerSilence = 10
)

// ErrEnded means that the meeting has lost its majority, or goes on without this depot.
var ErrEnded = errors.New("this depot is no longer in touch with most of the others")

type greeting struct {
	Depot int
	Terms Terms
	Last  answer
}

// A message is what a depot gives at one step. Steps are numbered from 1, and a heartbeat has turn 0.
type message struct {
	Turn  int
	Step  string
	Value json.RawMessage
	// Private sends the values only to the first depot that is present.
	Private bool
	// Alert rides on a heartbeat. See [Seat.Alert].
	Alert bool `json:",omitempty"`
}

// An answer ends a step, or is a heartbeat.
type answer struct {
	Turn   int
	Values map[int]json.RawMessage
	Lost   []int
	// Refusal says why the meeting cannot go on.
	Refusal string
	Alert   bool `json:",omitempty"`
}

// Impatient returns a connection whose reads and writes fail once they have got nowhere for some time.
func Impatient(conn net.Conn, silence time.Duration) net.Conn { return impatient{conn, silence} }

type impatient struct {
	net.Conn
	silence time.Duration
}

func (c impatient) Read(b []byte) (int, error) {
	_ = c.SetReadDeadline(time.Now().Add(c.silence)) // if this fails, so does the read
	return c.Conn.Read(b)
}

func (c impatient) Write(b []byte) (written int, err error) {
	const piece = 256 << 10
	for n := 0; err == nil && written < len(b); written += n {
		_ = c.SetWriteDeadline(time.Now().Add(c.silence)) // likewise
		n, err = c.Conn.Write(b[written:min(len(b), written+piece)])
	}
	return written, err
}

// talk writes what it is given, and heartbeats in between. It hangs up once it has written all, or cannot.
func talk[T any](ctx context.Context, conn net.Conn, terms Terms, outbox <-chan T, heartbeat func() T) {
	defer conn.Close()
	ticker := time.NewTicker(terms.Silence / beatsPerSilence)
	defer ticker.Stop()
	for out := json.NewEncoder(conn); ; {
		var next T
		more := true
		select {
		case next, more = <-outbox:
		case <-ticker.C:
			next = heartbeat()
		case <-ctx.Done():
			return
		}
		if !more || out.Encode(next) != nil {
			return
		}
	}
}
