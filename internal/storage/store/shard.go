package store

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/storage/bundle"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

// Shard is a [snapshot.Shard] that folds the store's slices and overlay. It is safe for concurrent use.
type Shard struct {
	turns
	store   *Store
	parent  epoch.ID
	plan    epoch.Plan
	keys    bundle.Keys
	bundles []bundle.ID // see [bundle.Inbox.Changes]
	shard   *snapshot.Shard
	folded  atomic.Bool
	view    *view.View // once one has had all the changes, so that they can be folded again
}

// OpenShard does no I/O. The shard must be closed.
func (s *Store) OpenShard(parent epoch.ID, plan epoch.Plan, keys bundle.Keys, bundles ...bundle.ID) (*Shard, error) {
	snap, err := s.snapshotOf(parent)
	if err != nil {
		return nil, err
	}
	defer snap.Close()
	sh := &Shard{store: s, parent: parent, plan: plan, keys: keys, bundles: bundles, shard: snap.NewShard(plan, keys.From, keys.To)}
	sh.release = sync.OnceFunc(func() {
		if sh.shard.Close(); sh.view != nil {
			sh.view.Close()
		}
	})
	return sh, nil
}

// snapshotOf fails as [Store.viewOn] does.
func (s *Store) snapshotOf(id epoch.ID) (*snapshot.Snapshot, error) {
	snap := s.Snapshot()
	if snap == nil {
		return nil, ErrRepairing
	}
	if snap.ID() != id {
		snap.Close()
		return nil, context.Canceled
	}
	return snap, nil
}

// Answer is [snapshot.Shard.Answer]. The empty question has the shard surveyed or folded, which fails as [Store.Fold] does.
func (sh *Shard) Answer(ctx context.Context, question []byte, keep Lapses) (answer []byte, err error) {
	err = sh.take(func() (err error) {
		v := sh.view
		if v == nil {
			if v, err = sh.store.viewOn(sh.parent); err != nil {
				return err
			}
		}
		if answer, err = sh.answer(ctx, v, question, keep); err == nil {
			sh.view = v
		} else if sh.view == nil {
			v.Close()
		}
		return err
	})
	return answer, err
}

func (sh *Shard) answer(ctx context.Context, v *view.View, body []byte, keep Lapses) ([]byte, error) {
	imports, question, err := unwrapQuestion(body)
	if err != nil {
		return nil, err
	}
	if len(body) == 0 {
		if survey, err := sh.survey(ctx, v); survey != nil || err != nil {
			return survey, err
		}
	}
	changes := func() (snapshot.Changes, error) {
		return sh.store.changesToFold(ctx, v, sh.plan, sh.keys, sh.bundles, imports)
	}
	answer, err := sh.shard.Answer(ctx, question, changes, sh.store.byDepot(v, sh.plan, keep))
	if err != nil {
		return nil, err
	}
	if sh.folded.Store(true); len(body) == 0 {
		answer = append([]byte{reported}, answer...)
	}
	return answer, nil
}

// Folded reports that some answer has been more than a survey.
func (sh *Shard) Folded() bool { return sh.folded.Load() }

// Question is what a [Join] asks of a [Shard].
type Question = snapshot.Question

// Join is a [snapshot.Join] that may be closed during a step.
type Join struct {
	turns
	join   *snapshot.Join
	shards bundle.Shards
	// These are by shard, and nil unless the shards have been surveyed.
	surveys, imports []string
}

// StartJoin does no I/O. The join must be closed.
func (s *Store) StartJoin(parent epoch.ID, plan epoch.Plan, shards bundle.Shards) (*Join, error) {
	snap, err := s.snapshotOf(parent)
	if err != nil {
		return nil, err
	}
	defer snap.Close()
	j := &Join{join: snap.NewJoin(plan, shards.Count()), shards: shards}
	j.release = sync.OnceFunc(j.join.Close)
	return j, nil
}

// Step is [snapshot.Join.Step].
func (j *Join) Step(ctx context.Context) (questions []Question, m *snapshot.Manifest, err error) {
	err = j.take(func() (err error) {
		if questions, m, err = j.join.Step(ctx); err != nil {
			return err
		}
		return j.addImports(questions)
	})
	return questions, m, err
}

// Take is [snapshot.Join.Take]. It must not run beside a step.
func (j *Join) Take(q Question, answer []byte) {
	if len(q.Body) == 0 {
		j.takeFirst(q, answer)
		return
	}
	_, q.Body, _ = unwrapQuestion(q.Body) // it is this join's own
	j.join.Take(q, answer)
}

// turns runs calls one at a time, on something that the loop must be able to close without waiting for them.
type turns struct {
	mu      sync.Mutex
	closed  atomic.Bool
	release func() // it may be called twice
}

func (t *turns) take(call func() error) error {
	t.mu.Lock()
	defer func() {
		if t.mu.Unlock(); t.closed.Load() {
			t.Close()
		}
	}()
	if t.closed.Load() {
		return context.Canceled
	}
	return call()
}

// Close takes effect at once, or else as the call under way ends.
func (t *turns) Close() {
	if t.closed.Store(true); t.mu.TryLock() {
		defer t.mu.Unlock()
		t.release()
	}
}
