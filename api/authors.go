package api

import "time"

// Act is what an [Author] did.
type Act string

// The acts.
const (
	Created     Act = "created"     // the document
	SetDeadline Act = "deadline"    // gave the document its deadline, or took that away
	SetValue    Act = "set"         // the value that shows in a field, or that its increments add to
	Incremented Act = "incremented" // a field
	Removed     Act = "removed"     // a field. The next epoch forgets that

	// These two are only in a [History].
	PutAsItWas Act = "put"    // put the document, and set no value by that
	WasBeaten  Act = "beaten" // set a value that lost to a concurrent one, which may be equal
)

// History is what a node still holds of a document's past.
type History struct {
	// Whole says that no epoch holds the document's creation yet, so every depot that has written to it is named.
	Whole bool `json:"whole"`
	// Hidden has the writes that are not among its authors: of each writer, the latest of each act in each field.
	Hidden []Author `json:"hidden,omitempty"`
}

// Author is a write that still shows in a document.
type Author struct {
	Act Act `json:"act"`
	// Field is a JSON pointer, or empty for the whole document.
	Field string `json:"field"`
	// Node made it. It is empty for increments that an epoch has summed.
	Node string `json:"node"`
	// Time is by that node's clock. For increments it is that of the latest.
	Time time.Time `json:"time"`
	// MayBeALeafs says that the node may have made it for a partial leaf, as it does a leaf's conditional writes.
	MayBeALeafs bool `json:"may_be_a_leafs,omitempty"`
}
