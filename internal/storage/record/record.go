// Package record stores the records of documents' histories: who changed each, and what it said before and after.
//
// A record first becomes durable in the same record of the log as its write. It waits in the [Spool] until it
// has been sealed into a segment, which is a blob. docs/formats/history.md gives the bytes.
//
//	record.go   one record, and whom it names
//	spool.go    those that are in no segment yet
//	segment.go  many, in the order of their keys
package record

import (
	"context"
	"encoding/binary"
	"strings"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// Author is whom a write came from.
type Author struct {
	// Site took it from its client. That is the node which makes it, unless IsForwarded. It is then empty if an older release has not said.
	Site, Token, Actor string
	IsForwarded        bool
}

// Append encodes the author of a write that is being forwarded.
func (a *Author) Append(b []byte) []byte {
	return wire.AppendString(wire.AppendString(wire.AppendString(b, a.Site), a.Token), a.Actor)
}

// ReadAuthor is the inverse of [Author.Append].
func ReadAuthor(r *wire.Reader) *Author {
	a := &Author{Site: r.Text(), Token: r.Text(), Actor: r.Text(), IsForwarded: true}
	if max(len(a.Site), len(a.Token), len(a.Actor)) > api.MaxActorBytes {
		r.Fail()
	}
	return a
}

type authorKey struct{}

// By returns a context whose writes have an author.
func By(client context.Context, a *Author) context.Context {
	return context.WithValue(client, authorKey{}, a)
}

// AuthorOf returns the one that [By] gave a context, or else the zero Author.
func AuthorOf(client context.Context) Author {
	if a, _ := client.Value(authorKey{}).(*Author); a != nil {
		return *a
	}
	return Author{}
}

// Place orders the records of one key.
type Place struct {
	Time int64 // in Unix milliseconds
	// Edit is the record's own change.
	Edit clock.Dot
}

const placeBytes = 24

// Append gives bytes that sort as places do.
func (p Place) Append(b []byte) []byte {
	for _, n := range [...]uint64{uint64(p.Time), uint64(p.Edit.Writer), uint64(p.Edit.Seq)} {
		b = binary.BigEndian.AppendUint64(b, n)
	}
	return b
}

// ParsePlace is the inverse of [Place.Append].
func ParsePlace(text string) (p Place, ok bool) {
	if len(text) != placeBytes {
		return p, false
	}
	n := func(i int) uint64 { return binary.BigEndian.Uint64([]byte(text[8*i : 8*i+8])) }
	return Place{int64(n(0)), clock.Dot{Writer: clock.WriterID(n(1)), Seq: clock.Seq(n(2))}}, true
}

// Record is one edit.
type Record struct {
	Key string
	Place
	// Last is the last change of its write.
	Last clock.Seq
	// KeepMillis is zero for ever. Follows is the time of the last erasure of its key that its node had seen, or zero.
	KeepMillis, Follows         int64
	Node, Via, Token, Actor, Op string
	// Before and After are empty for no document.
	Before, After []byte
}

// HasExpired goes by a time in Unix milliseconds.
func (r *Record) HasExpired(now int64) bool { return r.KeepMillis > 0 && r.Time+r.KeepMillis < now }

// Entry is an encoded record. Entries are in the order of their positions, which no two records share.
type Entry struct{ Position, Body string }

// Compare orders entries.
func (e Entry) Compare(other Entry) int { return strings.Compare(e.Position, other.Position) }

// StartOf starts the position of each record of a key, and of no other.
func StartOf(key string) string { return string(wire.AppendString(nil, key)) }

// Append adds its [Entry] to a list of them. Of After it has only the part that differs from Before.
func (r *Record) Append(b []byte) []byte {
	var room [512]byte
	b = wire.AppendString(b, r.Place.Append(wire.AppendString(room[:0], r.Key)))
	head, tail := 0, 0
	for head < min(len(r.Before), len(r.After)) && r.Before[head] == r.After[head] {
		head++
	}
	for head+tail < min(len(r.Before), len(r.After)) && r.Before[len(r.Before)-1-tail] == r.After[len(r.After)-1-tail] {
		tail++
	}
	fields, middle := room[:0], r.After[head:len(r.After)-tail]
	for _, n := range [...]uint64{uint64(r.Last - r.Edit.Seq), uint64(r.KeepMillis), uint64(r.Follows)} {
		fields = wire.AppendUvarint(fields, n)
	}
	for _, text := range [...]string{r.Node, r.Via, r.Token, r.Actor, r.Op} {
		fields = wire.AppendString(fields, text)
	}
	for _, n := range [...]int{head, tail, len(r.Before)} {
		fields = wire.AppendUvarint(fields, uint64(n))
	}
	b = wire.AppendUvarint(b, uint64(len(fields)+len(r.Before)+len(middle)))
	return append(append(append(b, fields...), r.Before...), middle...)
}

// Append adds it to a list.
func (e Entry) Append(b []byte) []byte {
	return wire.AppendString(wire.AppendString(b, e.Position), e.Body)
}

// ReadEntries reads a list to its end.
func ReadEntries(list string, entries []Entry) ([]Entry, error) {
	r := wire.NewReader(list)
	for r.Len() > 0 {
		if e := (Entry{r.Text(), r.Text()}); r.Err() == nil {
			entries = append(entries, e)
		}
	}
	return entries, r.Done()
}

// Key is its record's.
func (e Entry) Key() string { return wire.NewReader(e.Position).Text() }

// Head is [Entry.Decode], less the documents and the names.
func (e Entry) Head() (Record, error) {
	r, rest := e.head()
	return r, rest.Err()
}

func (e Entry) head() (r Record, rest *wire.Reader) {
	position, rest := wire.NewReader(e.Position), wire.NewReader(e.Body)
	r.Key = position.Text()
	var ok bool
	if r.Place, ok = ParsePlace(position.Rest()); !ok {
		rest.Fail()
	}
	r.Last, r.KeepMillis, r.Follows = r.Edit.Seq+clock.Seq(rest.Uvarint()), int64(rest.Uvarint()), int64(rest.Uvarint())
	return r, rest
}

// Decode is the inverse of [Record.Append].
func (e Entry) Decode() (Record, error) {
	r, in := e.head()
	r.Node, r.Via, r.Token, r.Actor, r.Op = in.Text(), in.Text(), in.Text(), in.Text(), in.Text()
	head, tail, before := in.Uvarint(), in.Uvarint(), in.Text()
	if length := uint64(len(before)); in.Err() != nil || head > length || tail > length-head {
		return r, wire.ErrMalformed
	}
	r.Before, r.After = []byte(before), []byte(before[:head]+in.Rest()+before[uint64(len(before))-tail:])
	return r, nil
}
