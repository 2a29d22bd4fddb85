package overlay

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/codec/inplace"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

type oneEpoch struct{ keyList }

func (oneEpoch) Hold(epoch.ID) func()          { return func() {} }
func (e oneEpoch) Keys(epoch.ID) (Keys, error) { return e.keyList, nil }

// editsOf has a writer set two fields of the hot key, and of about so many others.
func editsOf(w clock.WriterID, keys keyList, hot, count int) crdt.Span {
	r, places := rand.New(rand.NewPCG(uint64(w), 1)), []int{hot}
	for range count {
		places = append(places, r.IntN(len(keys)))
	}
	slices.Sort(places)
	var rows []byte
	for _, place := range slices.Compact(places) {
		for _, path := range []crdt.Path{"\x00bay", "\x00weight"} {
			seq := 1 + r.IntN(500_000)
			rows = crdt.AppendRow(rows, keys[place], &crdt.Entry{Path: path, Kind: crdt.Value, Writer: w, Seq: clock.Seq(seq), Time: int64(20*seq + r.IntN(200)), Value: fmt.Sprint(r.IntN(9999))})
		}
	}
	return crdt.Span{Writer: w, To: 500_000, Rows: string(rows)}
}

// BenchmarkKept reads as many kept rows as a return brings at full size: 3.6 million, and 50 million. Its keys are in memory.
func BenchmarkKept(b *testing.B) {
	const hot = 1_500_000
	keys := make(keyList, 3_000_000)
	for i := range keys {
		keys[i] = fmt.Sprintf("lot-%07d", i)
	}
	for _, c := range []struct {
		name       string
		runs, keys int
	}{{"freight", 600, 3000}, {"scatter", 600, 42_000}} {
		b.Run(c.name, func(b *testing.B) {
			disk, lock, err := vfs.OS(b.TempDir())
			must(b, err)
			defer func() { must(b, lock.Close()) }()
			open := func() *Overlay {
				o, _, err := Open(disk, "overlay", nil, Options{Epochs: oneEpoch{keys}})
				must(b, err)
				o.SetEpoch(epoch.ID{})
				return o
			}
			o := open()
			defer o.Close()
			var runs []Run
			for depot := range c.runs {
				part, rest := inplace.Pack(editsOf(benchWriter(depot), keys, hot, c.keys), keys)
				if runs = append(runs, Run{Span: rest, InPlace: part, Next: func() (string, error) { return "", nil }}); len(runs) == 30 {
					in, err := o.Ingest(b.Context(), runs, func(crdt.Doc) {})
					must(b, err)
					must(b, (Ingestions{in}).Commit(func() error { return Ingestions{in}.Apply(nil) }))
					in.Close()
					runs = nil
				}
			}
			v := o.View()
			defer v.Close()
			measure := func(name string, work func()) {
				b.Run(name, func(b *testing.B) {
					for b.Loop() {
						work()
					}
					must(b, err)
					b.ReportMetric(float64(o.Stats().MemBytes)/1e6, "MB-held")
				})
			}
			measure("any-key", func() { _, err = v.Get(keys[rand.IntN(len(keys))]) })
			measure("hot-key", func() { _, err = v.Get(keys[hot]) })
			measure("reopen", func() { open().Close() })
			measure("scan", func() {
				for _, failure := range v.Docs(b.Context(), "") {
					err = failure
				}
			})
		})
	}
}
