package aside

import (
	"encoding/base64"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/segment"
	"github.com/tidewater-freight/tideline/internal/storage/store"
)

// A value is settled by creating one of the swarm's own documents, whose key names the list and the value.
// A write over a listed value creates that mark in its own change. So whoever has the write, or the
// discard, knows of the settling: it does not depend on any holder, and no old copy can bring the value back.

const markPrefix = crdt.SystemPrefix + "settled/"

const tagBytes = 12

// Tag is a short name for the list, which [Aside.ClearLoss] takes.
func (l List) Tag() string {
	return fmt.Sprintf("%012x", xxh3.HashString(l.key())>>16)
}

// Mark is the key of the document that settles the value.
func (l *Listed) Mark() string {
	serial := binary.BigEndian.AppendUint64(nil, uint64(segment.SerialOf(l.Place, l.Change)))
	return markPrefix + l.List.Tag() + base64.RawURLEncoding.EncodeToString(serial)
}

func serialOfMark(key string) (segment.Serial, bool) {
	serial, err := base64.RawURLEncoding.DecodeString(key[len(markPrefix)+tagBytes:])
	if err != nil || len(serial) != 8 {
		return 0, false
	}
	return segment.Serial(binary.BigEndian.Uint64(serial)), true
}

// Settle durably takes values off their lists. It is called off the loop.
func (a *Aside) Settle(values []Listed) error {
	for i := range values {
		doc, _ := json.Marshal(map[string]string{"key": values[i].Key}) // for the owner's watchers; strings always encode
		if _, err := a.node.Store.WriteSystem(values[i].Mark(), doc); err != nil {
			return err
		}
	}
	return nil
}

// Overwritable is [store.Config.Listed]. A list that cannot be read keeps its values.
func (a *Aside) Overwritable(key string) (listed []store.Listed) {
	values, _ := a.Of(key)
	for i := range values {
		listed = append(listed, store.Listed{Field: values[i].Field, Mark: values[i].Mark()})
	}
	return listed
}

// Applied must be told of every span that has become visible. It may be called on any goroutine.
func (a *Aside) Applied(span crdt.Span) {
	if !span.MayName(listPrefix) && !span.MayName(markPrefix) && !span.MayName(editionsKey) {
		return
	}
	var e crdt.Entry
	for r := wire.NewReader(span.Rows); r.Len() > 0; {
		switch key := crdt.ReadRow(r, &e); {
		case key == editionsKey || strings.HasPrefix(key, listPrefix):
			a.catalog.invalidate(key)
		case strings.HasPrefix(key, markPrefix) && len(key) > len(markPrefix)+tagBytes:
			a.noteMark(key[len(markPrefix):][:tagBytes], &e)
		}
	}
}

func (a *Aside) noteMark(tag string, e *crdt.Entry) {
	if e.Kind == crdt.Create {
		a.catalog.mu.Lock()
		defer a.catalog.mu.Unlock()
		a.catalog.marks[strings.Clone(tag)]++
		return
	}
	var key string
	if e.Kind != crdt.Value || json.Unmarshal([]byte(e.Value), &key) != nil || store.CheckKey(key) != nil {
		return
	}
	for _, own := range []*ownList{a.own.Load(), a.released.Load()} {
		if own != nil && slices.ContainsFunc(own.sources, func(src source) bool { return src.Tag() == tag }) {
			a.node.Changed(key)
		}
	}
}

// Swapped must be called when the store has changed other than by spans. It may be called on any goroutine.
func (a *Aside) Swapped() { a.catalog.invalidate("") }

// countMarks returns how many of a list's have been seen. With reset it starts again from none.
func (c *catalog) countMarks(l List, reset bool) int {
	c.mu.Lock()
	defer c.mu.Unlock()
	count := c.marks[l.Tag()]
	if reset {
		delete(c.marks, l.Tag())
	}
	return count
}
