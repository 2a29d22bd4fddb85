package catchup

import (
	"maps"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/host"
)

// A writer's first change names its depot, and may be part of a backlog that takes hours to cross a thin link. A joining
// node must wait for every writer that may be its own depot's. So it, and the neighbours that tell it what is on offer,
// ask those that hold such changes whose they are.

const (
	// askAuthorsEvery spaces the questions, and maxAuthors bounds the writers in one.
	askAuthorsEvery = time.Second
	maxAuthors      = 1024
)

// hearsay is what neighbours have said, in this epoch, of writers whose first change has yet to come.
type hearsay struct {
	depotOf map[clock.WriterID]string
	askedAt time.Time
}

// mayBeBy is the part of some changes that is not known to be another depot's than this.
func (t *Tracker) mayBeBy(depot string, changes clock.Vector) clock.Vector {
	mayBe := func(name string) bool { return name == "" || name == depot }
	part := t.store.WrittenBy(changes, mayBe)
	maps.DeleteFunc(part, func(w clock.WriterID, _ clock.Seq) bool { return !mayBe(t.hearsay.depotOf[w]) })
	return part
}

// askForAuthors asks about the nameless writers that neighbours have on offer.
func (t *Tracker) askForAuthors() {
	if t.since(t.hearsay.askedAt) < askAuthorsEvery {
		return
	}
	nameless, asks := t.mayBeBy("", t.relay.Offers()), map[host.Link]whose{}
	for have, gaps := range t.relay.Gaps() {
		for _, gap := range gaps {
			if nameless[have.Writer] > 0 && len(asks[gap.Link]) < maxAuthors {
				asks[gap.Link] = append(asks[gap.Link], have.Writer)
			}
		}
	}
	t.hearsay.askedAt = t.host.Now()
	for _, n := range t.mesh.Neighbours() {
		if len(asks[n.Link]) > 0 {
			t.send(n.Link, asks[n.Link].encode())
		}
	}
}

// tellAuthors answers only from what this node holds.
func (t *Tracker) tellAuthors(link host.Link, writers whose) {
	v, err := t.store.RawView()
	if err != nil {
		return // it will be asked again
	}
	defer v.Close()
	var known authors
	for _, w := range writers {
		if depot, err := v.NodeOf(w); err == nil && depot != "" {
			known = append(known, author{w, depot})
		}
	}
	if len(known) > 0 {
		t.send(link, known.encode())
	}
}

func (t *Tracker) hearAuthors(told authors) {
	offers := t.relay.Offers()
	for _, a := range told {
		if offers[a.writer] > 0 {
			t.hearsay.depotOf[a.writer] = a.depot
		}
	}
}
