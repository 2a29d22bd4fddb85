package workload

import (
	"strconv"
	"strings"
)

// A shape is the ways in which one fleet's data differs from another's.
type shape struct {
	keyEnding keyEnding
	// sizeSpread is how far a document's text may be from its usual length, as a share of it.
	sizeSpread float64
	// docsPerBay sets how few keys the claims of the contend workload compete for.
	docsPerBay int
}

type keyEnding int

const (
	plainKeys  keyEnding = iota // depot-0007/lot-000123
	pathKeys                    // depot-0007/lot-000123/manifest/current
	randomKeys                  // depot-0007/lot-000123-9f3a1c0e77b2d4a1
	keyEndings
)

func (w *Workload) drawShape() shape {
	if !w.Varied {
		return shape{docsPerBay: 500}
	}
	r := w.dice(forShape, 0, 0)
	return shape{keyEnding: keyEnding(r.intN(int(keyEndings))), sizeSpread: 0.9 * r.float(), docsPerBay: 300 + r.intN(700)}
}

func (s shape) textScale(r *dice) float64 {
	if s.sizeSpread == 0 {
		return 1
	}
	return 1 + s.sizeSpread*(2*r.float()-1)
}

// DocumentsPrefix starts the key of every document that a depot owns.
const DocumentsPrefix = "depot-"

// Prefix returns what the keys of a depot's documents start with.
func Prefix(depot int) string { return string(appendPadded([]byte(DocumentsPrefix), depot, 4)) + "/" }

// Key returns a document's key. A created document falls among its depot's
// others, or in the churn workload at the tail of its depot's queue.
func (w *Workload) Key(d Doc) string {
	if d == Board {
		return "board"
	}
	key := []byte(Prefix(int(d.Depot)))
	nth := int(d.Number) - w.Docs
	switch {
	case nth >= 0 && w.queued:
		return string(appendPadded(append(key, "job."...), nth, 10))
	case nth >= 0:
		key = appendPadded(append(key, "lot-"...), nth*7919%w.Docs, 6)
		return string(key) + "." + strconv.Itoa(nth)
	}
	key = appendPadded(append(key, "lot-"...), int(d.Number), 6)
	switch w.shape.keyEnding {
	case pathKeys:
		key = append(key, "/manifest/current"...)
	case randomKeys:
		r := w.dice(forKey, int(d.Depot), int64(d.Number))
		key = strconv.AppendUint(append(key, '-'), r.next(), 16)
	}
	return string(key)
}

// ParseKey undoes Key. It returns false for a key that the workload never uses.
func (w *Workload) ParseKey(key string) (Doc, bool) {
	if key == w.Key(Board) {
		return Board, true
	}
	// What does not parse is left as zero, and fails the comparison at the end.
	owner, rest, _ := strings.Cut(strings.TrimPrefix(key, DocumentsPrefix), "/")
	depot, _ := strconv.Atoi(owner)
	var number int
	if _, nth, created := strings.Cut(rest, "."); created {
		number, _ = strconv.Atoi(nth)
		number += w.Docs
	} else if len(rest) >= len("lot-000000") {
		number, _ = strconv.Atoi(rest[len("lot-"):len("lot-000000")])
	}
	d := Doc{int32(depot), int32(number)}
	return d, depot >= 0 && depot < w.Depots && number >= 0 && w.Key(d) == key
}
