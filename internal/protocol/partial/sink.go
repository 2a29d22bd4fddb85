package partial

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/protocol/leaf"
	"github.com/tidewater-freight/tideline/internal/storage/extract"
)

// longestPause bounds the wait after a failure, which doubles from a second.
const longestPause = 30 * time.Second

// Sink implements [leaf.Sink]. A holder cannot take a part twice, so after a failure the update must be sent again.
// That costs the link, so each failure in a row is followed by a longer pause.
type Sink struct {
	*extract.Holder
	Now func() time.Time // steady
	Log *slog.Logger
	// HasRoom fails while the disk is too full for another try to be worth its bytes.
	HasRoom func() error

	failure error
	pause   time.Duration
	until   time.Time
}

// Position implements [leaf.Sink].
func (s *Sink) Position(to host.Peer) []byte { return s.Holder.Position(to.Version >= host.Version12) }

// Apply implements [leaf.Sink].
func (s *Sink) Apply(ctx context.Context, parts []string) error {
	for i := 0; i < len(parts) && s.failure == nil; i++ {
		if s.failure = s.Holder.Apply(ctx, parts[i]); s.failure != nil {
			s.Log.Warn("could not apply an update; will ask for it again", "error", s.failure)
			if s.Now().Sub(s.until) > longestPause {
				s.pause = 0
			}
			s.until, s.pause = s.Now().Add(s.pause), min(max(2*s.pause, time.Second), longestPause)
		}
	}
	err := s.failure
	if errors.Is(err, wire.ErrMalformed) { // for which the leaf leaves its upstream
		s.failure = nil
	} else if err != nil && !s.Now().Before(s.until) && s.HasRoom() == nil {
		s.failure, err = nil, leaf.ErrOutdated
	}
	return err
}
