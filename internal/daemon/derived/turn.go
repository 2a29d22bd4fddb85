package derived

import (
	"context"
	"time"

	"github.com/tidewater-freight/tideline/internal/replica/front"
)

// turn is a request's place among those that read pages. It allows a page's worth of work.
type turn struct {
	front *front.Front
	leave func() // nil while it is not held

	began            time.Time
	examined, passed int
	work             int64 // of the selector
}

// take gives the turn up if it is held, and waits for the next.
func (t *turn) take(ctx context.Context) (err error) {
	t.end()
	t.leave, err = t.front.AwaitPageTurn(ctx)
	t.renew()
	return err
}

// renew forgets the work that has been done.
func (t *turn) renew() { *t = turn{front: t.front, leave: t.leave, began: time.Now()} }

func (t *turn) end() {
	if t.leave != nil {
		t.leave()
		t.leave = nil
	}
}

// count takes a large document for several.
func (t *turn) count(doc []byte, entries int, work int64) {
	const entryBytes = 16
	if doc == nil {
		t.passed++
		return
	}
	t.examined += 1 + max(len(doc), entries*entryBytes)/(maxPageBytes/maxExamined)
	t.work += work
}

func (t *turn) isSpent() bool {
	return t.examined >= maxExamined || t.passed >= maxPassed || t.work >= maxPageWork ||
		t.work >= leastTimedWork && time.Since(t.began) >= maxPageTime
}
