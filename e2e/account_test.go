package e2e

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"strings"

	"github.com/tidewater-freight/tideline/internal/dev/swarm"
)

// account waits for the nodes to converge. Each must then hold every
// acknowledged write exactly once, and nothing else.
func (f *fleet) account(nodes ...*swarm.Node) {
	f.t.Helper()
	f.must(swarm.Converge(f.ctx, nodes))
	want, doubt := map[cell]int64{}, map[cell]int64{}
	for _, c := range f.clerks {
		maps.Copy(want, c.cells)
		maps.Copy(doubt, c.doubt)
	}
	f.must(swarm.Each(f.ctx, nodes, func(ctx context.Context, n *swarm.Node) error {
		got, err := cellsOf(ctx, n)
		if err != nil {
			return err
		}
		for _, cells := range []map[cell]int64{want, got} {
			for at := range cells {
				if maybe, open := doubt[at]; got[at] != want[at] && !(open && got[at] == maybe) {
					return fmt.Errorf("%v is %d, and should be %d", at, got[at], want[at])
				}
			}
		}
		for entry, err := range n.Client.Quarantine(ctx) {
			return errors.Join(err, fmt.Errorf("quarantined %s of %s, which raced nothing", entry.Doc, entry.Key))
		}
		return nil
	}))
}

// cellsOf reads all that a node holds, and checks the counters that all clerks raise.
func cellsOf(ctx context.Context, n *swarm.Node) (map[cell]int64, error) {
	cells := map[cell]int64{}
	for doc, err := range n.Client.Scan(ctx, "") {
		var fields map[string]int64
		if err == nil {
			err = json.Unmarshal(doc.Doc, &fields)
		}
		if err != nil {
			return nil, err
		}
		total, shared := fields["total"]
		delete(fields, "total")
		for field, value := range fields {
			cells[cell{doc.Key, field}] = value
			total -= value
		}
		if shared != strings.HasPrefix(doc.Key, "counter/") || shared && total != 0 || len(fields) == 0 || len(doc.Conflicts) > 0 {
			return nil, fmt.Errorf("%s does not add up: %s, with conflicts %v", doc.Key, doc.Doc, doc.Conflicts)
		}
	}
	return cells, nil
}
