package e2e

import (
	"context"
	"encoding/json"
	"errors"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/dev/swarm"
)

// writeOver settles some of a depot's values by writes.
func (l expectedLists) writeOver(n *swarm.Node, count int) {
	var edits []api.Edit
	for _, key := range slices.Sorted(maps.Keys(l.want[n]))[:count] {
		edits = append(edits, api.Edit{Op: api.Patch, Key: key, Doc: json.RawMessage(`{"f":2}`)})
		delete(l.want[n], key)
	}
	_, err := n.Client.Batch(l.ctx, edits)
	l.must(err)
}

// whileAway stops a depot, and looks at its list at another. It does so again until that is right, since the depot tells of writes only now and then.
func (l expectedLists) whileAway(n, at *swarm.Node, isRight func(listed map[string]string, err error) bool) {
	l.t.Helper()
	var listed map[string]string
	var refusal error
	for wait := time.Duration(0); wait < 20*time.Second; wait += 6 * time.Second {
		time.Sleep(wait)
		l.must(swarm.Converge(l.ctx, l.Nodes()))
		l.must(n.Stop(l.ctx))
		l.must(swarm.Until(l.ctx, []*swarm.Node{at}, func(ctx context.Context) error {
			if listed, _, refusal = listedAt(ctx, at, n); refusal == nil || strings.Contains(refusal.Error(), "is offline") {
				return nil
			}
			return errors.Join(errors.New("it is still being asked"), refusal)
		}))
		l.must(n.Start(l.ctx))
		if isRight(listed, refusal) {
			return
		}
	}
	l.t.Fatalf("%s lists %d values, of a list that has %d: %v", at.Name, len(listed), len(l.want[n]), refusal)
}

func TestAnOldDepotShowsAnAbsentUpgradedDepotsListAsItIsOrNotAtAll(t *testing.T) {
	for name, outdate := range map[string]func(expectedLists, *swarm.Node){
		"values are added":     func(l expectedLists, n *swarm.Node) { l.lose("later", 2, n) },
		"the notices are full": func(l expectedLists, n *swarm.Node) { l.writeOver(n, 900) },
	} {
		t.Run(name, func(t *testing.T) {
			ctx, next := prepare(t)
			l := expectedLists{newFleetOf(ctx, t, buildPreviousRelease(ctx, t), 3), map[*swarm.Node]map[string]string{}}
			old, upgraded := l.Nodes()[0], l.Nodes()[1]
			l.lose("box", 920, upgraded)
			l.awaitWithdrawn()
			l.restartAs(upgraded, next)
			l.settle(upgraded, upgraded)
			l.expect("while it is in touch", old)
			l.settle(old, upgraded)
			l.writeOver(upgraded, 2)
			l.whileAway(upgraded, old, func(listed map[string]string, _ error) bool { return maps.Equal(listed, l.want[upgraded]) })

			l.must(swarm.Converge(ctx, l.Nodes()))
			outdate(l, upgraded)
			l.expect("while it is in touch again", old)
			l.whileAway(upgraded, old, func(_ map[string]string, err error) bool { return err != nil })
		})
	}
}
