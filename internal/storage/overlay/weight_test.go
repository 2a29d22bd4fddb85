package overlay

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/lab/memfs"
)

// testPiece is large enough that only one row in four is sampled.
const testPiece = 128 << 10

// pour has writer 1 set keys in turn, one a change, tending the overlay as a store would.
func pour(t testing.TB, o *Overlay, changes, keys, valueBytes int) {
	value := strings.Repeat("x", valueBytes)
	for i := range changes {
		must(t, o.Apply([]crdt.Span{set(1, clock.Seq(i+1), value, pouredKey(i%keys))}))
		if o.Full() {
			o.Freeze(uint64(i))
			_, err := o.Flush(t.Context())
			must(t, errors.Join(err, o.Merge(t.Context())))
		}
	}
}

// pouredKey scatters the keys, so that every table spans them all.
func pouredKey(i int) string { return fmt.Sprintf("%08x", uint32(i)*2654435761) }

// drain returns the size of each of writer 1's runs.
func drain(t *testing.T, o *Overlay) (sizes []int) {
	v := o.View()
	defer v.Close()
	for at := clock.Seq(0); at < v.Seq(1); {
		runs, err := v.Runs(t.Context(), inWriterOrder(clock.Vector{1: at}))
		must(t, err)
		at, sizes = runs[0].To, append(sizes, len(runs[0].Rows))
	}
	return sizes
}

func TestALargeBacklogComesInPieces(t *testing.T) {
	fs, opts := memfs.New(1), Options{PieceBytes: testPiece, MergeTables: 2}
	o, _, err := Open(fs, "overlay", nil, opts)
	must(t, err)
	pour(t, o, 20_000, 20_000, 100)
	o.Close()
	o, _, err = Open(fs, "overlay", nil, opts) // the weights must outlast a restart
	must(t, errors.Join(err, o.Merge(t.Context())))
	defer o.Close()

	sizes := drain(t, o)
	for _, size := range sizes {
		if len(sizes) < 16 || size < testPiece/2 || size > testPiece*5/4 {
			t.Fatalf("runs of %v bytes, with a budget of %d", sizes, testPiece)
		}
	}
}

func TestRewritingStillShrinksToOneRun(t *testing.T) {
	const keys = 700 // three quarters of a piece
	o := openEmpty(t, Options{PieceBytes: testPiece})
	pour(t, o, 30*keys, keys, 100)
	o.Freeze(0)
	_, err := o.Flush(t.Context())
	must(t, err)
	if sizes, tables := drain(t, o), o.Stats().Tables; len(sizes) != 1 || tables > 6 {
		t.Errorf("runs of %v bytes, from %d tables", sizes, tables)
	}
}

func TestPrintsRuleOutOtherTables(t *testing.T) {
	o := openEmpty(t, Options{PieceBytes: testPiece})
	pour(t, o, 10_000, 10_000, 100)
	v := o.acquire()
	defer v.release()
	reads := 0
	for i := range 1000 {
		for _, l := range v.layers {
			g := new(getter)
			must(t, l.table.get(g, pouredKey(i), &window{}))
			reads += min(1, len(g.block))
		}
	}
	if len(v.layers) < 10 || reads < 1000 || reads > 1050 {
		t.Errorf("1,000 keys took %d reads in %d tables", reads, len(v.layers))
	}
}

// BenchmarkGetAfterImport reads from 1.5 GiB that one writer has imported.
func BenchmarkGetAfterImport(b *testing.B) {
	const keys, valueBytes = 1536 << 10, 1 << 10
	fs, lock, err := vfs.OS(b.TempDir())
	must(b, err)
	defer lock.Close()
	o, _, err := Open(fs, "overlay", nil, Options{})
	must(b, err)
	defer o.Close()
	pour(b, o, keys, keys, valueBytes)
	v := o.View()
	defer v.Close()
	for i := 0; b.Loop(); i++ {
		_, err := v.Get(pouredKey(i * 7919 % keys))
		must(b, err)
	}
	b.ReportMetric(float64(o.Stats().Tables), "tables")
	b.ReportMetric(float64(o.Stats().MemBytes>>20), "MiB")
}
