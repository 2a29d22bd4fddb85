package store

import (
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// A depot takes its own beaten values out of the swarm's documents in two steps. It
// lists them durably, through [Config.Superseded], and only then writes the change that
// withdraws them. A crash in between leaves a value listed and still in its document,
// and the next pass lists it again and withdraws it.

// Superseded is one of this depot's values that a concurrent write has beaten.
type Superseded struct {
	Key    string
	Path   crdt.Path
	Value  string // JSON
	Change clock.Dot
	Time   int64
	By     string // the depot whose value shows instead; empty if that is not known
}

// valueID names a value among all that were ever written.
type valueID struct {
	key    string
	path   crdt.Path
	change clock.Dot
}

const (
	// keysPerWithdrawal holds clients' writes up for a few milliseconds.
	keysPerWithdrawal = 256
	// keysPerListing share one durable write to the list.
	keysPerListing = 32 * keysPerWithdrawal
	// maxContested bounds the keys remembered between passes. The pass after a swap finds the rest.
	maxContested = 1 << 16
)

// WithdrawBeaten withdraws this depot's beaten values among its changes beyond the cut, and
// if asked those in the snapshot too.
func (s *Store) WithdrawBeaten(ctx context.Context, inSnapshot bool) error {
	if s.cfg.Superseded == nil {
		return nil
	}
	v, err := s.View()
	if err != nil {
		return err
	}
	defer v.Close()
	var keys []string
	for key, err := range v.Beaten(ctx, s.cfg.Name, inSnapshot) {
		if err != nil {
			return err
		}
		keys = append(keys, key)
		if len(keys) == keysPerListing {
			if err := s.withdraw(ctx, keys); err != nil {
				return err
			}
			keys = keys[:0]
		}
	}
	return s.withdraw(ctx, keys)
}

// TakeContested returns the keys that had conflicts when they were written here, since the last call.
func (s *Store) TakeContested() []string {
	s.mu.Lock()
	defer s.mu.Unlock()
	keys := slices.Sorted(maps.Keys(s.contested))
	s.contested = nil
	return keys
}

func (s *Store) noteContested(key string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.contested == nil {
		s.contested = map[string]bool{}
	}
	if len(s.contested) < maxContested {
		s.contested[key] = true
	}
}

// WithdrawFrom withdraws this depot's beaten values from some documents.
func (s *Store) WithdrawFrom(ctx context.Context, keys []string) error {
	for group := range slices.Chunk(keys, keysPerListing) {
		if err := s.withdraw(ctx, group); err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) withdraw(ctx context.Context, keys []string) error {
	if len(keys) == 0 || s.cfg.Superseded == nil {
		return nil
	}
	keys, list, err := s.findBeaten(ctx, keys)
	if err == nil && len(list) > 0 {
		err = s.cfg.Superseded(list)
	}
	listed := make(map[valueID]bool, len(list))
	for _, value := range list {
		listed[valueID{value.Key, value.Path, value.Change}] = true
	}
	for group := range slices.Chunk(keys, keysPerWithdrawal) {
		if err == nil {
			err = ctx.Err()
		}
		if err == nil {
			_, err = s.submit(&write{withdraws: group, listed: listed})
		}
	}
	return err
}

// findBeaten returns those of the keys that have something to withdraw, and what must be listed first.
func (s *Store) findBeaten(ctx context.Context, keys []string) (beaten []string, list []Superseded, err error) {
	v, err := s.View()
	if err != nil {
		return nil, nil, err
	}
	defer v.Close()
	own, state := v.WritersOf(s.cfg.Name), new(crdt.State)
	for _, key := range keys {
		entries, err := v.Entries(key)
		if err == nil {
			err = ctx.Err()
		}
		if err != nil {
			return nil, nil, err
		}
		made, values := state.Resolve(entries, v).Withdraw(own, crdt.Author{})
		if len(made) > 0 {
			beaten = append(beaten, key)
		}
		for _, c := range values {
			by, _ := v.NodeOf(c.Winner) // the value is listed all the same
			path, value := crdt.Path(strings.Clone(string(c.Path))), strings.Clone(c.Value)
			list = append(list, Superseded{Key: key, Path: path, Value: value, Change: c.Dot, Time: c.Time, By: by})
		}
	}
	return beaten, list, nil
}

// withdraw stages one change that withdraws from all of a write's keys. It leaves alone a
// document in which something has been beaten since the listing.
func (st *stage) withdraw(w *write) error {
	by := st.author()
	by.Seq++
	own, state := st.view.WritersOf(st.store.cfg.Name), new(crdt.State)
	made := map[string][]crdt.Entry{}
	var rows []byte
	for _, key := range w.withdraws {
		entries, err := st.entries(key)
		if err != nil {
			return err
		}
		withdrawals, values := state.Resolve(entries, st).Withdraw(own, by)
		if slices.ContainsFunc(values, func(c crdt.Conflict) bool { return !w.listed[valueID{key, c.Path, c.Dot}] }) {
			continue
		}
		for i := range withdrawals {
			rows = crdt.AppendRow(rows, key, &withdrawals[i])
		}
		made[key] = joined(st.made[key], withdrawals)
	}
	if len(rows) > 0 {
		maps.Copy(st.made, made)
		st.addRows(by, rows)
	}
	return nil
}
