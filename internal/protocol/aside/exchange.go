package aside

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/protocol/window"
	"github.com/tidewater-freight/tideline/internal/storage/segment"
)

// Holders are seldom neighbours, and most depots cannot be dialled, so all that they say to one another goes by package ask.
// No request changes anything at the depot that answers it, so each may be repeated, held up or lost.

// A request's first byte.
const (
	askProbe  = iota + 1 // which of these segments have you?
	askPart              // some bytes of one
	askPage              // see remote.go
	askSpares            // see package spare
)

// An answer's first byte.
const (
	answerOK      = iota + 1
	answerBusy    // only from protocol 11
	answerRefused // then why
)

var errMalformed = errors.New("a message about values kept aside is malformed")

func refusal(err error) []byte { return append([]byte{answerRefused}, err.Error()...) }

func appendList(b []byte, l List) []byte {
	return wire.AppendString(wire.AppendString(b, l.Reason), l.Owner)
}
func readList(r *wire.Reader) List { return List{r.Text(), r.Text()} }

func readID(r *wire.Reader) (id segment.ID) {
	copy(id[:], r.Fixed(len(id)))
	return id
}

func appendIDs(b []byte, ids []segment.ID) []byte {
	for _, id := range ids {
		b = append(b, id[:]...)
	}
	return b
}

// readIDs reads to the end.
func readIDs(r *wire.Reader) (ids []segment.ID) {
	for r.Len() > 0 && r.Err() == nil {
		ids = append(ids, readID(r))
	}
	return ids
}

// call is a request that has yet to be answered.
type call struct {
	depot   string
	request []byte
	sendAt  time.Time // zero while it is on its way
	sentAt  time.Time
	giveUp  time.Time
	// done is given the answer, and how long its last round trip took.
	done func(answer *wire.Reader, took time.Duration, err error)
}

func (a *Aside) call(depot string, request []byte, done func(*wire.Reader, time.Duration, error)) {
	c := &call{depot: depot, request: request, giveUp: a.host.Now().Add(askWait), done: done}
	a.calls = append(a.calls, c)
	a.send(c)
}

func (a *Aside) send(c *call) {
	c.sendAt, c.sentAt = time.Time{}, a.host.Now()
	a.node.Ask(c.depot, c.request, askWait, func(answer []byte, err error) {
		r := wire.NewReader(string(answer))
		switch status := r.Byte(); {
		case err != nil || status == answerOK:
		case status == answerBusy && a.host.Now().Before(c.giveUp):
			c.sendAt = a.host.Now().Add(busyPause)
			return
		case status == answerBusy:
			err = errors.New("its uplink has nothing to spare")
		case status == answerRefused:
			err = errors.New(r.Rest())
		default:
			err = errMalformed
		}
		a.finish(c, r, err)
	})
}

func (a *Aside) finish(c *call, answer *wire.Reader, err error) {
	if i := slices.Index(a.calls, c); i >= 0 {
		a.calls = slices.Delete(a.calls, i, i+1)
		c.done(answer, a.host.Now().Sub(c.sentAt), err)
	}
}

func (a *Aside) tendCalls() {
	now := a.host.Now()
	if len(a.calls) > 0 && now.Sub(a.membersAt) >= retryAfter {
		a.noteMembers()
	}
	for _, c := range slices.Clone(a.calls) {
		if !a.canAsk(c.depot) {
			a.finish(c, wire.NewReader(""), errors.New("it has gone out of touch"))
		} else if !c.sendAt.IsZero() && !now.Before(c.sendAt) {
			a.send(c)
		}
	}
}

// AnswerAtOnce takes those of another depot's requests that need no disk.
func (a *Aside) AnswerAtOnce(request []byte) (answer []byte, taken bool) {
	r := wire.NewReader(string(request))
	switch r.Byte() {
	case askProbe:
		return a.answerProbe(r), true
	case askSpares:
		return a.answerSpares(r), true
	}
	return nil, false
}

// sizeOf is zero for a segment that this disk lacks.
func (a *Aside) sizeOf(id segment.ID) int {
	if s := a.folder.Get(id); s != nil {
		return s.Bytes
	}
	return a.spares.Shelf.Size(id)
}

// readSegment returns a segment from this disk, checked.
func (a *Aside) readSegment(id segment.ID) ([]byte, error) {
	if s := a.folder.Get(id); s != nil {
		return a.folder.Read(s)
	}
	return a.spares.Shelf.Read(id)
}

// Answer serves the other requests, off the loop.
func (a *Aside) Answer(request []byte) (answer []byte) {
	r, err := wire.NewReader(string(request)), errMalformed
	switch r.Byte() {
	case askPart:
		answer, err = a.answerPart(r)
	case askPage:
		answer, err = a.answerPage(r)
	}
	if err != nil {
		return refusal(err)
	}
	return answer
}

// probeAll asks the holders that are due. Unless it is to ask all, the leader's word will do, if that has everything.
func (a *Aside) probeAll(d *duty, present []string, all bool) {
	maps.DeleteFunc(d.reports, func(name string, r *report) bool {
		return !slices.Contains(present, name) || r.run != a.member(name).Run
	})
	for i, name := range present {
		if name == a.name {
			continue
		}
		if d.reports[name] == nil {
			d.reports[name] = &report{run: a.member(name).Run}
		}
		r := d.reports[name]
		if !r.open && len(a.calls) < maxCalls && a.isDue(d, r) {
			a.probe(d, name, r)
		}
		if i == 0 && !all && r.trouble == "" && r.stuckSince.IsZero() {
			maps.DeleteFunc(d.reports, func(other string, _ *report) bool { return other != name })
			return
		}
	}
}

func (a *Aside) isDue(d *duty, r *report) bool {
	if r.trouble != "" && r.has == nil { // it did not answer
		return !a.host.Now().Before(r.next)
	}
	mayLeave := !d.names(a.name) || slices.Index(a.inTouch(d.record), a.name) > a.Keepers
	return !a.host.Now().Before(r.next) || r.askedAt.Before(a.doubtedAt) || mayLeave && a.host.Now().Sub(r.askedAt) >= a.Patience ||
		slices.ContainsFunc(d.segments, func(e entry) bool { had, asked := r.told[e.id]; return !asked || had != a.has(e.id) })
}

func (a *Aside) probe(d *duty, depot string, r *report) {
	askedAt, entries, told := a.host.Now(), d.segments, map[segment.ID]bool{}
	request := wire.AppendString(appendList([]byte{askProbe}, d.List), a.name)
	for _, e := range entries {
		told[e.id] = a.has(e.id)
		request = wire.AppendBool(append(request, e.id[:]...), told[e.id])
	}
	r.open, r.next = true, askedAt.Add(quietProbeEvery) // a hint may bring it forward meanwhile
	a.call(depot, request, func(answer *wire.Reader, _ time.Duration, err error) {
		now, has, trouble, lacking, further := a.host.Now(), map[segment.ID]bool{}, answer.Text(), false, false
		for _, e := range entries {
			has[e.id] = answer.Bool()
			lacking = lacking || !has[e.id] && (told[e.id] || e.isOwed())
			further = further || has[e.id] && !r.has[e.id]
		}
		if err = cmp.Or(err, answer.Done()); err != nil {
			has, trouble, lacking, further = nil, err.Error(), true, false
		}
		if !maps.Equal(has, r.has) {
			r.wait = 0
		}
		r.wait = min(max(2*r.wait, firstProbeAfter), lackingProbeEvery, max(a.Patience, firstProbeAfter))
		if next := now.Add(r.wait); lacking && next.Before(r.next) {
			r.next = next
		}
		since := func(began time.Time, goesOn bool) time.Time {
			if !goesOn {
				return time.Time{}
			}
			return cmp.Or(began, now)
		}
		r.stuckSince = since(since(r.stuckSince, !further), lacking)
		r.troubledSince = since(r.troubledSince, lacking && trouble != "")
		r.open, r.has, r.told, r.askedAt, r.trouble = false, has, told, askedAt, trouble
	})
}

// answerProbe takes what the asker says of itself only as a hint to ask it again, since a request may have been held up for any time.
func (a *Aside) answerProbe(r *wire.Reader) []byte {
	trouble := ""
	if a.trouble != nil {
		trouble = a.trouble.Error()
	}
	answer := wire.AppendString([]byte{answerOK}, trouble)
	d, asker := a.dutyFor(readList(r)), r.Text()
	for r.Len() > 0 && r.Err() == nil {
		id, has := readID(r), r.Bool()
		answer = wire.AppendBool(answer, a.has(id))
		if d != nil && d.reports[asker] != nil && d.reports[asker].has[id] != has {
			d.reports[asker].next = time.Time{}
		}
	}
	if r.Done() != nil {
		return refusal(errMalformed)
	}
	return answer
}

// download is a segment on its way here.
type download struct {
	id   segment.ID
	blob []byte
}

// pull asks one depot for the rest of a segment, and checks the whole.
func (a *Aside) pull(depot string, d *download, done func(error)) {
	var part window.Part
	var next func()
	next = func() {
		request := wire.AppendUvarint(append([]byte{askPart}, d.id[:]...), uint64(len(d.blob)))
		request = wire.AppendUvarint(request, uint64(part.Bytes(maxPartBytes)))
		a.call(depot, request, func(answer *wire.Reader, took time.Duration, err error) {
			if err != nil {
				done(err)
				return
			}
			part.NoteAnswer(took)
			a.takePart(d, answer, next, done)
		})
	}
	next()
}

// takePart goes on with more, or else checks the segment and calls done.
func (a *Aside) takePart(d *download, answer *wire.Reader, more func(), done func(error)) {
	total, part := answer.Uvarint(), answer.Rest()
	if d.blob = append(d.blob, part...); part != "" && uint64(len(d.blob)) < total && total <= segment.MaxBytes {
		more()
		return
	}
	var id segment.ID
	a.host.GoUrgently(func(context.Context) { id = segment.IDOf(d.blob) }, func() {
		if id == d.id {
			done(nil)
			return
		}
		d.blob = nil
		done(fmt.Errorf("segment %s does not match its name", d.id))
	})
}

func (a *Aside) answerPart(r *wire.Reader) ([]byte, error) {
	id, offset, most := readID(r), int(min(r.Uvarint(), segment.MaxBytes)), int(min(r.Uvarint(), maxPartBytes))
	if r.Done() != nil {
		return nil, errMalformed
	}
	s, size, blob := a.folder.Get(id), a.sizeOf(id), a.pages.get(id)
	var err error
	switch {
	case blob != nil:
		return appendPart([]byte{answerOK}, blob, offset, most), nil
	case size == 0:
		return nil, fmt.Errorf("it lacks segment %s", id)
	case offset == 0: // so that damage is found here, where it can be mended
		blob, err = a.readSegment(id)
		return appendPart([]byte{answerOK}, blob, offset, most), err
	case s != nil:
		blob, err = a.folder.ReadPart(s, offset, most)
	default:
		blob, err = a.spares.Shelf.ReadPart(id, offset, most)
	}
	return append(wire.AppendUvarint([]byte{answerOK}, uint64(size)), blob...), err
}

func appendPart(b, blob []byte, offset, most int) []byte {
	return append(wire.AppendUvarint(b, uint64(len(blob))), blob[min(offset, len(blob)):min(offset+most, len(blob))]...)
}

// fetchNext starts on one of the list's segments that this disk lacks, and that it has a spare of or another holder has.
func (a *Aside) fetchNext(d *duty, present []string) {
	if d.fetching > 0 || a.host.Now().Before(d.fetchAt) {
		return
	}
	if i := slices.IndexFunc(d.segments, func(e entry) bool { return a.hasSpare(e) && !a.has(e.id) }); i >= 0 {
		id := d.segments[i].id
		d.fetching++
		a.store(d, func() ([]byte, error) { return a.spares.Shelf.Read(id) })
		return
	}
	type offer struct {
		id    segment.ID
		depot string
		small bool
	}
	var offers []offer
	for _, e := range d.segments {
		for _, name := range present {
			if r := d.reports[name]; r != nil && r.has[e.id] && !a.has(e.id) {
				offers = append(offers, offer{e.id, name, e.values <= fewValues})
			}
		}
	}
	if begun := slices.DeleteFunc(slices.Clone(offers), func(o offer) bool { return d.download == nil || o.id != d.download.id }); len(begun) > 0 {
		offers = begun
	} else if d.download = nil; len(offers) == 0 {
		return
	}
	o := offers[a.host.Rand().IntN(len(offers))]
	d.download = cmp.Or(d.download, &download{id: o.id})
	a.fetch(d, o.depot, d.download)
	for range smallAtOnce - 1 {
		if offers = slices.DeleteFunc(offers, func(other offer) bool { return other.id == o.id || !other.small }); len(offers) == 0 {
			return
		}
		o = offers[a.host.Rand().IntN(len(offers))]
		a.fetch(d, o.depot, &download{id: o.id})
	}
}

func (a *Aside) fetch(d *duty, depot string, into *download) {
	d.fetching++
	a.pull(depot, into, func(err error) {
		if err != nil {
			d.fetching, d.fetchAt = d.fetching-1, a.host.Now().Add(retryAfter)
			if r := d.reports[depot]; r != nil {
				r.next = time.Time{}
			}
			return
		}
		if d.download == into {
			d.download = nil
		}
		a.store(d, func() ([]byte, error) { return into.blob, nil })
	})
}

// store ends a fetch.
func (a *Aside) store(d *duty, read func() ([]byte, error)) {
	a.run("store a copy of values kept aside", func(context.Context) error {
		blob, err := read()
		if err == nil { // the catalog's word of it must outlast a power cut too, or the file would be taken for litter
			err = a.node.Store.Sync()
		}
		if err == nil {
			_, err = a.folder.Put(blob, false)
		}
		return err
	}, func(err error) {
		if d.fetching, a.trouble = d.fetching-1, err; err != nil {
			d.fetchAt = a.host.Now().Add(min(a.Patience, lackingProbeEvery))
		} else {
			a.reviewAt = time.Time{}
		}
	})
}
