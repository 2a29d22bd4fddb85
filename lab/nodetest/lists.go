package nodetest

import (
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/daemon/node"
	"github.com/tidewater-freight/tideline/internal/storage/segment"
)

// Change names one by a writer that no node is.
func Change(writer, seq int) clock.Dot {
	return clock.Dot{Writer: clock.WriterID(writer), Seq: clock.Seq(seq)}
}

// Supersede puts values straight into a node's list, as a sift does.
func Supersede(t testing.TB, n *node.Node, values ...segment.Value) {
	t.Helper()
	lists := n.Lists().Aside
	for i := range values {
		values[i].Keep = lists.KeepFor
	}
	if err := lists.AddUnshared(lists.Superseded(), values); err != nil {
		t.Fatal(err)
	}
}

// OnLoop returns what a function does on a node's loop.
func OnLoop[T any](t testing.TB, n *node.Node, f func() T) (result T) {
	t.Helper()
	if err := n.Lists().OnLoop(t.Context(), func() { result = f() }); err != nil {
		t.Fatal(err)
	}
	return result
}

// IsKept reports whether a node's superseded values are on enough disks to be withdrawn.
func IsKept(t testing.TB, n *node.Node) bool {
	t.Helper()
	lists := n.Lists().Aside
	return OnLoop(t, n, func() bool { return lists.Kept(lists.Superseded()) })
}
