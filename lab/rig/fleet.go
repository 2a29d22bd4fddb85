package rig

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/lab/workload"
)

// A fleet makes up the entries that 600 stores would make of the workload's writes.
//
// It departs from them in two ways. A stretch has only each depot's last write of a field, so causal
// contexts are shorter than they would be. And a depot in touch never withdraws a value that lost a race.
type fleet struct {
	*Rig
	owners  []*owner
	closing [Depots]closer
}

// An owner is the history of one depot's documents. Owners share nothing, so they are played side by side.
type owner struct {
	standing     map[place][]version     // what no depot in touch has replaced, oldest first
	atLeaving    map[place][]version     // what the others last saw
	named        map[valueID][]clock.Dot // the causal contexts of the values that no epoch holds
	incarnations map[int32]clock.Dot
	totals       map[totalID]total // those that have not been closed
	sums         map[int32]int64   // all that has been added to each counter
}

// A place is a field of a document. Beside those that patches set, these three count as fields.
type place struct {
	number int32
	field  uint8
}

const (
	counterField = uint8(workload.Fields) + iota
	birthField
	endField
)

type version struct {
	clock.Dot
	time int64
}

type valueID struct {
	place
	depot int16
}

const spreadMs = 1000 * workload.SpreadSeconds

type totalID struct {
	number, depot int32
	tag           clock.Seq
}

type total struct{ count, sum int64 }

// A lastWrite is what one depot did to a place in a stretch.
type lastWrite struct {
	place
	depot       int16
	value       workload.Value
	index, time int64
	total
	tag clock.Seq
}

// A stretch is some depots' writes in [from, to).
type stretch struct {
	of       func(depot int) bool
	from, to int64
	// folded says that an epoch follows at once. The depots close their totals, and replaced values are left out.
	folded bool
	// alone says that each depot is cut off. Its beaten values are left out, as its sift would withdraw them.
	alone bool
}

var importer = clock.Dot{Writer: 1, Seq: 1}

func writerOf(depot int) clock.WriterID { return clock.WriterID(uint64(depot+1) * 0x9e3779b97f4a7c15) }

// seqOf numbers a write's change. One number is left at the end of each hour, for the change that closes totals.
func (r *Rig) seqOf(write int64) clock.Seq {
	return clock.Seq(write + 1 + write/r.work.WritesPerHour())
}

func newFleet(r *Rig) *fleet {
	f := &fleet{Rig: r}
	for range Depots {
		f.owners = append(f.owners, &owner{
			standing: map[place][]version{}, named: map[valueID][]clock.Dot{},
			incarnations: map[int32]clock.Dot{}, totals: map[totalID]total{}, sums: map[int32]int64{},
		})
	}
	return f
}

// forEachDepot uses every processor.
func (r *Rig) forEachDepot(do func(depot int) error) error {
	var g errgroup.Group
	g.SetLimit(runtime.GOMAXPROCS(0))
	for depot := range Depots {
		g.Go(func() error {
			if err := r.ctx.Err(); err != nil {
				return err
			}
			return do(depot)
		})
	}
	return g.Wait()
}

// play returns a span for each depot of a stretch.
func (f *fleet) play(s stretch) ([]crdt.Span, error) {
	writes := make([][Depots][]lastWrite, Depots) // by writer, and then by owner
	err := f.forEachDepot(func(depot int) error {
		if s.of(depot) {
			writes[depot] = f.lastWrites(depot, s)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	rows := make([][Depots]string, Depots) // likewise
	err = f.forEachDepot(func(owner int) error {
		var all []lastWrite
		for depot := range writes {
			all, writes[depot][owner] = append(all, writes[depot][owner]...), nil
		}
		made, err := f.entries(owner, all, s)
		for depot, docs := range made {
			rows[depot][owner] = rowsOf(docs)
		}
		return err
	})
	var spans []crdt.Span
	for depot := range Depots {
		if !s.of(depot) {
			continue
		}
		span := crdt.Span{Writer: writerOf(depot), From: f.seqOf(s.from) - 1, To: f.seqOf(s.to) - 1}
		parts := rows[depot][:] // owners are in the order of their keys
		c := &f.closing[depot]
		if s.folded {
			*c = closer{closed: span.To}
		}
		if c.closed > span.From {
			parts = slices.Insert(parts, 0, closingRows(depot, c.closed))
		}
		span.Rows, rows[depot] = strings.Join(parts, ""), [Depots]string{}
		spans = append(spans, span)
	}
	return spans, err
}

// closingRows is the change that closes a depot's totals. Its key sorts before every document's.
func closingRows(depot int, seq clock.Seq) string {
	closing := crdt.CloseTotals(crdt.Author{Dot: clock.Dot{Writer: writerOf(depot), Seq: seq}})
	return rowsOf(map[string][]crdt.Entry{closing.Key: closing.Entries})
}

func rowsOf(docs map[string][]crdt.Entry) string {
	var rows []byte
	for _, key := range slices.Sorted(maps.Keys(docs)) {
		for _, e := range crdt.Squash(docs[key]) {
			rows = crdt.AppendRow(rows, key, &e)
		}
	}
	return string(rows)
}

// lastWrites sums up one depot's stretch, by the owner of the document.
func (f *fleet) lastWrites(depot int, s stretch) (byOwner [Depots][]lastWrite) {
	jitter := rand.New(rand.NewPCG(uint64(depot), uint64(s.from)))
	positions := map[uint64]int32{}
	for index := s.from; index < s.to; index++ {
		write := f.work.Write(depot, index)
		list := &byOwner[write.Doc.Depot]
		time := f.timeOf(index) + int64(jitter.ExpFloat64()) // clients are steady, but not to the millisecond
		note := func(field uint8, value workload.Value) {
			id := uint64(write.Doc.Depot)<<40 | uint64(write.Doc.Number)<<8 | uint64(field)
			at, known := positions[id]
			var tag clock.Seq
			if field == counterField {
				tag = f.tagFor(depot, write.Doc, index, s)
			}
			if !known || (*list)[at].tag != tag {
				at = int32(len(*list))
				positions[id] = at
				*list = append(*list, lastWrite{place: place{write.Doc.Number, field}, depot: int16(depot), tag: tag})
			}
			last := &(*list)[at]
			last.value, last.index, last.time, last.total = value, index, time, total{last.count + 1, last.sum + write.By}
		}
		switch write.Op {
		case workload.Increment:
			note(counterField, 0)
		case workload.Create:
			note(birthField, 0)
		case workload.Delete:
			note(endField, 0)
		case workload.Patch:
			for field, value := range write.Set {
				if value != 0 {
					note(uint8(field), value)
				}
			}
		}
	}
	return byOwner
}

// entries turns the writes to one depot's documents into entries, by writer and then by key.
func (f *fleet) entries(depot int, writes []lastWrite, s stretch) (map[int]map[string][]crdt.Entry, error) {
	slices.SortFunc(writes, func(a, b lastWrite) int {
		return cmp.Or(cmp.Compare(a.number, b.number), cmp.Compare(a.field, b.field), cmp.Compare(a.time, b.time), cmp.Compare(writerOf(int(a.depot)), writerOf(int(b.depot))))
	})
	o := f.owners[depot]
	made := map[int]map[string][]crdt.Entry{}
	last := 0 // of the writes to one place
	for i, w := range writes {
		for last = max(last, i); last+1 < len(writes) && writes[last+1].place == w.place; {
			last++
		}
		isValue, replaced := w.field < counterField, writes[last].time >= w.time+spreadMs
		if isValue && (s.folded && replaced || s.alone && newestTime(o.standing[w.place]) > w.time) {
			continue
		}
		doc := workload.Doc{Depot: int32(depot), Number: w.number}
		entries, err := f.entriesOf(doc, w, s)
		if err != nil {
			return nil, err
		}
		if made[int(w.depot)] == nil {
			made[int(w.depot)] = map[string][]crdt.Entry{}
		}
		key := f.work.Key(doc)
		made[int(w.depot)][key] = append(made[int(w.depot)][key], entries...)
	}
	if s.folded {
		maps.DeleteFunc(o.totals, func(id totalID, _ total) bool { return s.of(int(id.depot)) })
		clear(o.named)
	}
	return made, nil
}

func newestTime(versions []version) int64 {
	if len(versions) == 0 {
		return 0
	}
	return versions[len(versions)-1].time
}

// replace notes a write, and returns the versions that it has seen.
func (o *owner) replace(at place, by version, s stretch) (seen []version) {
	if s.alone {
		return o.atLeaving[at]
	}
	var raced []version
	for _, v := range o.standing[at] {
		if v.Writer == by.Writer || v.time+spreadMs <= by.time {
			seen = append(seen, v)
		} else {
			raced = append(raced, v)
		}
	}
	o.standing[at] = append(raced, by)
	return seen
}

// contextOf names the others' values that a new one replaces. It takes the slot of its writer's last, so it names what that did too.
func (o *owner) contextOf(id valueID, seen []version, s stretch) []clock.Dot {
	named := clock.Vector{}
	for _, dot := range o.named[id] {
		named[dot.Writer] = dot.Seq
	}
	for _, v := range seen {
		named[v.Writer] = v.Seq
	}
	if delete(named, writerOf(int(id.depot))); len(named) == 0 {
		return nil
	}
	context := named.Dots()
	if !s.folded {
		o.named[id] = context
	}
	return context
}

var counterPath = crdt.Path("").Member(workload.Counter)

func (f *fleet) entriesOf(doc workload.Doc, w lastWrite, s stretch) ([]crdt.Entry, error) {
	o := f.owners[doc.Depot]
	dot := clock.Dot{Writer: writerOf(int(w.depot)), Seq: f.seqOf(w.index)}
	incarnation := cmp.Or(o.incarnations[w.number], importer)
	seen := o.replace(w.place, version{dot, w.time}, s)
	e := crdt.Entry{Incarnation: incarnation, Writer: dot.Writer, Seq: dot.Seq, Time: w.time}
	switch w.field {
	case birthField:
		o.incarnations[w.number] = dot
		return crdt.Import(f.work.AppendDocument(nil, doc), dot, w.time)
	case endField:
		e.Kind, e.CausalContext = crdt.End, []clock.Dot{incarnation}
	case counterField:
		id := totalID{w.number, int32(w.depot), w.tag}
		running := total{o.totals[id].count + w.count, o.totals[id].sum + w.sum}
		o.totals[id] = running
		o.sums[w.number] += w.sum
		e.Kind, e.Path, e.Tag = crdt.Shard, counterPath, uint64(w.tag)
		e.Value = string(crdt.AppendShard(nil, uint64(running.count), running.sum))
	default:
		field := workload.Field(w.field)
		e.Kind, e.Path, e.Value = crdt.Value, crdt.Path("").Member(field.String()), string(f.work.AppendValue(nil, field, w.value))
		if len(seen) == 0 {
			seen = []version{{Dot: incarnation}}
		}
		e.CausalContext = o.contextOf(valueID{w.place, w.depot}, seen, s)
	}
	return []crdt.Entry{e}, nil
}

// leave notes what the depots that are about to be cut off have seen.
func (f *fleet) leave() {
	for _, o := range f.owners {
		o.atLeaving = maps.Clone(o.standing)
	}
}

// changedSince counts the places that the depots in touch have written since a time.
func (f *fleet) changedSince(ms int64) (count int) {
	for _, o := range f.owners {
		for _, versions := range o.standing {
			if newestTime(versions) >= ms {
				count++
			}
		}
	}
	return count
}

// live returns the changes that the made-up depots make at one write number, a span for each.
func (f *fleet) live(index int64) (spans []crdt.Span, err error) {
	for depot := range Depots {
		if depot == self {
			continue
		}
		s := stretch{from: index, to: index + 1}
		docs := map[string][]crdt.Entry{}
		write := f.work.Write(depot, index)
		for _, w := range f.lastWrites(depot, s)[write.Doc.Depot] {
			entries, err := f.entriesOf(write.Doc, w, s)
			if err != nil {
				return nil, err
			}
			key := f.work.Key(write.Doc)
			docs[key] = append(docs[key], entries...)
		}
		spans = append(spans, crdt.Span{Writer: writerOf(depot), From: f.seqOf(index) - 1, To: f.seqOf(index+1) - 1, Rows: rowsOf(docs)})
	}
	return spans, nil
}
