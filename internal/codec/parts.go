package codec

import (
	"fmt"
	"strings"
	"unsafe"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/codec/inplace"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// inPlaceVersion is the first byte of a run that has a part to be read in place. No log holds such a run.
const inPlaceVersion = 8

// IsInPlace reports whether a run that starts with these bytes has such a part.
func IsInPlace(packed string) bool { return packed != "" && packed[0] == inPlaceVersion }

// packInPlace returns nil if under a quarter of the span could be read in place.
func packInPlace(s crdt.Span, keys Keys) ([]byte, error) {
	part, others := inplace.Pack(s, keys)
	if part == nil || len(others.Rows) > len(s.Rows)/4*3 {
		return nil, nil
	}
	rest, _, err := listKeys(others, keys)
	if err != nil {
		return nil, err
	}
	return append(wire.AppendString(keys.ID().Append([]byte{inPlaceVersion}), part), withProse(rest, keys)...), nil
}

// Parts is a packed run of either version.
type Parts struct {
	// InPlace is the rows that package [inplace] has packed by an epoch's keys. It may be empty.
	InPlace []byte
	Epoch   epoch.ID
	// Rest is a run of the same changes, with the other rows.
	Rest string
}

// Split unpacks nothing. If the run is malformed, so is the rest.
func Split(packed string) Parts {
	if !IsInPlace(packed) {
		return Parts{Rest: packed}
	}
	r := wire.NewReader(packed[1:])
	p := Parts{Epoch: epoch.ReadID(r), InPlace: bytesOf(r.Text())}
	if len(p.InPlace) > 0 && !IsInPlace(r.Rest()) {
		p.Rest = r.Rest()
	}
	return p
}

// Check opens the part that is read in place, and checks all of it against its epoch and the rest of the run.
func (p Parts) Check(keys Keys) (*inplace.Run, inplace.Size, error) {
	run, err := inplace.Open(p.InPlace)
	if err != nil {
		return nil, inplace.Size{}, err
	}
	span, _, err := UnpackBlocks(p.Rest)
	last, found := keys.At(run.End() - 1)
	if err != nil || span != (crdt.Span{Writer: run.Writer, From: run.From, To: run.To}) ||
		p.Epoch != keys.ID() || keys.Format() == epoch.Format8 || !found || string(last) >= crdt.SystemPrefix {
		return nil, inplace.Size{}, fmt.Errorf("a run's parts do not fit each other, or its epoch: %w", wire.ErrMalformed)
	}
	size, err := run.Check(p.InPlace, keys.Writers(), MaxRunBytes)
	return run, size, err
}

// UnpackWith is [Unpack] for an expanded run of either version. It needs keys only if the run [IsInPlace].
func UnpackWith(whole string, keys Keys) (crdt.Span, error) {
	p := Split(whole)
	span, err := Unpack(p.Rest, MaxRunBytes)
	if err != nil || p.InPlace == nil {
		return span, err
	}
	run, size, err := p.Check(keys)
	if err != nil {
		return crdt.Span{}, err
	}
	var rows strings.Builder
	rows.Grow(size.Bytes + len(span.Rows))
	reader, decoder, source := run.Reader(), inplace.Decoder{Writers: keys.Writers()}, inplace.Source(inplace.Packed(p.InPlace))
	rest := wire.NewReader(span.Rows)
	var entries []crdt.Entry
	var row []byte
	for _, place := range run.AppendPlaces(nil, p.InPlace) {
		key, found := keys.At(int(place))
		entries, err = reader.Append(entries[:0], int(place), source, &decoder)
		if err != nil || !found || rows.Len() > MaxRunBytes {
			return crdt.Span{}, fmt.Errorf("spell out a run: %w", wire.ErrMalformed)
		}
		rows.WriteString(rowsBefore(rest, key))
		for i := range entries {
			row = crdt.AppendEntry(wire.AppendString(row[:0], key), &entries[i])
			rows.Write(row)
		}
	}
	rows.WriteString(rest.Rest())
	span.Rows, span.Outline = rows.String(), nil
	return span, nil
}

// rowsBefore takes well-formed rows from r until it comes to a key, or passes it.
func rowsBefore(r *wire.Reader, key []byte) string {
	all := r.Rest()
	for ahead := *r; ahead.Len() > 0 && ahead.Text() < string(key); *r = ahead {
		crdt.SkipEntry(&ahead)
	}
	return all[:len(all)-r.Len()]
}

// bytesOf does not copy, so they must not be changed.
func bytesOf(s string) []byte { return unsafe.Slice(unsafe.StringData(s), len(s)) }
