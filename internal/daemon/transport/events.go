package transport

import "github.com/tidewater-freight/tideline/internal/base/host"

// Kind says what happened on a link.
type Kind uint8

// A link's events are Up, any number of Received, and Down; or else Down alone.
const (
	Up Kind = iota + 1
	Received
	Down
)

// Event is one thing for the loop to handle.
type Event struct {
	Kind  Kind
	Link  host.Link
	Peer  *host.Peer // for Up
	Frame host.Frame // for Received
}

// Ready yields a value whenever [Transport.Next] may have something.
func (t *Transport) Ready() <-chan struct{} { return t.ready }

// Next takes an event if there is one. Links take turns, an event each, so a
// flood on one delays another by no more than a frame.
func (t *Transport) Next() (Event, bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for len(t.turns) > 0 {
		l := shift(&t.turns)
		event := shift(&l.inbox)
		if len(l.inbox) > 0 {
			t.turns = append(t.turns, l)
		}
		l.inboxBytes -= cost(event)
		if l.inboxBytes < maxInboxBytes {
			signal(l.room)
		}
		if event.Kind == Down {
			delete(t.links, l.id)
		} else if l.dismissed {
			continue
		}
		if len(t.turns) > 0 {
			signal(t.ready)
		}
		return event, true
	}
	return Event{}, false
}

// deliver hands over a frame, then waits until the inbox has room for another.
func (t *Transport) deliver(l *link, frame host.Frame) {
	t.counters.received[frame.Topic].Add(int64(len(frame.Body)))
	t.mu.Lock()
	defer t.mu.Unlock()
	t.post(l, Event{Kind: Received, Frame: frame})
	for l.inboxBytes >= maxInboxBytes && l.ctx.Err() == nil {
		t.mu.Unlock()
		select {
		case <-l.room:
		case <-l.ctx.Done():
		}
		t.mu.Lock()
	}
}

// end posts the link's one Down event. It needs t.mu.
func (t *Transport) end(l *link) {
	t.post(l, Event{Kind: Down})
	l.ended = true
}

// post needs t.mu.
func (t *Transport) post(l *link, event Event) {
	if l.ended {
		return
	}
	if len(l.inbox) == 0 {
		t.turns = append(t.turns, l)
	}
	event.Link = l.id
	l.inbox = append(l.inbox, event)
	l.inboxBytes += cost(event)
	signal(t.ready)
}

func cost(event Event) int { return len(event.Frame.Body) + frameCostBytes }

// shift removes the first item of a queue and lets go of its memory.
func shift[T any](queue *[]T) T {
	var zero T
	first := (*queue)[0]
	(*queue)[0] = zero
	*queue = (*queue)[1:]
	return first
}
