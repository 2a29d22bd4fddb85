package overlay

import (
	"cmp"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/codec/inplace"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// keptCursor is a [cursor] over the kept runs of one epoch. It merges them by place, and so looks each key up once.
type keptCursor struct {
	excerpts []*excerpt
	bounds   keyRange

	keys    Keys // nil before the first advance
	walks   []keptWalk
	end     int // a place
	decoder inplace.Decoder

	visits  []visit       // in the order of their places
	next    int           // visit
	readers []*scanReader // those that are listed
	ahead   []crdt.Entry

	list   []crdt.Entry // the present key's
	sorter sorter
}

type keptWalk struct {
	placeWalk
	excerpt *excerpt
	readers []*scanReader // by run; nil until it is met
}

// unwanted stands for the reader of a run that the excerpt leaves out.
var unwanted = new(scanReader)

// keptCursors returns one for each epoch that the excerpts need. They must be closed.
func keptCursors(excerpts []excerpt, bounds keyRange) (all []*keptCursor) {
	for i := range excerpts {
		s := &excerpts[i]
		if bounds.from >= crdt.SystemPrefix || !s.hasRuns() {
			continue
		}
		at := slices.IndexFunc(all, func(c *keptCursor) bool { return c.excerpts[0].table.epoch == s.table.epoch })
		if at < 0 {
			at, all = len(all), append(all, &keptCursor{bounds: bounds})
		}
		all[at].excerpts = append(all[at].excerpts, s)
	}
	return all
}

func (c *keptCursor) close() {
	if c.keys != nil {
		c.keys.Close()
	}
}

func (c *keptCursor) start() error {
	t := c.excerpts[0].table
	keys, err := t.catalog.epochs.Keys(t.epoch)
	if err != nil {
		return err
	}
	c.keys, c.end, c.decoder.Writers = keys, noPlace, keys.Writers()
	first := 0
	if c.bounds.end != "" && c.bounds.end < crdt.SystemPrefix {
		c.end, _ = keys.Find(c.bounds.end)
	}
	if c.bounds.from != "" {
		first, _ = keys.Find(c.bounds.from)
	}
	for _, s := range c.excerpts {
		for _, x := range s.table.places {
			c.walks = append(c.walks, keptWalk{x.from(first), s, make([]*scanReader, len(x.runs))})
		}
	}
	return keys.Err()
}

func (c *keptCursor) advance() (key string, ok bool, err error) {
	t := c.excerpts[0].table
	if c.keys == nil {
		if err := c.start(); err != nil {
			return "", false, t.keysFailed(err)
		}
	}
	if c.next == len(c.visits) {
		c.plan()
		if err := c.readAhead(); err != nil || len(c.visits) == 0 {
			return "", false, err
		}
	}
	place := c.visits[c.next].place
	for c.list = c.list[:0]; c.next < len(c.visits) && c.visits[c.next].place == place; c.next++ {
		if v := &c.visits[c.next]; v.isRead {
			c.list = append(c.list, c.ahead[v.from:v.to]...)
		} else if c.list, err = v.reader.append(c.list, int(place), &c.decoder); err != nil {
			return "", false, err
		}
	}
	spelt, found := c.keys.At(int(place))
	if !found {
		return "", false, t.keysFailed(cmp.Or(c.keys.Err(), vfs.ErrDamaged))
	}
	return string(spelt), true, nil
}

// visit is one key of one run.
type visit struct {
	reader   *scanReader
	place    int32
	next     int32 // the same reader's, or zero
	from, to int32 // its entries among those read ahead, if isRead
	isRead   bool
}

// scanReader has the ends of its chain of visits, while it is listed.
type scanReader struct {
	listed      bool
	first, last int32
	runReader
}

// Neighbouring keys are in different runs, and a fold pushes a run's codes out of the cache between
// one of its keys and the next. So a long scan reads a stretch of keys ahead, one run at a time.
const firstVisits, mostVisits, mostEntriesAhead = 16, 8 << 10, 32 << 10

// plan lists the visits of the next stretch of places, which is twice as long as the last.
func (c *keptCursor) plan() {
	most := min(max(2*len(c.visits), firstVisits), mostVisits)
	c.visits, c.readers, c.next = c.visits[:0], c.readers[:0], 0
	for len(c.visits) < most {
		place := noPlace
		for i := range c.walks {
			place = min(place, c.walks[i].place)
		}
		if place >= c.end {
			return
		}
		for i := range c.walks {
			for w := &c.walks[i]; w.place == place; {
				if r := w.reader(w.take()); r != unwanted {
					c.addVisit(r, place)
				}
			}
		}
	}
}

func (c *keptCursor) addVisit(r *scanReader, place int) {
	at := int32(len(c.visits))
	if r.listed {
		c.visits[r.last].next = at
	} else {
		r.listed, r.first, c.readers = true, at, append(c.readers, r)
	}
	r.last, c.visits = at, append(c.visits, visit{reader: r, place: int32(place)})
}

func (c *keptCursor) readAhead() (err error) {
	c.ahead = c.ahead[:0]
	for _, r := range c.readers {
		r.listed = false
		for v := &c.visits[r.first]; len(c.ahead) < mostEntriesAhead; v = &c.visits[v.next] {
			v.from = int32(len(c.ahead))
			if c.ahead, err = r.append(c.ahead, int(v.place), &c.decoder); err != nil {
				return err
			}
			if v.to, v.isRead = int32(len(c.ahead)), true; v.next == 0 {
				break
			}
		}
	}
	return nil
}

func (w *keptWalk) reader(run int) *scanReader {
	if w.readers[run] == nil {
		w.readers[run] = unwanted
		if wanted, ok := w.excerpt.wants(w.runs[run]); ok {
			w.readers[run] = new(scanReader)
			w.readers[run].reset(w.runs[run], wanted)
		}
	}
	return w.readers[run]
}

func (c *keptCursor) entries() ([]crdt.Entry, int, error) {
	return c.sorter.sort(c.list), len(c.list), nil
}
