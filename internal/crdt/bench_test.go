package crdt

import (
	"fmt"
	"runtime"
	"runtime/metrics"
	"slices"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

func benchmarkRead(b *testing.B, r *replica) {
	entries, state := r.entries("k"), new(State)
	for b.Loop() {
		state.Resolve(entries, r).JSON()
	}
	b.ReportMetric(float64(len(entries)), "entries")
}

// feed gives one replica all the changes, without the cost of healing the whole swarm.
func (s *swarm) feed(to *replica) {
	for _, from := range s.replicas {
		s.send(from, to, from.writer, true)
	}
}

func BenchmarkReadAnOrdinaryDocument(b *testing.B) {
	s := newSwarm(&testing.T{}, 1, 1)
	r := s.replicas[0]
	s.must(r, Put, `{"a":1,"b":2,"c":3,"d":4,"e":5,"f":6,"g":7,"h":8,"i":9,"j":10,"k":11,"n":0}`)
	s.compact(r)
	s.must(r, Patch, `{"a":2,"b":3}`)
	s.must(r, Increment, `{"n":1}`)
	benchmarkRead(b, r)
}

// Each of 600 depots writes one field and increments another, none having seen the rest.
func BenchmarkReadACrowdedDocument(b *testing.B) {
	s := newSwarm(&testing.T{}, 1, 600)
	first := s.replicas[0]
	s.must(first, Put, `{}`)
	for i, r := range s.replicas {
		s.send(first, r, first.writer, true)
		s.must(r, Patch, fmt.Sprintf(`{"f":%d}`, i))
		s.must(r, Increment, `{"n":1}`)
	}
	s.feed(first)
	b.Run("in the overlay", func(b *testing.B) { benchmarkRead(b, first) })
	s.compact(first)
	for _, r := range s.replicas {
		r.adopt(s.newest)
		s.withdraw(r, "k")
		s.closeTotals(r)
	}
	s.feed(first)
	s.compact(first)
	b.Run("two epochs later", func(b *testing.B) { benchmarkRead(b, first) })
}

// Each of 600 depots has written one member of an object, none having seen the rest. One of them writes it again.
func BenchmarkWriteACrowdedDocument(b *testing.B) {
	const whole = `{"ship":"Bea","cargo":{"tons":%d}}`
	for name, c := range map[string]struct {
		op   Op
		body string
	}{"patch": {Patch, `{"cargo":{"tons":%d}}`}, "put": {Put, whole}} {
		s := newSwarm(&testing.T{}, 1, 600)
		first := s.replicas[0]
		s.must(first, Put, fmt.Sprintf(whole, -1))
		for i, r := range slices.Backward(s.replicas) {
			s.send(first, r, first.writer, true)
			s.must(r, c.op, fmt.Sprintf(c.body, i))
		}
		s.feed(first)
		entries, state := first.entries("k"), new(State)
		edit, _ := ParseEdit(c.op, fmt.Appendf(nil, c.body, 600))
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				_, _ = NewChange(false).Edit("k", state.Resolve(entries, first), edit, Author{Dot: clock.Dot{Writer: first.writer, Seq: 9}, Time: 1e12})
			}
			b.ReportMetric(float64(len(entries)), "entries")
		})
	}
}

// Two depots take turns to claim and release one key, 500 times each.
func BenchmarkReadAMuchClaimedDocument(b *testing.B) {
	s := newSwarm(&testing.T{}, 1, 2)
	for i := range 1000 {
		r := s.replicas[i%2]
		s.mustClaim(r, Put, `{"by":"someone"}`)
		s.mustClaim(r, Delete, ``)
		s.feed(s.replicas[1-i%2])
	}
	benchmarkRead(b, s.replicas[0])
}

// Two halves of a split swarm have each claimed and released the same 1,000 keys, in pairs.
func BenchmarkReplayAfterASplit(b *testing.B) {
	const txns = 50_000
	var sides [2][]Entry
	for side := range sides {
		w := clock.WriterID(side + 1)
		last := map[int]clock.Dot{}
		for i := range clock.Seq(txns) {
			rec := record{id: clock.Dot{Writer: w, Seq: i + 1}, last: i + 1, time: int64(i)}
			for _, k := range []int{int(i) % 1000, int(i*7+1) % 1000} {
				p := part{key: fmt.Sprint("key/", k), paths: []Path{""}}
				if before, ok := last[k]; ok {
					p.follows = []clock.Dot{before}
					rec.after = append(rec.after, dependency{before, before.Seq, mustStand})
				}
				rec.parts, last[k] = append(rec.parts, p), rec.id
			}
			sides[side] = append(sides[side], rec.entry())
		}
	}
	nothing := func(string) ([]Entry, error) { return nil, nil }
	var replay *Replay
	for b.Loop() {
		replay = NewReplay(clock.Vector{})
		_, _ = replay.Add(sides[1], clock.Vector{2: txns}, nothing)
		_, _ = replay.Add(sides[0], clock.Vector{1: txns, 2: txns}, nothing)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N)/(2*txns), "ns/txn")

	with := heapInUse()
	runtime.KeepAlive(replay)
	without := heapInUse()
	runtime.KeepAlive(sides)
	b.ReportMetric((with[0]-without[0])/(2*txns), "bytes/txn")
	b.ReportMetric((with[1]-without[1])/(2*txns), "scanned-bytes/txn")
}

// BenchmarkReplayOfPlainWrites has transactions with no condition, such as create a deleted key again.
func BenchmarkReplayOfPlainWrites(b *testing.B) {
	const txns, keys = 100_000, 10_000
	var records []Entry
	for i := range clock.Seq(txns) {
		rec := record{id: clock.Dot{Writer: 1, Seq: i + 1}, last: i + 1, time: int64(i), parts: []part{{key: fmt.Sprint("key/", i%keys)}}}
		rec.after = []dependency{{Dot: clock.Dot{Writer: 2, Seq: i + 1}}}
		records = append(records, rec.entry())
	}
	for b.Loop() {
		_, _ = NewReplay(clock.Vector{}).Add(records, clock.Vector{1: txns, 2: txns}, func(string) ([]Entry, error) { return nil, nil })
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N)/txns, "ns/txn")
}

// heapInUse returns the live bytes, and how many of them the collector must look through.
func heapInUse() [2]float64 {
	runtime.GC()
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/heap:bytes"}}
	metrics.Read(samples)
	return [2]float64{float64(samples[0].Value.Uint64()), float64(samples[1].Value.Uint64())}
}
