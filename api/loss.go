package api

import "time"

// Loss says that damage to a depot's disk took every copy of some writes that it had
// acknowledged. Every node lists it until an operator clears it. The counts are of
// changes: a write is one, and a batch is one for each of its edits.
type Loss struct {
	ID    string    `json:"id"`
	Node  string    `json:"node"`
	Found time.Time `json:"found"`
	// Lost falls if another depot turns out to hold some of those writes.
	Lost uint64 `json:"lost"`
	// MaybeMore means that the node's very last writes may be gone too, and uncounted.
	MaybeMore bool `json:"maybe_more"`
	// Stranded writes are sound, but were made after a lost one. They show once the
	// members in WaitingFor have answered, or have had twenty seconds to.
	Stranded   uint64   `json:"stranded"`
	WaitingFor []string `json:"waiting_for,omitempty"`
}
