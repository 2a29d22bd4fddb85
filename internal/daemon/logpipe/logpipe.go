// Package logpipe keeps a node going whatever becomes of the reader of its log.
//
// The loop logs, and a write to a pipe blocks while its reader does, as a container's remote log driver
// does through an outage. So lines are queued, and those that do not fit are counted and dropped.
package logpipe

import (
	"io"
	"sync"
	"time"
)

const (
	// maxQueuedBytes is days of an ordinary node's log.
	maxQueuedBytes = 1 << 20
	// lastWait is how long a node that is stopping waits for its reader.
	lastWait = 2 * time.Second
)

// Writer takes whole lines, and never blocks or fails. It is safe for concurrent use.
type Writer struct {
	mu      sync.Mutex
	queued  []byte
	dropped int

	wake, closing, done chan struct{}
}

// New starts a writer, which the caller must close. After a gap it calls onGap, which may write to it.
func New(out io.Writer, onGap func(lines int)) *Writer {
	w := &Writer{wake: make(chan struct{}, 1), closing: make(chan struct{}), done: make(chan struct{})}
	go func() {
		defer close(w.done)
		for last := false; !last; {
			select {
			case <-w.wake:
			case <-w.closing:
				last = true
			}
			lines, dropped := w.take()
			if dropped > 0 {
				onGap(dropped)
			}
			_, _ = out.Write(lines) // there is nowhere to report a failure
		}
	}()
	return w
}

func (w *Writer) Write(line []byte) (int, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.queued)+len(line) > maxQueuedBytes {
		w.dropped++
	} else {
		w.queued = append(w.queued, line...)
	}
	select {
	case w.wake <- struct{}{}:
	default:
	}
	return len(line), nil
}

func (w *Writer) take() (lines []byte, dropped int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	lines, dropped = w.queued, w.dropped
	w.queued, w.dropped = nil, 0
	return lines, dropped
}

// Close gives the reader a moment to take what is left.
func (w *Writer) Close() {
	close(w.closing)
	select {
	case <-w.done:
	case <-time.After(lastWait):
	}
}
