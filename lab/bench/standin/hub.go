package standin

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/replica"
	"github.com/tidewater-freight/tideline/internal/storage/store"
)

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
func (h *hub) feed(ctx context.Context, spans []crdt.Span) error {
	for {
		var refusal error
		if err := h.site.Do(ctx, func() { refusal = h.Feed(spans) }); err != nil {
			return err
		}
		if !errors.Is(refusal, store.ErrBusy) {
			return refusal
		}
		if err := pause(ctx); err != nil {
			return err
		}
	}
}
