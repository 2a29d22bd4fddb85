package relay

import (
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/codec/live"
	"github.com/tidewater-freight/tideline/internal/codec/stream"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// encoder is the sending end of a link's live changes: see [live.Encoder].
type encoder interface {
	Append(b []byte, spans []crdt.Span) ([]byte, error)
	Forget(clock.WriterID)
	Forgetful() bool
}

// decoder is the receiving end.
type decoder interface {
	Decode(batch string) ([]crdt.Span, error)
}

func codersFor(version host.Version) (encoder, decoder) {
	if version < host.Version12 {
		return new(stream.Encoder), new(stream.Decoder)
	}
	return new(live.Encoder), new(live.Decoder)
}
