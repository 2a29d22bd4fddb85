package e2e

import (
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/client"
	"github.com/tidewater-freight/tideline/internal/dev/swarm"
)

var benchRecords = flag.Int("records", 10_000_000, "how many records a key's history is read from among")

type auditedSwarm struct {
	*swarm.Swarm
	b *testing.B
}

// startAudited has a history under on/, and none under no/. Its first depot is no keeper.
func startAudited(b *testing.B) auditedSwarm {
	s := auditedSwarm{b: b}
	binary, err := build()
	s.must(err)
	s.Swarm, err = swarm.Start(b.Context(), swarm.Config{Binary: binary, Nodes: 3, Dir: b.TempDir()})
	s.must(err)
	b.Cleanup(s.Close)
	for _, n := range s.Nodes()[1:] {
		n.Kill()
		n.Args = []string{"--keeper"}
		s.must(n.Start(b.Context()))
	}
	s.must(swarm.Converge(b.Context(), s.Nodes()))
	_, err = s.Nodes()[0].Client.PutHistory(b.Context(), "all", api.HistorySpec{Prefix: "on/", Keep: "43800h"})
	s.must(err)
	return s
}

func (s auditedSwarm) must(err error) {
	s.b.Helper()
	if err != nil {
		s.b.Fatal(err)
	}
}

// repeat calls a function with each number up to a count, from so many clients.
func (s auditedSwarm) repeat(clients, count int, do func(i int) error) {
	var next atomic.Int64
	var group errgroup.Group
	for range clients {
		group.Go(func() (err error) {
			for i := int(next.Add(1)); i <= count && err == nil; i = int(next.Add(1)) {
				err = do(i - 1)
			}
			return err
		})
	}
	s.must(group.Wait())
}

func (s auditedSwarm) awaitShared() {
	s.must(swarm.Await(s.b.Context(), s.Nodes(), func(status api.Status) bool { return status.Unshared.Records+status.Unshared.Files == 0 }))
}

// used is the processor time of some nodes, in microseconds.
func (s auditedSwarm) used(nodes []*swarm.Node) (micros float64) {
	for _, n := range nodes {
		process, err := procfs.NewProc(n.PID())
		s.must(err)
		stat, err := process.Stat()
		s.must(err)
		micros += stat.CPUTime() * 1e6
	}
	return micros
}

// manifest has about 300 bytes.
func manifest(i int) []byte {
	return fmt.Appendf(nil, `{"ship":"MV %x","from":"NOOSL","to":"NLRTM","kg":%d,"seal":"%x","customer":"customer-%d","state":"loaded","bay":%d,`+
		`"goods":"pallets of frozen fish, to be kept below minus eighteen degrees","booking":"%x","remark":"inspected at the gate, with no damage found"}`,
		rand.Uint32(), rand.IntN(30_000), rand.Uint64(), i%1000, i%40, rand.Uint64())
}

// BenchmarkARecordedWrite patches one field of documents with a history and without, in turns.
func BenchmarkARecordedWrite(b *testing.B) {
	const docs = 5000
	s, ctx := startAudited(b), b.Context()
	at := s.Nodes()[0].Client
	for _, prefix := range []string{"on/", "no/"} {
		s.repeat(32, docs, func(i int) error {
			_, err := at.Put(ctx, fmt.Sprint(prefix, i), json.RawMessage(manifest(i)))
			return err
		})
	}
	_, err := swarm.Compact(ctx, s.Nodes())
	s.must(err)
	for _, load := range []struct{ clients, writes int }{{1, 3000}, {32, 40_000}} {
		for round := range 6 {
			prefix := []string{"no/", "on/"}[round%2]
			began, own, all := time.Now(), s.used(s.Nodes()[:1]), s.used(s.Nodes())
			s.repeat(load.clients, load.writes, func(i int) error {
				_, err := at.Patch(ctx, fmt.Sprint(prefix, rand.IntN(docs)), object{"kg": i}, client.Actor("the mate"))
				return err
			})
			took, n := time.Since(began), float64(load.writes)
			s.awaitShared()
			fmt.Printf("%s %2d clients: %6.0f writes/s, %4.0f µs of processor at the node, %4.0f in all\n", prefix, load.clients, n/took.Seconds(), (s.used(s.Nodes()[:1])-own)/n, (s.used(s.Nodes())-all)/n)
		}
	}
}

// BenchmarkOneKeysHistory reads keys that have 100 records each, spread over all the segments.
func BenchmarkOneKeysHistory(b *testing.B) {
	s, ctx, keys := startAudited(b), b.Context(), *benchRecords/100
	s.repeat(4, *benchRecords/api.MaxBatchEdits, func(batch int) error {
		edits := make([]api.Edit, api.MaxBatchEdits)
		for i := range edits {
			n := batch*len(edits) + i
			if edits[i] = (api.Edit{Op: api.Patch, Key: fmt.Sprint("on/", n%keys), Doc: fmt.Appendf(nil, `{"kg":%d}`, n)}); n < keys {
				edits[i].Doc = manifest(n)
			}
		}
		_, err := s.Nodes()[0].Client.Batch(ctx, edits)
		return err
	})
	s.awaitShared()
	for _, n := range s.Nodes()[:2] {
		var took []time.Duration
		for range 200 {
			began := time.Now()
			all, err := n.Client.History(ctx, fmt.Sprint("on/", rand.IntN(keys)))
			if took = append(took, time.Since(began)); err != nil || len(all.Records) != 100 {
				b.Fatalf("%d records: %v", len(all.Records), err)
			}
		}
		slices.Sort(took)
		status, err := n.Client.Status(ctx)
		s.must(err)
		_, bytes, _ := filesOf(n) // some may have gone meanwhile
		fmt.Printf("at %s, with %d segments and %d MB: %v at the median, %v at the 99th percentile\n", n.Name, status.Files.Held, bytes>>20, took[100], took[197])
	}
}
