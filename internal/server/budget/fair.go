package budget

import (
	"context"
	"sync"
	"time"
)

// Source is what a request has in common with others of a flood. Either part may be empty.
type Source struct {
	// Client is its token, or else its host. Key is its document's, if it has just one.
	Client, Key string
}

// fairQueue keeps one key, or one client, from filling a queue. A request waits first among those for its
// key, then among its client's, and only then among all. So a flood is held up, and refused, in a queue of its own.
type fairQueue struct {
	keys, clients queues
	all           queue
	// longestWait is for all three together. Zero is for as long as the client waits.
	longestWait time.Duration
}

// newFairQueue leaves a quarter of the allowance to other clients.
func newFairQueue(allowance, forOneKey, maxBytes int64, longestWait time.Duration) *fairQueue {
	room := &room{maxBytes: maxBytes}
	return &fairQueue{
		keys: queues{allowance: forOneKey, room: room}, clients: queues{allowance: allowance * 3 / 4, room: room},
		all: queue{allowance: allowance, room: room}, longestWait: longestWait,
	}
}

// enter waits for a request's turn. The caller must then call done.
func (f *fairQueue) enter(ctx context.Context, r request, from Source) (done func(), err error) {
	if f.longestWait > 0 && !r.patient {
		r.until = time.Now().Add(f.longestWait)
	}
	r.work = min(r.work, f.all.allowance/4) // so that one slow request leaves room for others
	leaveKey, err := f.keys.enter(ctx, r, from.Key)
	if err != nil {
		return nil, err
	}
	leaveClient, err := f.clients.enter(ctx, r, from.Client)
	if err != nil {
		leaveKey()
		return nil, err
	}
	leave, err := f.all.enter(ctx, r)
	if err != nil {
		leaveClient()
		leaveKey()
		return nil, err
	}
	return func() { leave(); leaveClient(); leaveKey() }, nil
}

// queues has a queue for each name that some request is using.
type queues struct {
	allowance int64
	room      *room

	mu    sync.Mutex
	inUse map[string]*namedQueue
}

type namedQueue struct {
	queue
	users int
}

// enter lets a request with no name straight through.
func (all *queues) enter(ctx context.Context, r request, name string) (done func(), err error) {
	if name == "" {
		return func() {}, nil
	}
	q := all.use(name, 1)
	leave, err := q.enter(ctx, r)
	if err != nil {
		all.use(name, -1)
		return nil, err
	}
	return func() { leave(); all.use(name, -1) }, nil
}

// use adds to the users of a name's queue.
func (all *queues) use(name string, users int) *queue {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.inUse == nil {
		all.inUse = map[string]*namedQueue{}
	}
	q := all.inUse[name]
	if q == nil {
		q = &namedQueue{queue: queue{allowance: all.allowance, room: all.room}}
		all.inUse[name] = q
	}
	if q.users += users; q.users == 0 {
		delete(all.inUse, name)
	}
	return &q.queue
}
