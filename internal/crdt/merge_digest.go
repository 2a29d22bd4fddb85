package crdt

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// Digest sums a hash of every shown and quarantined value in a store.
// Being a sum, it follows a change without reading what the change left alone.
type Digest [2]uint64

// Add returns the digest of both contents together.
func (d Digest) Add(o Digest) Digest { return Digest{d[0] + o[0], d[1] + o[1]} }

func (d Digest) String() string { return fmt.Sprintf("%016x%016x", d[0], d[1]) }

// DigestChange is what to add to a digest when a document goes from one state
// to another. Load fetches a long value; one that both states share is not needed.
func DigestChange(key string, before, after *State, load func(valuePointer uint32) (string, error)) (Digest, error) {
	if strings.HasPrefix(key, SystemPrefix) {
		return Digest{}, nil
	}
	d := digester{load: load}
	scope := wire.AppendString(make([]byte, 0, 256), key)
	d.differences(scope, before.leaves, after.leaves)
	d.frame(subtract, scope, before)
	d.frame(add, scope, after)
	return d.sum, d.err
}

// Digesting is a [DigestChange] that is under way. It has taken what it needs of the earlier state.
type Digesting struct {
	key string
	// before is nil if the document was so large that there may be room for only one state. Its facts are then in the digester, but for the far ones.
	before *State
	digester
	far []leaf
}

// StartDigest resolves a document's earlier entries in s, which must be left alone until the digest is finished.
func (s *State) StartDigest(key string, old []Entry, outlook Outlook, load func(valuePointer uint32) (string, error)) Digesting {
	d := Digesting{key: key, before: s.Resolve(old, outlook), digester: digester{load: load}}
	if len(old) > BulkyEntries && !strings.HasPrefix(key, SystemPrefix) {
		d.far, d.before = d.allButLongValues(subtract, wire.AppendString(make([]byte, 0, 256), key), s), nil
		*s = State{}
	}
	return d
}

// Finish returns the change from those entries to a state.
func (d *Digesting) Finish(after *State) (Digest, error) {
	if d.before != nil {
		return DigestChange(d.key, d.before, after, d.load)
	}
	scope := wire.AppendString(make([]byte, 0, 256), d.key)
	d.differences(scope, d.far, d.allButLongValues(add, scope, after))
	return d.sum, d.err
}

// allButLongValues digests a state, but for the leaves that it returns. Those need not be loaded if they have not changed.
func (d *digester) allButLongValues(sign uint64, scope []byte, s *State) (far []leaf) {
	for i := range s.leaves {
		if l := &s.leaves[i]; l.valuePointer != 0 {
			far = append(far, leaf{path: l.path, text: l.text, valuePointer: l.valuePointer, beaten: l.beaten}) // which holds on to no entry
		} else {
			d.leaf(sign, scope, l)
		}
	}
	d.frame(sign, scope, s)
	return far
}

func (d *digester) differences(scope []byte, old, now []leaf) {
	for len(old) > 0 || len(now) > 0 {
		switch {
		case len(old) > 0 && len(now) > 0 && old[0].sameFact(&now[0]):
			old, now = old[1:], now[1:]
		case len(now) == 0 || len(old) > 0 && old[0].path <= now[0].path:
			d.leaf(subtract, scope, &old[0])
			old = old[1:]
		default:
			d.leaf(add, scope, &now[0])
			now = now[1:]
		}
	}
}

func (l *leaf) sameFact(o *leaf) bool {
	return l.beaten == o.beaten && l.valuePointer == o.valuePointer && l.path == o.path && l.text == o.text
}

// The signs with which a fact enters a digest.
const add, subtract = 1, ^uint64(0)

type digester struct {
	sum  Digest
	load func(valuePointer uint32) (string, error)
	err  error
}

func (d *digester) fact(sign uint64, fact []byte) {
	h := xxh3.Hash128(fact)
	d.sum = d.sum.Add(Digest{sign * h.Hi, sign * h.Lo})
}

func (d *digester) leaf(sign uint64, scope []byte, l *leaf) {
	if l.beaten { // it may be listed at its own depot instead, so replicas can differ
		return
	}
	text := l.text
	if l.valuePointer != 0 && text == "" && d.err == nil {
		text, d.err = d.load(l.valuePointer)
	}
	d.fact(sign, append(wire.AppendString(append(scope, 0), string(l.path)), text...))
}

// number digests a counter's leaf.
func (d *digester) number(sign uint64, scope []byte, path Path, n amount) {
	fact := wire.AppendString(append(scope, 0), string(path))
	if n.fitsInt64() {
		d.fact(sign, strconv.AppendInt(fact, int64(n.lo), 10))
	} else {
		d.fact(sign, append(fact, n.String()...))
	}
}

func (d *digester) existence(sign uint64, scope []byte, expires int64) {
	d.fact(sign, wire.AppendVarint(append(scope, 1), expires))
}

// frame digests all but the document's own leaves: that it exists, and its quarantine.
func (d *digester) frame(sign uint64, scope []byte, s *State) {
	if s.Exists() {
		d.existence(sign, scope, s.Expires())
	}
	for _, h := range s.Quarantine() {
		const quarantined = 2 // where a leaf has 0
		held := wire.AppendUint64(h.Incarnation.Append(append(scope, quarantined)), uint64(h.Writer))
		held = append(held, byte(h.Reason))
		d.fact(sign, held)
		for i := range h.leaves {
			d.leaf(sign, held, &h.leaves[i])
		}
	}
}
