package main

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/client"
	"github.com/tidewater-freight/tideline/internal/dev/swarm"
)

func TestAHolderLearnsOfAHoldThatWasTakenForExpiredAndOfNoOther(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	binary := build(t)
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	s, err := swarm.Start(ctx, swarm.Config{Binary: binary, Dir: t.TempDir(), Nodes: 3})
	must(err)
	defer s.Close()
	all := s.Nodes()
	holder, away := depot{all[0].Name, all[0].Client}, depot{all[2].Name, all[2].Client}

	held, err := holder.node.Put(ctx, holds+"crane-10", map[string]string{"ship": "Ada"}, client.IfAbsent(), client.TTL(10*time.Second), client.Copies(3, 5*time.Second))
	must(err)
	s.Cut(all[2])
	_, err = holder.node.Patch(ctx, holds+"crane-10", struct{}{}, client.IfMatch(held.Version), client.TTL(time.Hour))
	must(err)
	must(swarm.Until(ctx, all, func(ctx context.Context) error {
		if granted, err := away.hold(ctx, "crane-10", "Bea"); !granted {
			return errors.Join(errors.New("it still sees the hold"), err)
		}
		return nil
	}))
	s.Heal(all[2])
	must(swarm.Converge(ctx, all))

	for key, want := range map[string][]string{"": {"hold/crane-10"}, "hold/crane-10": {"hold/crane-10"}, "hold/crane-1": nil} {
		var lost []string
		must(holder.findLosses(ctx, key, func(e api.QuarantineEntry) { lost = append(lost, e.Key) }))
		if !slices.Equal(slices.Compact(lost), want) {
			t.Errorf("for %q it found %q, and not %q", key, lost, want)
		}
	}
}
