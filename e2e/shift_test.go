package e2e

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/tidewater-freight/tideline/client"
	"github.com/tidewater-freight/tideline/internal/dev/swarm"
)

// write makes a number of changes on each of the nodes.
func (f *fleet) write(changes int, nodes ...*swarm.Node) {
	f.t.Helper()
	const clerksEach = 20 // enough to share each flush to disk
	var wg sync.WaitGroup
	for _, n := range nodes {
		for i := range clerksEach {
			c := f.hire(n)
			wg.Go(func() {
				for range (changes + i) / clerksEach {
					if _, err := c.write(f.ctx); err != nil {
						f.t.Error(err)
						return
					}
				}
			})
		}
	}
	if wg.Wait(); f.t.Failed() {
		f.t.FailNow()
	}
}

// A shift is clerks at work in the background.
type shift struct {
	*fleet
	staff   []*clerk
	stop    atomic.Bool
	working sync.WaitGroup
	// killing is set before a node is killed. From then on it may fail to answer.
	killing atomic.Bool
}

// startShift sets a clerk to work on each node, and waits until all are under way.
func (f *fleet) startShift(staleBelow uint64, nodes ...*swarm.Node) *shift {
	f.t.Helper()
	s := &shift{fleet: f}
	for _, n := range nodes {
		c := f.hire(n)
		c.staleBelow = staleBelow
		s.staff = append(s.staff, c)
		s.working.Go(func() {
			err := c.serve(f.ctx, &s.stop)
			if excused := s.killing.Load() && errors.Is(err, client.ErrUnreachable); err != nil && !excused {
				f.t.Error(err)
			}
		})
	}
	f.t.Cleanup(s.end)
	s.await(0)
	return s
}

// await waits until every clerk has read from epoch, and worked on for a while.
func (s *shift) await(epoch uint64) {
	s.t.Helper()
	const furtherChanges = 30
	for _, c := range s.staff {
		s.until(func() bool { return c.epoch.Load() >= epoch }, c.node.Name+" has not reached epoch "+fmt.Sprint(epoch))
		goal := c.done.Load() + furtherChanges
		s.until(func() bool { return c.done.Load() >= goal }, c.node.Name+" is not taking writes")
	}
}

func (s *shift) until(ok func() bool, complaint string) {
	s.t.Helper()
	s.must(swarm.Until(s.ctx, s.Nodes(), func(context.Context) error {
		if ok() || s.t.Failed() {
			return nil
		}
		return errors.New(complaint)
	}))
	if s.t.Failed() {
		s.t.FailNow()
	}
}

func (s *shift) end() {
	s.stop.Store(true)
	s.working.Wait()
}
