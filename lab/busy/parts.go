package busy

import (
	"context"
	"errors"
	"fmt"
	"hash"
	"hash/fnv"
	"runtime"
	"runtime/pprof"
	"strings"
	"text/tabwriter"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/codec/live"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/server/httpapi"
	"github.com/tidewater-freight/tideline/internal/storage/store"
)

// The parts of a store's work. The first four are counted by the remote change, and the rest by the request.
const (
	decode = iota
	apply
	encode
	flush
	readBusiest
	writeBusiest
	readOther
	writeOther
	scan
	parts
)

var partNames = [parts]string{"decode", "apply", "encode", "flush and merge", "read the busiest", "write the busiest", "read another", "write another", "scan a page"}

// A neighbour sends what it has gathered so many times a second.
const batchesPerSecond = 10

// Parts is the processor time of one thread that does all of a store's work. The collector's is not in it, nor are syncs.
type Parts struct {
	Count [parts]int
	Took  [parts]time.Duration
	// Answers is a hash of all that the reads gave and the writes made. A change that is only for speed leaves it the same, for one folder.
	Answers uint64
	seconds int
}

// Parts plays the tape to a store, as fast as it goes, with the real depot's requests in between. A profile has the label "part".
func (b *Bench) Parts() (*Parts, error) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	result := &Parts{seconds: b.Measured}
	var err error
	result.Answers, err = b.playParts(func(part, count int, work func() error) (err error) {
		pprof.Do(b.ctx, pprof.Labels("part", partNames[part]), func(context.Context) {
			began := threadTime()
			err = work()
			result.Count[part], result.Took[part] = result.Count[part]+count, result.Took[part]+threadTime()-began
		})
		return err
	})
	return result, err
}

func threadTime() time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &t) // fails only on a bad argument
	return time.Duration(t.Nano())
}

// A meter is given each piece of work that follows the warming, with how many changes or requests it stands for.
type meter func(part, count int, work func() error) error

type player struct {
	*Bench
	store    *store.Store
	meter    meter
	hottest  string
	answers  hash.Hash64
	answer   []byte // of the turn in hand
	nowMs    int64
	senders  [neighbours]live.Encoder
	decoders [neighbours]live.Decoder
	encoders [neighbours]live.Encoder
}

func (b *Bench) playParts(m meter) (answers uint64, _ error) {
	p := &player{Bench: b, hottest: b.work.Key(b.busiest()), answers: fnv.New64()}
	err := b.withCopy(func(t *tape) error {
		p.nowMs = t.StartMs
		s, err := b.open(copyDir, func() time.Time { return time.UnixMilli(p.nowMs) })
		if err != nil {
			return err
		}
		p.store = s.Store
		return errors.Join(p.play(t, m), s.close())
	})
	return p.answers.Sum64(), err
}

func (p *player) play(t *tape, m meter) (err error) {
	p.meter = func(_, _ int, work func() error) error { return work() }
	for step := 0; step < (p.Warm+p.Measured)*batchesPerSecond && err == nil; step++ {
		if step == p.Warm*batchesPerSecond {
			p.meter = m
		}
		p.nowMs = t.StartMs + int64(step+1)*1000/batchesPerSecond
		spans := t.Spans[step*p.Rate/batchesPerSecond : (step+1)*p.Rate/batchesPerSecond]
		err = errors.Join(p.ctx.Err(), p.relay(spans), p.meter(flush, len(spans), p.tidy))
		for i := step * p.work.Rate / batchesPerSecond; i < (step+1)*p.work.Rate/batchesPerSecond && err == nil; i++ {
			err = p.ask(p.turn(p.firstRequest() + int64(i)))
		}
	}
	return err
}

// relay takes some changes from the neighbours, and encodes each again, since a node sends as many as it gets.
func (p *player) relay(spans []crdt.Span) error {
	for link, batch := range byLink(spans) {
		if len(batch) == 0 {
			continue
		}
		sent, err := p.senders[link].Append(nil, batch)
		err = errors.Join(err,
			p.meter(decode, len(batch), func() (err error) { batch, err = p.decoders[link].Decode(string(sent)); return err }),
			p.meter(apply, len(batch), func() error { return p.store.ApplyPromptly(batch) }),
			p.meter(encode, len(batch), func() (err error) { _, err = p.encoders[link].Append(nil, batch); return err }))
		if err != nil {
			return err
		}
	}
	return nil
}

func (p *player) tidy() error {
	if p.store.CheckpointDue() {
		if err := p.store.Checkpoint(p.ctx); err != nil {
			return err
		}
	}
	return p.merge(p.store)
}

func (p *player) ask(t turn) error {
	write, read := writeOther, readOther
	if t.edit.Key == p.hottest {
		write = writeBusiest
	}
	switch t.read {
	case p.hottest:
		read = readBusiest
	case "":
		read = scan
	}
	err := errors.Join(
		p.meter(write, 1, func() (err error) { _, err = p.store.Write([]api.Edit{t.edit}, ""); return err }),
		p.meter(read, 1, func() error { return p.read(t) }))
	for _, span := range p.store.TakeOwn() {
		p.answer = append(p.answer, span.Rows...)
	}
	p.answers.Write(p.answer)
	p.answer = p.answer[:0]
	return err
}

// read encodes its answer as the server does.
func (p *player) read(t turn) error {
	v, err := p.store.View()
	if err != nil {
		return err
	}
	defer v.Close()
	v.OwnName = depotName // as for any client
	page := api.Page{Docs: make([]api.Doc, 1)}
	if t.read == "" {
		page, err = v.Scan(p.ctx, t.scan)
	} else {
		page.Docs[0], err = v.Get(t.read)
	}
	p.answer = httpapi.AppendDocs(p.answer, &page)
	return err
}

// unsynced is a disk whose syncs cost nothing.
type unsynced struct{ vfs.FS }

type unsyncedFile struct{ vfs.File }

func (unsyncedFile) Sync() error { return nil }

func (d unsynced) Create(name string) (vfs.File, error) {
	file, err := d.FS.Create(name)
	if err != nil {
		return nil, err
	}
	return unsyncedFile{file}, nil
}

// each is the microseconds of one change or request.
func (p *Parts) each(part int) float64 {
	return p.Took[part].Seconds() * 1e6 / float64(max(1, p.Count[part]))
}

// Report is a table.
func (p *Parts) Report() string {
	var out strings.Builder
	w := tabwriter.NewWriter(&out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(w, "a store by itself\tcount\tµs each\t% of a core")
	for part, name := range partNames {
		fmt.Fprintf(w, "%s\t%d\t%.1f\t%.1f\n", name, p.Count[part], p.each(part), 100*p.Took[part].Seconds()/float64(p.seconds))
	}
	_ = w.Flush() // a Builder never fails
	return out.String()
}

// Summary is for scripts.
func (p *Parts) Summary() string {
	return fmt.Sprintf("answers=%016x busiest_read_ms=%.2f busiest_write_ms=%.2f remote_change_us=%.2f",
		p.Answers, p.each(readBusiest)/1000, p.each(writeBusiest)/1000, p.each(decode)+p.each(apply)+p.each(encode)+p.each(flush))
}
