package home

import (
	"context"
	"errors"
	"io/fs"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/storage/store"
)

// A depot's first disk may open the zone of its own name without asking anybody. A later one may not: the earlier disk may
// have opened it, and only a node that is away may know. So a disk keeps a file that says that it has forgotten some of its depot's past.

const replacedFile, replacedVersion = "replaced", 1

type replacement struct {
	job
	// joined says that the disk has had to catch up, and that the depot may have had a past. known says that the file is there.
	joined, known bool
}

func (h *Homes) loadReplacement() {
	_, err := vfs.Load(h.Disk, replacedFile, replacedVersion)
	h.replacement.known, h.replacement.joined = !errors.Is(err, fs.ErrNotExist), h.Copied
}

func (h *Homes) noteReplacement() {
	r := &h.replacement
	if _, behind := h.Store.Behind(); behind != nil {
		r.joined = r.joined || errors.Is(behind, store.ErrJoining)
		return
	} else if !r.joined || r.known || !h.ready(&r.job) {
		return
	}
	own := h.Store.WrittenBy(h.Store.ShownClock(), func(depot string) bool { return depot == h.Name })
	isEarlier := func(d clock.Dot) bool { return !slices.Contains(h.Store.WritersSinceStart(), d.Writer) }
	if r.joined = !h.IsLane && slices.ContainsFunc(own.Dots(), isEarlier); r.joined {
		h.start(&r.job, "note that the disk has been replaced", func(context.Context) error {
			return vfs.Save(h.Disk, replacedFile, replacedVersion, nil)
		}, func(err error) { r.known = err == nil })
	}
}
