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
	// joined says that the disk has had to catch up, and it has yet to be seen whether the depot had a past.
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
	hadAPast := false
	h.start(&r.job, "note that the disk has been replaced", func(context.Context) error {
		own := h.Store.WrittenBy(h.Store.ShownClock(), func(depot string) bool { return depot == h.Name })
		isEarlier := func(d clock.Dot) bool { return !h.IsLane && !slices.Contains(h.Store.WritersSinceStart(), d.Writer) }
		if hadAPast = slices.ContainsFunc(own.Dots(), isEarlier); !hadAPast {
			return nil
		}
		return vfs.Save(h.Disk, replacedFile, replacedVersion, nil)
	}, func(err error) { r.joined, r.known = err != nil, hadAPast && err == nil })
}
