package store_test

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/storage/store"
)

func TestAWriteThatRestsOnChangesThatAreGoingWaitsAndKeepsItsPlace(t *testing.T) {
	for name, steps := range map[string]int{"short": 1, "slow": slowSteps} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T) {
				upstream, d := newDepot(t, 1, writingAs(20)), newDepot(t, 1, writingAs(30))
				upstream.putMegabyte("theirs")
				noError(t, d.Apply(upstream.TakeOwn()))
				d.putMegabyte("own")
				add := func(key string) store.Step { return store.Step{Key: key, Op: api.Increment, Doc: []byte(`{"n":1}`)} }
				pipeline := []*store.Transaction{
					{Steps: append(slices.Repeat([]store.Step{add("own")}, steps), add("theirs"))},
					{Steps: []store.Step{add("next")}},
				}
				var client sync.WaitGroup
				_, err := d.Without(t.Context(), []clock.Dot{{Writer: upstream.Writer()}}, nil, func() error {
					before := d.LastWritten()
					client.Go(func() { d.Transact(pipeline) })
					synctest.Wait()
					if d.LastWritten() != before {
						t.Error("a write of the pipeline was made during the drop")
					}
					return d.increment("own") // as the drop's own listings must not wait for it
				})
				noError(t, err)
				client.Wait()
				for _, tx := range pipeline {
					noError(t, tx.Err)
				}
				d.wantCount("own", steps+1)
				d.wantCount("theirs", 1)
				d.wantCount("next", 1)
			})
		})
	}
}
