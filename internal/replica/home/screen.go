package home

import (
	"encoding/json"
	"slices"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/share"
)

// A partial leaf's upstream screens the requests and answers that cross its link, in either direction. Carried
// changes must not cross: those of a depot have other keys, and those of the leaf would pass no guard.

// ScreenRequest returns a request as it may cross, or nil if it is about keys that the leaf's share does not allow.
// IsLeafs says that it sent the request.
func ScreenRequest(encoded []byte, leaf string, isLeafs bool, keys share.Share) []byte {
	q, err := decodeRequest(encoded)
	isOutside := func(e api.Edit) bool { return keys.CheckWrite(e.Key) != nil }
	if err != nil || slices.ContainsFunc(q.edits, isOutside) || q.kind == askRead && keys.CheckRead(q.subject) != nil || q.kind > askAway {
		return nil
	}
	if isLeafs && q.author != nil {
		q.author.Site = leaf
	}
	q.on = epoch.ID{} // so that its answer carries nothing
	return q.encode()
}

// ScreenAnswer returns a leaf's answer as it may cross.
func ScreenAnswer(encoded []byte) []byte {
	var a Answer
	if json.Unmarshal(encoded, &a) != nil {
		a = Answer{Problem: api.Errorf(api.CodeInternal, "the answer of a partial leaf cannot be read")}
	}
	a.Carried = nil
	return a.encode()
}

// HasLacked reports, once, that a zone has waited for another writer's changes, or may be about to.
func (h *Homes) HasLacked() bool { return h.lacked.Swap(false) }

// WasOffered reports, once, that a zone is about to move here. It is shut everywhere until this node has its record.
func (h *Homes) WasOffered() bool { return h.offered.Swap(false) }

// Refilled says that any record may have changed.
func (h *Homes) Refilled() { h.touch() }
