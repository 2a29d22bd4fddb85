package fleet

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/replica/roster"
	"github.com/tidewater-freight/tideline/internal/storage/store"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

// age gives a new swarm the past of the made-up sites: their writers, the introductions of those, and a cut for each hour.
// They have changed no document. It makes one epoch of it all, and seats a second voter, or else each node would keep its snapshot twice.
func (s *Scenario) age(ctx context.Context, st *store.Store, now time.Time) error {
	id, parent := st.Epoch()
	second := roster.Member{Name: s.nameOf(secondVoter), Writer: roster.Writer(3 * founder), Votes: true, Format: parent.Format}
	cuts, spans, err := s.past(parent.Cuts.Encoded(parent.Cuts.Len()), len(parent.Cut), now)
	if err == nil {
		parent.Cuts, err = crdt.DecodeCuts(cuts) // as if each hour had been an epoch
	}
	key, listing := second.Introduction()
	listed, listErr := creation(clock.Dot{Writer: 3 * founder, Seq: 2}, key, listing, now)
	named, nameErr := introduction(3*founder, second.Name, now)
	if err = errors.Join(err, listErr, nameErr); err == nil {
		err = st.Apply(append(spans, named, listed))
	}
	if err == nil {
		plan := nextPlan(st, now)
		plan.Voters = append(slices.Clip(plan.Voters), epoch.Voter{Name: second.Name, Writer: 3 * founder})
		id, err = st.Fold(ctx, id, plan)
	}
	if err != nil {
		return err
	}
	snap, err := st.Shelf().Open(id)
	if err != nil {
		return err
	}
	return moveTo(ctx, st, snap)
}

// past adds a step for each hour to the encoding of some cuts, which have so many writers: see docs/formats/snapshot.md. It also returns each new writer's changes.
func (s *Scenario) past(first string, ended int, now time.Time) (cuts string, spans []crdt.Span, err error) {
	const hoursPerStart = 30 * 24
	encoded, random := []byte(first), rand.New(rand.NewPCG(s.Seed, 0))
	for hour := range 24 * s.AgeDays * min(s.Writers, 1) {
		if hour%hoursPerStart != 0 {
			encoded = append(encoded, 0)
		} else {
			encoded = wire.AppendUvarint(encoded, uint64(s.Writers))
			for site := range s.Writers {
				span, err := introduction(clock.WriterID(random.Uint64()|1), fmt.Sprint("past-", site), now)
				if err != nil {
					return "", nil, err
				}
				span.To = 0 // the first hour has that change too
				encoded, spans = wire.AppendUint64(encoded, uint64(span.Writer)), append(spans, span)
			}
		}
		busy := spans[len(spans)-s.Writers:]
		encoded = wire.AppendUvarint(append(encoded, 0), uint64(ended+len(spans)-len(busy)-1))
		for i := range busy {
			by := 1 + uint64((0.5+random.Float64())*s.Rate*3600)
			encoded, busy[i].To = wire.AppendUvarint(encoded, by), busy[i].To+clock.Seq(by)
		}
	}
	return string(encoded), spans, nil
}

func introduction(w clock.WriterID, name string, now time.Time) (crdt.Span, error) {
	key, doc := view.Introduction(w, name)
	return creation(clock.Dot{Writer: w, Seq: 1}, key, doc, now)
}

// creation is the change that makes a document.
func creation(change clock.Dot, key string, doc []byte, now time.Time) (crdt.Span, error) {
	entries, err := crdt.Import(doc, change, now.UnixMilli())
	var rows []byte
	for i := range entries {
		rows = crdt.AppendRow(rows, key, &entries[i])
	}
	return crdt.Span{Writer: change.Writer, From: change.Seq - 1, To: change.Seq, Rows: string(rows)}, err
}
