package relay

import (
	"fmt"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/codec"
)

// request is what a node wants of a neighbour, for one writer. It replaces the one before.
type request uint8

const (
	requestNone request = iota
	requestStop
	// requestStream asks for each change from the tail, if the gap is not long.
	requestStream
	// requestBackfill is the same, but asks for a run otherwise.
	requestBackfill
	// requestResume follows a run. It asks for the tail however long the gap is, or else for another run.
	requestResume
	requests
)

// notice is a source's word to one who asked.
type notice uint8

const (
	noticeNone notice = iota
	// noticePacking says that a run is being made.
	noticePacking
	// noticeLapsed ends the subscription. If a run was made for it, that has been offered.
	noticeLapsed
	notices
)

// report is a clock, or the part of it that has moved, with requests and notices.
// docs/formats/relay.md specifies its bytes.
type report struct {
	// afresh voids all earlier numbers and clocks, and asks for an echo.
	// Whole says that all of the clock, as it stands, has now been sent.
	afresh, whole bool
	// sent is the sender's time, and echo the last that it received, held milliseconds ago.
	sent, echo, held uint64
	price            uint64 // in delayUnits
	// warning, unless it is zero, says that the sender is about to reach the receiver's epoch.
	warning portion
	items   []item
}

// item is what a report says of one writer.
type item struct {
	// number stands for the writer. The next unused one introduces it, with its id.
	number int
	writer clock.WriterID
	// These two are differences from what was last reported, and wrap.
	seqGain, distanceGain uint64
	request               request
	notice                notice
}

const (
	flagAfresh = 1 << iota
	flagWhole
	flagWarning
)

const (
	// maxReportItems keeps a report within a frame; the rest go in the next.
	maxReportItems  = 16 << 10
	maxReportColumn = 32 * maxReportItems
	// maxNames bounds the writers that a neighbour may name in one epoch.
	maxNames = 1 << 18
	// noticeShift puts a notice in the same byte as a request.
	noticeShift = 4
)

// append encodes the report for a link on which that many writers have been introduced.
// The items go in columns of like things, which compress far better than rows.
func (r *report) append(b []byte, named int) []byte {
	var flags byte
	if r.afresh {
		flags |= flagAfresh
	}
	if r.whole {
		flags |= flagWhole
	}
	if r.warning.of > 0 {
		flags |= flagWarning
	}
	b = append(b, flags)
	b = wire.AppendUvarint(b, r.sent)
	b = wire.AppendUvarint(b, r.echo)
	if r.echo != 0 {
		b = wire.AppendUvarint(b, r.held)
	}
	b = wire.AppendUvarint(b, r.price)
	if r.warning.of > 0 {
		b = wire.AppendUvarint(wire.AppendUvarint(b, r.warning.number), r.warning.of)
	}

	var names, seqs, distances, verbs []byte
	previous := 0
	for _, it := range r.items {
		names = wire.AppendVarint(names, int64(it.number-previous))
		previous = it.number
		if it.number > named {
			names = wire.AppendUint64(names, uint64(it.writer))
			named++
		}
		seqs = wire.AppendUvarint(seqs, it.seqGain)
		distances = wire.AppendVarint(distances, int64(it.distanceGain))
		verbs = append(verbs, byte(it.request)|byte(it.notice)<<noticeShift)
	}
	for _, column := range [][]byte{names, seqs, distances, verbs} {
		b = codec.AppendColumn(b, column)
	}
	return b
}

// read is the inverse of append. It reuses the memory of r.items.
func (r *report) read(in *wire.Reader, named int) error {
	flags := in.Byte()
	*r = report{afresh: flags&flagAfresh != 0, whole: flags&flagWhole != 0, items: r.items[:0]}
	r.sent = in.Uvarint()
	r.echo = in.Uvarint()
	if r.echo != 0 {
		r.held = in.Uvarint()
	}
	r.price = in.Uvarint()
	if flags&flagWarning != 0 {
		r.warning = portion{in.Uvarint(), in.Uvarint()}
	}
	if r.afresh {
		named = 0
	}

	column := func() *wire.Reader { return wire.NewReader(codec.ReadColumn(in, maxReportColumn)) }
	names, seqs, distances, verbs := column(), column(), column(), column()
	number := int64(0)
	for verbs.Len() > 0 && in.Err() == nil {
		number += names.Varint()
		it := item{number: int(number), seqGain: seqs.Uvarint(), distanceGain: uint64(distances.Varint())}
		if number == int64(named+1) {
			it.writer = clock.WriterID(names.Uint64())
			named++
		}
		verb := verbs.Byte()
		it.request = request(verb & (1<<noticeShift - 1))
		it.notice = notice(verb >> noticeShift)
		isKnown := 1 <= number && number <= int64(named) && named <= maxNames
		if !isKnown || it.request >= requests || it.notice >= notices || len(r.items) == maxReportItems {
			in.Fail()
		}
		r.items = append(r.items, it)
	}
	for _, part := range []*wire.Reader{in, names, seqs, distances, verbs} {
		if err := part.Done(); err != nil {
			return fmt.Errorf("read a neighbour's clock: %w", err)
		}
	}
	return nil
}
