package view

import (
	"cmp"
	"context"
	"encoding/base64"
	"slices"
	"strings"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// QuarantineID names a quarantine entry. It spells out where the entry is, so it is
// the same on every node, and finding the entry needs no index.
type QuarantineID struct {
	Key         string
	Incarnation clock.Dot
	Writer      clock.WriterID
	Apart       int
}

func idOf(key string, h *crdt.Held) QuarantineID {
	return QuarantineID{key, h.Incarnation, h.Writer, h.Apart}
}

// idPrefix keeps an ID from starting with a dash, which commands take for a flag.
const idPrefix = "q"

func (id QuarantineID) String() string {
	b := id.Incarnation.Append(wire.AppendUint64(make([]byte, 0, 96), uint64(id.Writer)))
	if b = wire.AppendString(b, id.Key); id.Apart != 0 {
		b = append(b, byte(id.Apart))
	}
	text := append(make([]byte, 0, 128), idPrefix...)
	return string(base64.RawURLEncoding.AppendEncode(text, b))
}

// ParseQuarantineID is the inverse of [QuarantineID.String].
func ParseQuarantineID(s string) (id QuarantineID, ok bool) {
	s, ok = strings.CutPrefix(s, idPrefix)
	b, err := base64.RawURLEncoding.DecodeString(s)
	r := wire.NewReader(string(b))
	id.Writer, id.Incarnation, id.Key = clock.WriterID(r.Uint64()), clock.ReadDot(r), r.Text()
	if r.Len() > 0 {
		id.Apart = int(r.Byte())
		ok = ok && id.Apart != 0
	}
	return id, ok && err == nil && r.Done() == nil && id.Key != "" && id.Key < crdt.SystemPrefix
}

func (id QuarantineID) compare(o QuarantineID) int {
	return cmp.Or(strings.Compare(id.Key, o.Key), id.Incarnation.Compare(o.Incarnation), cmp.Compare(id.Writer, o.Writer), cmp.Compare(id.Apart, o.Apart))
}

// In finds the entry in its document's state, or returns nil.
func (id QuarantineID) In(s *crdt.State) *crdt.Held {
	held := s.Quarantine()
	var was *crdt.Held
	for i := range held {
		switch h := &held[i]; {
		case h.Incarnation != id.Incarnation || h.Writer != id.Writer:
		case h.Apart == id.Apart:
			return h
		case h.WasApart(id.Apart):
			was = h
		}
	}
	return was
}

// Quarantine returns a page of the entries under a prefix of keys, in key
// order, from just past after.
func (v *View) Quarantine(ctx context.Context, prefix string, after QuarantineID, limit int) (api.QuarantinePage, error) {
	var page api.QuarantinePage
	size, state := 0, new(crdt.State)
	var joined []crdt.Entry
	for r, err := range v.walk(ctx, max(prefix, after.Key), alsoUnsettled) {
		if err != nil || r.key >= crdt.SystemPrefix || !strings.HasPrefix(r.key, prefix) {
			return page, err
		}
		if !state.Resolve(r.joinInto(&joined), v).AtWith(v.Now, v.Grace).HasQuarantine() {
			continue
		}
		if err := r.loadFar(); err != nil {
			return page, err
		}
		displaced, err := v.DisplacedCopies(r.key)
		if err != nil {
			return page, err
		}
		committed := v.committed(r).Quarantine()
		for _, h := range state.Resolve(r.joinInto(&joined), v).AtWith(v.Now, v.Grace).Quarantine() {
			if id := idOf(r.key, &h); id.compare(after) <= 0 || len(displaced) > 0 && slices.Contains(displaced, id.String()) {
				continue
			}
			if n := len(page.Entries); n == limit || size >= MaxPageBytes {
				page.Next = &page.Entries[n-1].ID
				return page, nil
			}
			entry, err := v.presentHeld(r.key, &h, committed)
			if err != nil {
				return page, err
			}
			page.Entries, size = append(page.Entries, entry), size+len(entry.Doc)
		}
	}
	return page, nil
}

func (v *View) presentHeld(key string, h *crdt.Held, committed []crdt.Held) (api.QuarantineEntry, error) {
	id := idOf(key, h)
	entry := api.QuarantineEntry{ID: id.String(), Key: strings.Clone(key), Reason: h.Reason.String(), Doc: h.JSON(), Time: timeOf(h.Time)}
	entry.Deletes, entry.TTL, entry.Increments = h.Deletes, api.TTLOf(h.TTL), h.Increments()
	if h.Writer != 0 {
		entry.Change = clock.Dot{Writer: h.Writer, Seq: h.Seq}.String()
	}
	entry.Final = h.IsFinal(committed)
	late, err := v.LateGrants(key)
	if err != nil {
		return entry, err
	} else if ttl := late[h.Writer.String()].TTL; ttl != 0 {
		entry.TTL = api.TTLOf(ttl)
	}
	entry.Node, err = v.NodeOf(h.Writer)
	return entry, err
}
