//go:build unix

package store_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/store"
	"github.com/tidewater-freight/tideline/lab/codectest"
)

// BenchmarkRestart gives the processor time from a start to the first read, after a kill at the worst
// moment: the log has a full memtable of 600 writers' changes. Run it with -benchtime 1x.
func BenchmarkRestart(b *testing.B) {
	for _, scatter := range []bool{false, true} {
		b.Run(fmt.Sprint("scatter=", scatter), func(b *testing.B) {
			check := func(err error) {
				if err != nil {
					b.Fatal(err)
				}
			}
			disk, lock, err := vfs.OS(b.TempDir())
			check(err)
			_, err = store.Init(b.Context(), plainConfig(disk, 1), epoch.Hash{1}, func(func(crdt.Doc, error) bool) {}, founder)
			check(err)
			s, err := store.Open(b.Context(), plainConfig(disk, 2))
			check(err)
			var depots [600]*codectest.Depot
			for i := range depots {
				depots[i] = codectest.NewDepot(i, len(depots))
				depots[i].Scatter = scatter
			}
			changes := 0
			for !s.CheckpointDue() {
				var batch [200]crdt.Span
				for i := range batch {
					batch[i] = depots[changes%len(depots)].Edit(int64(changes / 30))
					changes++
				}
				check(s.Apply(batch[:]))
			}
			check(errors.Join(s.Sync(), s.Close())) // which makes no checkpoint

			took := processorTime(func() {
				s, err = store.Open(b.Context(), plainConfig(disk, 3))
				check(err)
				v, err := s.View()
				check(err)
				v.Close()
			})
			b.ReportMetric(took.Seconds(), "s-to-answer")
			b.ReportMetric(float64(changes), "changes")
			check(errors.Join(s.Close(), lock.Close()))
		})
	}
}
