package standin

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"time"

	"tideline/internal/clock"
	"tideline/internal/merge"
	"tideline/internal/replica"
	"tideline/internal/store"
	"tideline/internal/vfs"
)

// feedBytes is about the most that the hub takes in one turn of its loop.
const feedBytes = 4 << 20

// hub is the one neighbour that holds the data, and folds it.
type hub struct {
	*replica.Replica
	site   *site
	unlock io.Closer
}

func openHub(ctx context.Context, s *site, dir string) (*hub, error) {
	disk, unlock, err := vfs.OS(dir)
	if err != nil {
		return nil, err
	}
	r, err := replica.Open(ctx, s, replica.Config{
		Store:     store.Config{FS: disk, Name: s.name, Writer: newWriter(), Now: time.Now, Wall: time.Now, Log: s.log},
		Advertise: s.net.Addr(), Seeds: []string{s.node},
	})
	if err != nil {
		return nil, errors.Join(err, unlock.Close())
	}
	return &hub{Replica: r, site: s, unlock: unlock}, nil
}

func newWriter() clock.WriterID { return clock.WriterID(max(rand.Uint64(), 1)) }

func (h *hub) close() error { return errors.Join(h.Close(), h.unlock.Close()) }

// feed waits for the disk if it must.
func (h *hub) feed(ctx context.Context, byDepot [][]merge.Span) error {
	var batch []merge.Span
	for size := 0; len(byDepot) > 0; batch, size = batch[:0], 0 {
		for ; len(byDepot) > 0 && size < feedBytes; byDepot = byDepot[1:] {
			for _, span := range byDepot[0] {
				batch, size = append(batch, span), size+len(span.Rows)
			}
		}
		for {
			var refusal error
			if err := h.site.Do(ctx, func() { refusal = h.Feed(batch) }); err != nil {
				return err
			}
			if refusal == nil {
				break
			} else if !errors.Is(refusal, store.ErrBusy) {
				return refusal
			}
			if err := pause(ctx); err != nil {
				return err
			}
		}
	}
	return nil
}
