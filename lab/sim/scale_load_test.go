package sim_test

import (
	"bytes"
	"encoding/json"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/storage/importer"
	"github.com/tidewater-freight/tideline/lab/workload"
)

// firstDocuments keeps the four busy fields and one other. The long texts never
// change, so no difference carries them, and they would not fit in memory.
func (s *swarm) firstDocuments(yield func(importer.Document, error) bool) {
	for i := range s.work.Depots * s.work.Docs {
		doc := workload.Doc{Depot: int32(i / s.work.Docs), Number: int32(i % s.work.Docs)}
		short, _, _ := bytes.Cut(s.work.AppendDocument(nil, doc), []byte(`,"containers"`))
		if !yield(importer.Document{Key: s.work.Key(doc), Doc: append(short, '}')}, nil) {
			return
		}
	}
}

func (d *depot) write(w workload.Write) {
	s := d.s
	edit := api.Edit{Op: api.Op(w.Op), Key: s.work.Key(w.Doc), Doc: s.work.Body(w)}
	if _, err := d.replica.Front().Write(s.t.Context(), []api.Edit{edit}, ""); err != nil {
		s.t.Fatalf("%s refused to %s %s: %v", d.Name, edit.Op, edit.Key, err)
	}
	if w.Op == workload.Increment {
		s.moves[w.Doc] += w.By
	}
}

// playUntil has every depot write the net effect of so many hours at once, as far as it has yet to.
func (s *swarm) playUntil(hours float64) {
	end := int64(hours * float64(s.work.WritesPerHour()))
	for _, d := range s.depots {
		for _, w := range s.work.NetEffect(d.index, d.written, end) {
			d.write(w)
		}
		d.written = end
	}
}

// startLoad has every depot write and read at the workload's rate, while s.loaded.
func (s *swarm) startLoad() {
	s.loaded = true
	for _, d := range s.depots {
		d.startLoad()
	}
}

func (d *depot) startLoad() {
	s := d.s
	period := time.Second / time.Duration(s.work.Rate)
	var step func()
	step = func() {
		if !s.loaded {
			return
		}
		d.write(s.work.Write(d.index, d.written))
		d.moves(s.work.Read(d.index, d.written))
		d.written++
		s.maybeProbe(d)
		d.After(period, step)
	}
	d.After(time.Duration(s.world.Rand().Int64N(int64(period))), step)
}

// moves reads a document's counter.
func (d *depot) moves(doc workload.Doc) int64 {
	key := d.s.work.Key(doc)
	got, _, err := d.replica.Front().Get(d.s.t.Context(), key)
	var fields struct{ Moves int64 }
	if err == nil {
		err = json.Unmarshal(got.Doc, &fields)
	}
	if err != nil {
		d.s.t.Fatalf("%s refused to read %s: %v", d.Name, key, err)
	}
	return fields.Moves
}

// audit reads the documents at one depot that returned. Equal digests extend
// what it finds to all the others.
func (s *swarm) audit() {
	ctx, witness := s.t.Context(), s.away[0]
	var total int64
	for doc, want := range s.moves {
		if got := witness.moves(doc); got != want {
			s.t.Errorf("%s counts %d moves, want %d", s.work.Key(doc), got, want)
		}
		total += want
	}
	if page, err := witness.replica.Front().Quarantine(ctx, api.Query{Limit: 10}); err != nil || len(page.Entries) > 0 {
		s.t.Errorf("quarantine holds %+v, error %v", page.Entries, err)
	}
	each := make([]string, len(s.depots))
	s.inParallel(func(d *depot) {
		got, err := d.replica.Front().Digest(ctx)
		if each[d.index] = got.Digest; err != nil {
			s.t.Errorf("digest of %s: %v", d.Name, err)
		}
	})
	digests := slices.Compact(each)
	if len(digests) != 1 {
		s.t.Errorf("digests differ: %v", digests)
	}
	s.logf("audited %d increments on %d documents, the quarantine, and %d digests", total, len(s.moves), len(s.depots))
}
