package zonesim

import (
	"fmt"
	"runtime"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/codec"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/lab/simnet"
	"github.com/tidewater-freight/tideline/lab/workload"
)

// BenchmarkBystander times what the bookings of the contend workload cost a node that makes none, with homes and without.
// Four depots make them, in touch or apart. Give it one core: taskset -c 0 go test -run - -bench Bystander -benchtime 1x.
func BenchmarkBystander(b *testing.B) {
	for _, links := range []string{"in touch", "apart"} {
		for _, name := range []string{"contend", "homed"} {
			b.Run(links+"/"+name, func(b *testing.B) {
				for b.Loop() {
					s := found(b, 1, 5, simnet.LAN, time.Millisecond)
					s.roomy = true
					for _, d := range s.depots {
						d.stop(false)
					}
					s.converge(s.depots...)
					for _, d := range s.depots {
						s.must(d.open(d.Name, false))
					}
					s.converge(s.depots...)
					s.depots[4].standBy(b, s.book(name, s.depots[:4], links == "in touch"))
				}
			})
		}
	}
}

// book returns a span for each write. It bypasses the network, and hands each request straight to its bay's home, if that has one.
func (s *swarm) book(name string, depots []*depot, inTouch bool) (spans []crdt.Span) {
	w, err := workload.New(workload.Spec{Name: name, Seed: 1, Depots: len(depots), Docs: 75_000, Rate: 1})
	s.must(err)
	held := make([][]workload.Wish, len(depots))
	for step := int64(0); len(spans) < 20_000; step++ {
		i := int(step) % len(depots)
		wish, edit := w.Wish(i, step), api.Edit{Op: api.Put, IfAbsent: true, Doc: fmt.Appendf(nil, `{"berths":[1,2],"booking":%d}`, step)}
		if len(held[i]) >= w.BookingsHeld() {
			wish, edit, held[i] = held[i][0], api.Edit{Op: api.Delete, IfMatch: "*"}, held[i][1:]
		}
		at, prefix := depots[i], ""
		if w.Homed() {
			at = depots[w.HomeOf(wish.Bay)]
			prefix = api.ZonePrefix(at.Name)
		}
		var edits []api.Edit
		for _, berth := range wish.Berths {
			edit.Key = prefix + workload.BerthKey(wish.Bay, berth)
			edits = append(edits, edit)
		}
		if _, err := at.r.Homes().Write(ctx, edits, ""); api.CodeOf(err) == api.CodePreconditionFailed {
			continue
		} else if s.must(err); edit.Op == api.Put {
			held[i] = append(held[i], wish)
		}
		s.skew += time.Millisecond
		own := at.r.Store().TakeOwn()
		spans = append(spans, own...)
		for _, other := range depots {
			if inTouch && other != at && !w.Homed() {
				s.must(other.r.Store().Apply(own))
			}
		}
	}
	return spans
}

func (d *depot) standBy(b *testing.B, spans []crdt.Span) {
	report := func(unit string, work func()) {
		runtime.GC()
		began := processorTime()
		work()
		b.ReportMetric(float64((processorTime()-began).Microseconds())/float64(len(spans)), unit)
	}
	st := d.r.Store()
	report("apply-µs/write", func() {
		for some := range slices.Chunk(spans, 100) {
			d.s.must(st.Apply(some))
			d.get("any") // which waits for the verdicts
		}
	})
	report("fold-µs/write", func() {
		parent, m := st.Epoch()
		_, err := st.Fold(ctx, parent, epoch.Plan{Cut: st.Clock(), Voters: m.Voters, Format: m.Format, Time: m.Time})
		d.s.must(err)
	})
	var enc codec.Encoder
	bytes := 0
	for some := range slices.Chunk(spans, 100) {
		batch, err := enc.Append(nil, some)
		d.s.must(err)
		bytes += len(batch)
	}
	b.ReportMetric(float64(bytes)/float64(len(spans)), "B/write")
}

func processorTime() time.Duration {
	var u syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &u) // it cannot fail
	return time.Duration(u.Utime.Nano() + u.Stime.Nano())
}

// BenchmarkWrite times a grant at its home beside a plain write, with no disk to wait for.
func BenchmarkWrite(b *testing.B) {
	for _, prefix := range []string{"plain/", "@home/a/"} {
		b.Run(prefix, func(b *testing.B) {
			s := found(b, 1, 1, simnet.LAN, time.Millisecond)
			a := s.depots[0]
			s.must(a.open("a", false))
			s.roomy = true
			a.stop(false)
			a.start()
			for i := 0; b.Loop(); i++ {
				_, err := a.r.Homes().Write(ctx, []api.Edit{put(fmt.Sprint(prefix, i), `{"ship":"Ada"}`)}, "")
				s.must(err)
			}
		})
	}
}

// BenchmarkBusyKey times grants of one key, at the home and at a bystander. Those of a home that has restarted since the last epoch wait for its earlier ones.
func BenchmarkBusyKey(b *testing.B) {
	for _, op := range []api.Op{api.Patch, api.Increment, api.Delete} {
		for _, restarted := range []bool{false, true} {
			b.Run(fmt.Sprint(op, "/restarted ", restarted), func(b *testing.B) {
				s := found(b, 1, 3, simnet.LAN, time.Millisecond)
				a, bystander := s.depots[0], s.depots[1]
				s.must(a.open("a", false))
				s.roomy = true
				a.stop(false)
				bystander.stop(false)
				if s.converge(s.depots...); !restarted {
					s.compact(a)
					s.converge(s.depots...)
				}
				for i := 0; b.Loop(); i++ {
					e := api.Edit{Op: op, Key: crane, Doc: fmt.Appendf(nil, `{"n":%d}`, i+1)}
					if op == api.Delete {
						e = []api.Edit{take(crane, `{"ship":"Ada"}`), release(crane)}[i%2]
					}
					_, err := a.r.Homes().Write(ctx, []api.Edit{e}, "")
					s.must(err)
				}
				bystander.standBy(b, a.r.Store().TakeOwn())
			})
		}
	}
}
