package extract

import (
	"slices"
	"strings"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/share"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

func (h *Holder) noteExtracted() {
	if _, m := h.store.Epoch(); m != nil {
		extracted, _ := share.Parse(m.Extract.Keys) // after an error it has none, and is fetched again
		h.extracted.Store(new(keysOf(extracted)))
	}
}

func errNotFetched(key string) error {
	return api.Errorf(api.CodeJoining, "this leaf's prefixes have changed, and it has yet to fetch %.200q", key)
}

// CheckRead implements [store.Partial].
func (h *Holder) CheckRead(key string, isPrefix bool) error {
	held := h.extracted.Load().Read
	if !isPrefix || h.keys.Read.Has(key) {
		if err := h.keys.CheckRead(key); err != nil || held.Has(key) {
			return err
		}
		return errNotFetched(key)
	}
	for _, prefix := range h.keys.Read {
		if strings.HasPrefix(prefix, key) && !held.Has(prefix) {
			return errNotFetched(prefix)
		}
	}
	return h.keys.CheckScan(key)
}

// CheckWrite implements [store.Partial].
func (h *Holder) CheckWrite(key string) error {
	if key == view.RosterPrefix+h.name { // the front refuses clients' changes to it; for the node's own, see [guard.mayList]
		return nil
	}
	if err := h.keys.checkWrite(key); err != nil || h.extracted.Load().has(key) {
		return err
	}
	return errNotFetched(key)
}

// LacksPrefixes reports that the share has grown, and that some of its keys are yet to be fetched.
func (h *Holder) LacksPrefixes() bool {
	held := h.extracted.Load()
	return slices.ContainsFunc(h.keys.stored, func(prefix string) bool { return !held.stored.Has(prefix) })
}

// HasFiles reports that the extract has the descriptions of its keys' files.
func (h *Holder) HasFiles() bool { return h.extracted.Load().Files }

// isForShare reports that an extract has this leaf's prefixes, with or without their files.
func (h *Holder) isForShare(m *snapshot.Manifest) bool {
	return strings.TrimPrefix(m.Extract.Keys, share.WithFiles) == h.encoded
}
