// Package clock names changes and counts which of them a node holds.
//
// A writer is one node, from a start to a stop. It numbers its changes from 1,
// and every node takes them in that order, so one number for each writer
// describes everything that a node has.
//
// A [Vector] is a version vector (Parker and others, "Detection of Mutual
// Inconsistency in Distributed Systems", 1983), and a [Dot] is one of its elements,
// as in dotted version vectors (Preguiça and others, 2010). The usual vector has an
// element for each node. Ours has one for each start, so that a restored or cloned
// disk can never give two changes one name. That costs about ten bytes for each
// start that wrote anything.
package clock

import (
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"maps"
	"math/bits"
	"slices"
	"strconv"

	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// WriterID is drawn at random at every start, so that a restored or cloned
// disk can never reuse a change's name. Zero is no writer: it signs what a
// fold itself writes.
type WriterID uint64

func (w WriterID) String() string {
	return hex.EncodeToString(binary.BigEndian.AppendUint64(nil, uint64(w)))
}

// Seq is a change's position among its writer's changes.
type Seq uint64

// Dot names one change, for ever.
type Dot struct {
	Writer WriterID
	Seq    Seq
}

func (d Dot) String() string { return d.Writer.String() + "-" + strconv.FormatUint(uint64(d.Seq), 10) }

// Compare orders dots by writer, then by sequence number.
func (d Dot) Compare(o Dot) int {
	if d.Writer != o.Writer {
		return cmp.Compare(d.Writer, o.Writer)
	}
	return cmp.Compare(d.Seq, o.Seq)
}

// Vector holds each writer's last change.
// Invariant: whoever holds that change holds the effect of all earlier ones.
type Vector map[WriterID]Seq

// Covers reports whether the change is among those counted.
func (v Vector) Covers(d Dot) bool { return d.Seq <= v[d.Writer] }

// Includes reports whether v covers everything that o does.
func (v Vector) Includes(o Vector) bool {
	for w, s := range o {
		if v[w] < s {
			return false
		}
	}
	return true
}

// Clone returns a copy that is never nil.
func (v Vector) Clone() Vector {
	if v == nil {
		return Vector{}
	}
	return maps.Clone(v)
}

// Raise makes v cover d.
func (v Vector) Raise(d Dot) {
	if v[d.Writer] < d.Seq {
		v[d.Writer] = d.Seq
	}
}

// Merge makes v cover everything that o does.
func (v Vector) Merge(o Vector) {
	for w, s := range o {
		v.Raise(Dot{w, s})
	}
}

// Beyond returns the part of v that base does not cover.
func (v Vector) Beyond(base Vector) Vector {
	out := Vector{}
	for w, s := range v {
		if s > base[w] {
			out[w] = s
		}
	}
	return out
}

// Dots lists the vector in writer order. Use it wherever order could show:
// simulations replay exactly only if nothing depends on map order.
func (v Vector) Dots() []Dot {
	dots := make([]Dot, 0, len(v))
	for w, s := range v {
		if s > 0 {
			dots = append(dots, Dot{w, s})
		}
	}
	return sorted(dots)
}

// sorted first deals a long list into buckets, by the writers' highest bits. Those are random, so each bucket then has a few.
// An old swarm's cut has over 100,000 writers, and an epoch lists it several times.
func sorted(dots []Dot) []Dot {
	const fewest = 1024
	if len(dots) < fewest {
		slices.SortFunc(dots, Dot.Compare)
		return dots
	}
	width := bits.Len(uint(len(dots))) - 2
	ends, dealt := make([]int32, 1<<width+1), make([]Dot, len(dots))
	for _, d := range dots {
		ends[d.Writer>>(64-width)+1]++
	}
	for i := range ends[1:] {
		ends[i+1] += ends[i]
	}
	for _, d := range dots { // which moves each from its bucket's start to its end
		end := &ends[d.Writer>>(64-width)]
		dealt[*end] = d
		*end++
	}
	start := int32(0)
	for _, end := range ends {
		slices.SortFunc(dealt[start:end], Dot.Compare)
		start = end
	}
	return dealt
}

// Fingerprint is equal for equal vectors, and otherwise almost never.
func (v Vector) Fingerprint() uint64 {
	var sum uint64
	for w, s := range v {
		if s > 0 {
			sum += mix(uint64(w) ^ mix(uint64(s)))
		}
	}
	return sum
}

// mix is the SplitMix64 finaliser.
func mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// Append adds the vector's canonical encoding to b.
func (v Vector) Append(b []byte) []byte { return AppendDots(b, v.Dots()) }

// ReadVector is the inverse of [Vector.Append].
func ReadVector(r *wire.Reader) Vector {
	v := Vector{}
	for _, d := range ReadDots(r) {
		v.Raise(d)
	}
	return v
}

// Append adds the dot's encoding to b.
func (d Dot) Append(b []byte) []byte {
	return wire.AppendUvarint(wire.AppendUint64(b, uint64(d.Writer)), uint64(d.Seq))
}

// ReadDot is the inverse of [Dot.Append].
func ReadDot(r *wire.Reader) Dot {
	writer, seq := r.Pair()
	return Dot{WriterID(writer), Seq(seq)}
}

// AppendDots adds a counted list of dots to b.
func AppendDots(b []byte, dots []Dot) []byte {
	b = wire.AppendUvarint(b, uint64(len(dots)))
	for _, d := range dots {
		b = d.Append(b)
	}
	return b
}

// ReadDots is the inverse of [AppendDots].
func ReadDots(r *wire.Reader) []Dot {
	n := r.Count(9)
	if n == 0 {
		return nil
	}
	dots := make([]Dot, n)
	for i := range dots {
		dots[i] = ReadDot(r)
	}
	return dots
}
