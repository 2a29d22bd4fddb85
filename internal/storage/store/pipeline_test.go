package store_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/storage/store"
)

// stalled is a depot at which one write is held up in the mirror's sync.
type stalled struct {
	*depot
	mainSyncs atomic.Int32 // since then
	release   func()
	clients   sync.WaitGroup
	first     error // the outcome of that write
}

func stallInTheMirror(t *testing.T, seed uint64, write func(*depot) error) *stalled {
	var before atomic.Pointer[func(string)]
	s := &stalled{depot: newDepot(t, seed, func(c *store.Config) { c.FS = syncSpy{c.FS, &before} })}
	noError(t, noting(200<<10)(s.depot)) // a longer mirror is padded further ahead
	s.mustMove("before")
	released := make(chan struct{})
	s.release = func() {
		close(released)
		s.clients.Wait()
		before.Store(nil)
	}
	before.Store(new(func(name string) {
		if strings.HasSuffix(name, ".mirror") {
			<-released
		} else {
			s.mainSyncs.Add(1)
		}
	}))
	s.send(&s.first, write)
	s.mainSyncs.Store(0)
	return s
}

// send returns once a write has got as far as it can.
func (s *stalled) send(outcome *error, write func(*depot) error) {
	*outcome = errUnanswered
	s.clients.Go(func() { *outcome = write(s.depot) })
	synctest.Wait()
}

var errUnanswered = errors.New("no answer yet")

func moving(id string) func(*depot) error {
	return func(d *depot) error { _, err := d.move(id); return err }
}

// noting writes a document that does not compress.
func noting(bytes int) func(*depot) error {
	noise := make([]byte, bytes)
	rand.NewChaCha8([32]byte{}).Read(noise)
	doc, _ := json.Marshal(map[string][]byte{"noise": noise})
	return func(d *depot) error {
		_, err := d.Write([]api.Edit{{Op: api.Put, Key: fmt.Sprint("note/", bytes), Doc: doc}}, "")
		return err
	}
}

func creating(e api.Edit) func(*depot) error {
	e.Op, e.Key, e.Doc = api.Put, "crane", []byte(`{}`)
	return func(d *depot) error { _, err := d.Write([]api.Edit{e}, ""); return err }
}

func TestOneGroupIsSyncedInTheMainFileWhileAnotherIsInTheMirror(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		s := stallInTheMirror(t, 1, moving("first"))
		var second, third error
		s.send(&second, moving("second"))
		s.send(&third, moving("third"))
		if got := s.mainSyncs.Load(); got != 1 {
			t.Errorf("%d groups were synced behind the first, want 1", got)
		}
		if s.wantMoves(1); s.first != errUnanswered || second != errUnanswered {
			t.Errorf("writes that one file has were answered: %v, %v", s.first, second)
		}
		s.release()
		noError(t, errors.Join(s.first, second, third))
		s.wantMoves(4)
		s.crash()
		s.wantMoves(4)
	})
}

func TestAGroupSeesTheWritesAndTheKeysOfTheOneAhead(t *testing.T) {
	for name, c := range map[string]struct {
		first, second func(*depot) error
		refusal       api.Code
		moves         int
	}{
		"a repeat":                    {moving("once"), moving("once"), "", 2},
		"a claim after a plain write": {creating(api.Edit{}), creating(api.Edit{IfAbsent: true}), api.CodePreconditionFailed, 1},
		"a claim after a claim":       {creating(api.Edit{IfAbsent: true}), creating(api.Edit{IfAbsent: true}), api.CodePreconditionFailed, 1},
		"a claim on what is ahead":    {creating(api.Edit{}), creating(api.Edit{IfMatch: "*"}), "", 1},
	} {
		inBubble(t, func(t *testing.T) {
			s := stallInTheMirror(t, 1, c.first)
			var second error
			if s.send(&second, c.second); second != errUnanswered {
				t.Errorf("%s was answered before the write that it rests on was durable: %v", name, second)
			}
			if s.release(); s.first != nil || api.CodeOf(second) != c.refusal || (second == nil) != (c.refusal == "") {
				t.Errorf("%s: got %v, and then %v", name, s.first, second)
			}
			s.wantMoves(c.moves)
		})
	}
}

// The next group's judge would not know of it.
func TestNoGroupIsStagedBehindAClaim(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		s := stallInTheMirror(t, 1, creating(api.Edit{IfAbsent: true}))
		var second error
		if s.send(&second, moving("second")); s.mainSyncs.Load() != 0 {
			t.Error("the groups overlapped")
		}
		s.release()
		noError(t, errors.Join(s.first, second))
	})
}

func TestAPowerCutWithTwoGroupsUnderWayIsNoDamage(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		for seed := range uint64(40) {
			s := stallInTheMirror(t, seed, noting(6<<10)) // its tear in the mirror may be longer than the next one's could be
			var second error
			if s.send(&second, moving("second")); s.mainSyncs.Load() != 1 {
				t.Fatalf("seed %d: the groups did not overlap", seed)
			}
			s.disk.Crash()
			s.release()
			if s.open(); len(s.Health().Alarms) > 0 {
				t.Fatalf("seed %d: %v", seed, s.Health().Alarms)
			}
			s.mustMove("second")
			s.wantMoves(2)
		}
	})
}

func TestDamageToTheMirrorIsFoundAfterGroupsHaveOverlapped(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		s := stallInTheMirror(t, 1, moving("first"))
		var second error
		s.send(&second, moving("second"))
		s.release()
		mirror := s.lastFile(".mirror")
		noError(t, s.disk.Zero(mirror, 200, s.disk.Written(mirror)))
		if s.crash(); len(s.Health().Alarms) == 0 {
			t.Error("there is no alarm")
		}
		s.wantMoves(3)
	})
}

// Either group fails at any step. Whatever then happens, each repeat counts once, even beside a copy of the folder.
func TestRepeatsOfTwoGroupsThatFailCountOnce(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		for step := 1; step <= 12; step++ {
			for variant := range 8 {
				powerCut, isFirstKeyed, failsLate := variant&1 > 0, variant&2 > 0, variant&4 > 0
				first, moves := moving("first"), 3
				if !isFirstKeyed {
					first, moves = creating(api.Edit{}), 2
				}
				s := stallInTheMirror(t, uint64(step<<8|variant), first)
				var second error
				if !failsLate {
					s.disk.FailAt(step)
				}
				if s.send(&second, moving("second")); failsLate {
					s.disk.FailAt(step)
				}
				if s.release(); s.first != nil && second == nil {
					t.Fatalf("step %d, variant %d: a write stands on one that was refused", step, variant)
				}
				copied := s.disk.Clone()
				s.disk.Heal()
				if noError(t, s.Checkpoint(t.Context())); powerCut {
					s.crash()
				}
				noError(t, s.Checkpoint(t.Context()))
				if isFirstKeyed {
					s.mustMove("first")
				}
				s.mustMove("second")
				s.hearCopy(copied)
				s.wantMoves(moves)
			}
		}
	})
}
