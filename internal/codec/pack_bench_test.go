package codec

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/lab/codectest"
)

const (
	importer    = clock.WriterID(0x9e3779b97f4a7c15)
	startMillis = 1_799_000_000_000
)

// otherFleet makes a run that is nothing like the workloads: n documents with
// one field each, written in no order.
func otherFleet(n int, key, value func(r *rand.Rand) string) crdt.Span {
	r := rand.New(rand.NewPCG(3, 3))
	keys := make([]string, n)
	for i := range keys {
		keys[i] = key(r)
	}
	slices.Sort(keys)
	var rows []byte
	for i, seq := range r.Perm(n) {
		incarnation := clock.Dot{Writer: clock.WriterID(1+r.IntN(20)) * importer, Seq: clock.Seq(r.IntN(1e6))}
		rows = crdt.AppendRow(rows, keys[i], &crdt.Entry{
			Incarnation: incarnation, Path: "\x00v", Kind: crdt.Value, Value: value(r), CausalContext: []clock.Dot{incarnation},
			Writer: importer, Seq: clock.Seq(seq + 1), Time: startMillis + int64(1000*seq+r.IntN(1000)),
		})
	}
	return crdt.Span{Writer: importer, To: clock.Seq(n), Rows: string(rows)}
}

func uuid(r *rand.Rand) string {
	return fmt.Sprintf("%08x-%04x-%04x-%04x-%012x", r.Uint32(), r.IntN(1<<16), r.IntN(1<<16), r.IntN(1<<16), r.Int64N(1<<48))
}
func orderKey(r *rand.Rand) string { return fmt.Sprint("order:", r.IntN(1e7)) }
func reading(r *rand.Rand) string  { return fmt.Sprintf("%.2f", 10*r.NormFloat64()) }
func product(r *rand.Rand) string  { return fmt.Sprintf(`"SKU-%d"`, 100_003*(1+r.IntN(300))%999_983) }
func date(r *rand.Rand) string {
	return time.UnixMilli(startMillis + r.Int64N(1e9)).UTC().Format(`"2006-01-02T15:04:05Z"`)
}

func countRows(s crdt.Span) (n int) {
	for r := wire.NewReader(s.Rows); r.Len() > 0; n++ {
		crdt.ReadRow(r, new(crdt.Entry))
	}
	return n
}

// BenchmarkPack measures the runs of one depot of 600 that was cut off for
// three hours, and some of other kinds. Making each of scatter's takes over a minute.
func BenchmarkPack(b *testing.B) {
	for _, c := range []struct {
		name, workload string
		pass           func(*codectest.Outage)
	}{
		{"steady", "freight", func(o *codectest.Outage) { o.Live(3, codectest.Steady) }},
		{"poisson", "freight", func(o *codectest.Outage) { o.Live(3, codectest.Poisson) }},
		{"played", "freight", func(o *codectest.Outage) { o.Play(3, false) }},
		{"net-effect", "freight", func(o *codectest.Outage) { o.Play(3, true) }},
		{"steady", "scatter", func(o *codectest.Outage) { o.Live(3, codectest.Steady) }},
		{"net-effect", "scatter", func(o *codectest.Outage) { o.Play(3, true) }},
		{"six-minutes", "large", func(o *codectest.Outage) { o.Live(0.1, codectest.Steady) }},
		{"six-minutes", "churn", func(o *codectest.Outage) { o.Live(0.1, codectest.Steady) }},
		{"steady", "churn", func(o *codectest.Outage) { o.Live(3, codectest.Steady) }},
	} {
		b.Run(c.workload+"/"+c.name, func(b *testing.B) {
			o := codectest.NewOutage(c.workload, 600, 10)
			c.pass(o)
			run, floor := o.Run(), o.Floor()
			b.ReportMetric(float64(measurePack(b, run))/float64(floor), "floors")
		})
	}
	b.Run("other/uuids", func(b *testing.B) { measurePack(b, otherFleet(10_000, uuid, uuid)) })
	b.Run("other/readings", func(b *testing.B) { measurePack(b, otherFleet(10_000, orderKey, reading)) })
	b.Run("other/products", func(b *testing.B) { measurePack(b, otherFleet(10_000, orderKey, product)) })
	b.Run("other/dates", func(b *testing.B) { measurePack(b, otherFleet(10_000, orderKey, date)) })
	b.Run("other/one-row", func(b *testing.B) { measurePack(b, otherFleet(1, orderKey, product)) })
	b.Run("other/ten-rows", func(b *testing.B) { measurePack(b, otherFleet(10, orderKey, product)) })
}

func measurePack(b *testing.B, run crdt.Span) (bytes int) {
	var packed string
	var packing time.Duration
	for b.Loop() {
		began := time.Now()
		packed = string(must(Pack(run)))
		packing += time.Since(began)
		if must(Unpack(packed, len(run.Rows))).Rows != run.Rows {
			b.Fatal("the run came back changed")
		}
	}
	rows := float64(countRows(run))
	b.ReportMetric(rows, "rows")
	b.ReportMetric(float64(len(packed)), "B-packed")
	b.ReportMetric(float64(packing)/float64(b.N)/rows, "pack-ns/row")
	b.ReportMetric(float64(b.Elapsed()-packing)/float64(b.N)/rows, "unpack-ns/row")
	return len(packed)
}
