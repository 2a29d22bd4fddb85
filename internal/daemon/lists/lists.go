// Package lists shows clients and operators the values that package aside keeps.
//
//   - A read at a depot still shows its superseded values among the document's conflicts (reads.go).
//   - An operator at any node can list, restore or discard any depot's (operator.go, restore.go), and see what became of its writes (outcome.go).
//   - The values that deadlines have taken are listed in the same way, and are in no read (lapsed.go).
//   - A backup has every depot's lists (backup.go).
package lists

import (
	"context"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/daemon/loop"
	"github.com/tidewater-freight/tideline/internal/protocol/aside"
	"github.com/tidewater-freight/tideline/internal/protocol/lapsed"
	"github.com/tidewater-freight/tideline/internal/replica/front"
	"github.com/tidewater-freight/tideline/internal/storage/backup"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

// Lists is safe for concurrent use.
type Lists struct {
	// Files, if set, is shown a backup's view. It returns what adds the bytes of that view's files.
	Files  func(context.Context, *view.View) (add func(backup.Writer) error, err error)
	Name   string
	Aside  *aside.Aside
	Lapsed *lapsed.Keeper
	Front  *front.Front
	// GetAtHome and WriteAtHome go to the home of a zone, wherever that is.
	GetAtHome   func(ctx context.Context, key string, wait time.Duration) (api.Doc, api.View, error)
	WriteAtHome func(ctx context.Context, edits []api.Edit, idempotencyKey string) (api.Receipt, error)
	// OnLoop returns once the node's loop has called a function.
	OnLoop func(context.Context, func()) error
	// Stopped is closed when the loop has ended.
	Stopped <-chan struct{}
	Members func(context.Context) ([]api.Member, error)
}

// await starts something on the loop, and waits for its result.
func await[T any](ctx context.Context, l *Lists, start func(done func(T, error))) (T, error) {
	return loop.Await(ctx, l.OnLoop, l.Stopped, start)
}

func (l *Lists) page(ctx context.Context, list aside.List, q aside.Query) (aside.Page, error) {
	return await(ctx, l, func(done func(aside.Page, error)) { l.Aside.Page(list, q, done) })
}

// wholePage also makes sure that the list has all that the node's epoch has taken out of the documents.
func (l *Lists) wholePage(ctx context.Context, list aside.List, q aside.Query) (aside.Page, api.View, error) {
	for {
		about, err := l.checkListed(ctx, list)
		if err != nil {
			return aside.Page{}, about, err
		}
		page, err := l.page(ctx, list, q)
		if now, _ := l.Front.Look(nil); err != nil || now.Epoch == about.Epoch { // the next turn meets any error
			return page, about, err
		}
	}
}

// assessWithin keeps a disk that hangs from holding up the node's status.
const assessWithin = 2 * time.Second

// Assessment is [aside.Aside.Assessment], by whatever the other holders last said. If the node cannot tell, its own list is unsafe.
func (l *Lists) Assessment(ctx context.Context) aside.Assessment {
	return l.assessSince(ctx, time.Time{})
}

func (l *Lists) assessSince(ctx context.Context, since time.Time) aside.Assessment {
	ctx, cancel := context.WithTimeout(ctx, assessWithin)
	defer cancel()
	st, err := await(ctx, l, func(done func(aside.Assessment, error)) { done(l.Aside.Assessment(since), nil) })
	if err != nil {
		st.Unsafe = []string{l.Name}
	}
	return st
}

// lookEvery is how often a wait for copies looks whether they have been made.
const lookEvery = 50 * time.Millisecond

// ConfirmCopies asks the other holders of this disk's lists afresh, and waits until each list is on two disks.
// It reports false if ctx ends first.
func (l *Lists) ConfirmCopies(ctx context.Context) bool {
	since, err := await(ctx, l, func(done func(time.Time, error)) { done(l.Aside.Doubt(), nil) })
	return err == nil && until(ctx, func() bool { return len(l.assessSince(ctx, since).Unsafe) == 0 })
}

// AwaitDisks waits until [aside.Aside.Disks] are as many as are wanted, or the wait is over. It returns how many they are.
func (l *Lists) AwaitDisks(ctx context.Context, want int, wait time.Duration) (disks int) {
	waiting, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	until(waiting, func() bool {
		disks, _ = await(ctx, l, func(done func(int, error)) { done(l.Aside.Disks(want), nil) })
		return disks >= want
	})
	return max(disks, 1)
}

func until(ctx context.Context, holds func() bool) bool {
	for !holds() {
		select {
		case <-ctx.Done():
			return false
		case <-time.After(lookEvery):
		}
	}
	return true
}
