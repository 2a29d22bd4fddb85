// Package history holds the record of what a swarm's clients sent and got, and
// checks it against the promises listed in docs/promises.md.
//
// It was written from the documents alone and imports nothing from the store,
// so that the two cannot share a mistake. A record is raw HTTP: what a request
// means is worked out here, from its method, its body and its key's [Family].
//
// Whoever makes a record must keep three rules:
//   - All times come from one clock.
//   - A client talks to one node, one request at a time, and stops for good
//     before that node's disk is tampered with.
//   - Every write has an Idempotency-Key of its own, and is sent again until it
//     gets an answer below 500. So only a client's last write can be in doubt.
package history

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"
)

// Version is the version of the record's format.
const Version = 1

// A Record is everything that was observed in one run.
type Record struct {
	Run     Run
	Calls   []*Call
	Faults  []*Fault
	Notices []*Notice
	Mirrors []*Mirror
	Settles []*Settle
	Scrapes []*Scrape
}

// A Line is one line of a record's file. Exactly one field is set.
type Line struct {
	Run    *Run    `json:"run,omitempty"`
	Call   *Call   `json:"call,omitempty"`
	Fault  *Fault  `json:"fault,omitempty"`
	Notice *Notice `json:"notice,omitempty"`
	Settle *Settle `json:"settle,omitempty"`
	Scrape *Scrape `json:"scrape,omitempty"`
	Mirror *Mirror `json:"mirror,omitempty"`
}

// Run opens a record.
type Run struct {
	Version int       `json:"version"`
	Seed    uint64    `json:"seed"`
	Began   time.Time `json:"began"`  // other times count from here
	Prefix  string    `json:"prefix"` // of every key that the run wrote
	Nodes   []string  `json:"nodes"`  // elsewhere, a node is an index into this
	// OutsideFaults says that the record does not list the faults, so any node
	// may have been down or cut off at any time. None may have lost its disk.
	OutsideFaults bool `json:"outside_faults"`
}

// A Span is a stretch of the run.
type Span struct {
	Start time.Duration `json:"start"`
	End   time.Duration `json:"end"`
}

func (s Span) overlaps(o Span) bool { return s.Start <= o.End && o.Start <= s.End }
func (s Span) contains(o Span) bool { return s.Start <= o.Start && o.End <= s.End }

// A Phase is a part of the run. They come in this order.
type Phase string

const (
	Load    Phase = "load"    // clients write while faults strike
	Settled Phase = "settled" // every node is read in full, once all is quiet
	Operate Phase = "operate" // quarantine entries are retried and discarded; a compaction
	Closing Phase = "closing" // every node is read in full again
)

// A Call is one HTTP request and its answer.
type Call struct {
	Span
	Phase  Phase             `json:"phase"`
	Node   int               `json:"node"`
	Client string            `json:"client,omitempty"`
	Method string            `json:"method"`
	Path   string            `json:"path"`
	Header map[string]string `json:"header,omitempty"`
	Body   json.RawMessage   `json:"body,omitempty"`
	// Redis, if set, holds the commands that were really sent. The other fields then say what they and their replies mean.
	Redis [][]string `json:"redis,omitempty"`

	Status       int               `json:"status"` // 0 if no whole answer came
	AnswerHeader map[string]string `json:"answer_header,omitempty"`
	Answer       json.RawMessage   `json:"answer,omitempty"`
	Error        string            `json:"error,omitempty"`
}

// Definite reports whether the answer says if the request took effect.
func (c *Call) Definite() bool { return c.Status != 0 && c.Status < 500 }

func (c *Call) String() string {
	return fmt.Sprintf("[%.3fs-%.3fs node %d: %s %s %v %s -> %d %.600s%s]", c.Start.Seconds(), c.End.Seconds(),
		c.Node, c.Method, c.Path, c.Header, c.Body, c.Status, c.Answer, c.Error)
}

// A FaultKind is a way to mistreat nodes.
type FaultKind string

const (
	Cut     FaultKind = "cut"     // the nodes reach one another and no others
	Kill    FaultKind = "kill"    // SIGKILL, and a restart
	Pause   FaultKind = "pause"   // SIGSTOP, and SIGCONT
	Wipe    FaultKind = "wipe"    // a restart on an empty disk
	Restore FaultKind = "restore" // a restart on an old copy of the node's folder
	Clone   FaultKind = "clone"   // a restart on a copy of another node's folder
	Flip    FaultKind = "flip"    // a restart with some of the node's files flipped, zeroed in part, cut short or deleted
	Rot     FaultKind = "rot"     // a Kill with one bit flipped in the node's log, which must cost no more than the kill
)

// A Fault is one mistreatment. The span of a cut lies within the time that the
// links were down; that of any other covers all the time that the nodes were.
// A record has at most one fault that tampers with a disk.
type Fault struct {
	Span
	Kind   FaultKind `json:"kind"`
	Nodes  []int     `json:"nodes"`
	Detail string    `json:"detail,omitempty"`
	// Down is a moment between the old process's end and the new one's start.
	Down time.Duration `json:"down,omitempty"`
	// Copied is when the copy that a Restore put back was begun.
	Copied time.Duration `json:"copied,omitempty"`
	// TwoCopies says that a Flip harmed two of the files that keep the node's writes or
	// receipts. Nothing less excuses the loss of a write, whatever the node says.
	TwoCopies bool `json:"two_copies,omitempty"`
}

// A Notice is one event from a node's watch on the run's prefix.
type Notice struct {
	At   time.Duration `json:"at"`
	Node int           `json:"node"`
	Type string        `json:"type"`
	ID   string        `json:"id,omitempty"`
	Keys []string      `json:"keys,omitempty"`
}

// A Settle is the wait, with links healed and writes stopped, until all nodes
// were current with one epoch and one clock. The phase's reads follow it.
// One in the Load phase is a lull, which is asked only of the majority.
type Settle struct {
	Span
	Phase Phase  `json:"phase"`
	Error string `json:"error,omitempty"` // what still differed, if the wait was given up
}

// A Scrape is what one reading of a node's metrics said.
type Scrape struct {
	Span
	Node     int   `json:"node"`
	Unshared int64 `json:"unshared"` // tideline_changes_unshared
	Withheld int64 `json:"withheld"` // tideline_writers_withheld
}

// Read parses a record from JSON lines.
func Read(r io.Reader) (*Record, error) {
	rec := new(Record)
	dec := json.NewDecoder(bufio.NewReader(r))
	for n := 1; ; n++ {
		var line Line
		if err := dec.Decode(&line); errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return nil, fmt.Errorf("read line %d of the record: %w", n, err)
		}
		switch {
		case line.Run != nil:
			rec.Run = *line.Run
		case line.Call != nil:
			rec.Calls = append(rec.Calls, line.Call)
		case line.Fault != nil:
			rec.Faults = append(rec.Faults, line.Fault)
		case line.Mirror != nil:
			rec.Mirrors = append(rec.Mirrors, line.Mirror)
		case line.Notice != nil:
			rec.Notices = append(rec.Notices, line.Notice)
		case line.Settle != nil:
			rec.Settles = append(rec.Settles, line.Settle)
		case line.Scrape != nil:
			rec.Scrapes = append(rec.Scrapes, line.Scrape)
		}
	}
	if rec.Run.Version != Version {
		return nil, fmt.Errorf("read the record: its version is %d, not %d", rec.Run.Version, Version)
	}
	return rec, nil
}
