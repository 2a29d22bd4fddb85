package e2e

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/dev/swarm"
)

// A cell is one field of one document. All values are positive integers, so
// zero can stand for a field that is not there.
type cell struct{ key, field string }

// A clerk is one client of one node. It writes only fields of its own, though
// mostly in documents that all clerks share, so it knows what each must hold.
type clerk struct {
	name  string
	node  *swarm.Node
	cells map[cell]int64 // as acknowledged
	// doubt is what a write that failed would have left. The clerk stops there.
	doubt map[cell]int64
	done  atomic.Int64
	epoch atomic.Uint64 // of its latest read
	// staleBelow is an epoch that the node is known to be cut off from.
	staleBelow uint64
}

func (f *fleet) hire(n *swarm.Node) *clerk {
	c := &clerk{name: fmt.Sprint("clerk", len(f.clerks)), node: n, cells: map[cell]int64{}}
	f.clerks = append(f.clerks, c)
	return c
}

// write makes the clerk's next change, and returns the cell that it changed.
func (c *clerk) write(ctx context.Context) (cell, error) {
	i, node := c.done.Load()+1, c.node.Client
	at, value := cell{field: c.name}, i
	var err error
	switch {
	case i%3 == 0:
		at.key = fmt.Sprint("counter/", i%7)
		value = c.cells[at] + 1
		_, err = node.Increment(ctx, at.key, map[string]int{c.name: 1, "total": 1})
	case i%3 == 1:
		at.key = fmt.Sprint("board/", i%50)
		_, err = node.Patch(ctx, at.key, map[string]int64{c.name: i})
	case i%12 == 11:
		at.key, value = fmt.Sprint("cargo/", c.name, "/", i-6), 0
		_, err = node.Delete(ctx, at.key)
	default:
		at.key = fmt.Sprint("cargo/", c.name, "/", i)
		_, err = node.Put(ctx, at.key, map[string]int64{c.name: i})
	}
	if err != nil {
		c.doubt = map[cell]int64{at: value}
		return at, fmt.Errorf("%s: write %s: %w", c.node.Name, at.key, err)
	}
	c.cells[at] = value
	c.done.Add(1)
	return at, nil
}

// read checks that the node shows the clerk its own write, and labels it truly.
func (c *clerk) read(ctx context.Context, at cell) error {
	doc, view, err := c.node.Client.Get(ctx, at.key)
	var fields map[string]int64
	if problem, ok := errors.AsType[*api.Error](err); ok && problem.Code == api.CodeNotFound && problem.Epoch != nil && problem.Stale != nil {
		view, err = api.View{Epoch: *problem.Epoch, Stale: *problem.Stale}, nil
	} else if err == nil {
		err = json.Unmarshal(doc.Doc, &fields)
	}
	switch before := c.epoch.Load(); {
	case err != nil:
		return fmt.Errorf("%s: read %s: %w", c.node.Name, at.key, err)
	case fields[at.field] != c.cells[at]:
		return fmt.Errorf("%s shows %v as %d in epoch %d, after acknowledging %d", c.node.Name, at, fields[at.field], view.Epoch.Number, c.cells[at])
	case view.Epoch.Number < before:
		return fmt.Errorf("%s went back from epoch %d to %d", c.node.Name, before, view.Epoch.Number)
	case view.Epoch.Number < c.staleBelow && !view.Stale:
		return fmt.Errorf("%s answered from the old epoch %d without saying that it was stale", c.node.Name, view.Epoch.Number)
	}
	c.epoch.Store(view.Epoch.Number)
	return nil
}

// serve writes, and reads back that write and an earlier one, until told to stop.
func (c *clerk) serve(ctx context.Context, stop *atomic.Bool) error {
	var written []cell
	for !stop.Load() {
		at, err := c.write(ctx)
		if err != nil {
			return err
		}
		written = append(written, at)
		if err := errors.Join(c.read(ctx, at), c.read(ctx, written[len(written)/2])); err != nil {
			return err
		}
	}
	return nil
}
