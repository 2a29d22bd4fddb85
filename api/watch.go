package api

// EventType is the name of a server-sent event on a watch.
type EventType string

// The events of a watch. The first is always EventReady or EventReset.
const (
	// EventReady says that every change from here on will be reported, and on
	// a resumed watch, every change since the event that it resumed from.
	EventReady EventType = "ready"
	// EventChange names keys whose values, conflicts or quarantine may have changed.
	EventChange EventType = "change"
	// EventView reports a new epoch, or a change in staleness.
	EventView EventType = "view"
	// EventReset says that changes were missed: read afresh. The watch goes on.
	EventReset EventType = "reset"
)

// Event is one message on a watch.
type Event struct {
	Type EventType `json:"type"`
	ID   string    `json:"id"` // resume after this event by sending it as Last-Event-ID
	Keys []string  `json:"keys,omitempty"`
	// Docs has the state of each of Keys, if the watch asked for documents.
	Docs []Changed `json:"docs,omitempty"`
	View
}

// Changed is a document's state at some moment after it changed.
type Changed struct {
	Doc
	// Deleted says that the key has no document. It may have quarantine entries.
	Deleted bool `json:"deleted"`
	// Unmatched says, on a watch with a selector, that the document does not match
	// any more, or is deleted. Its content is then left out.
	Unmatched bool `json:"unmatched,omitempty"`
}
