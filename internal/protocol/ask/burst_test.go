package ask

import (
	"context"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/base/wire"
)

func TestLongRequestsAreServedAFewAtATime(t *testing.T) {
	s := newRing(t, 3)
	server := s.Members[1].protocol
	link, served, shortCame := server.routes.direct("depot-0"), 0, 0
	server.cfg.Answer = func(_ context.Context, request []byte) []byte {
		if served++; len(request) == 1 {
			shortCame = served
		}
		return nil
	}
	for id := range uint64(16) {
		server.serve(link, id, make([]byte, 480_000))
	}
	if server.serve(link, 16, []byte{1}); server.long.serving > 3 || server.short.serving != 1 {
		t.Errorf("%d long requests and %d short ones are in hand", server.long.serving, server.short.serving)
	}
	if s.Run(5 * time.Second); served != 17 || shortCame == 0 {
		t.Errorf("%d were served", served)
	}
}

func TestABurstOfLongAnswersLeavesAThinLinkFreeOnceNobodyWaits(t *testing.T) {
	t.Run("plain", func(t *testing.T) { playBurst(t, 0) })
	t.Run("pressing", func(t *testing.T) { playBurst(t, 'l') })
}

func playBurst(t *testing.T, pressing byte) {
	s := newRing(t, 3)
	server, answered := s.Members[1], 0
	server.Path.UplinkBytesPerSec = 32_000
	server.protocol.cfg.Pressing = pressing
	server.protocol.cfg.Answer = func(context.Context, []byte) []byte { return make([]byte, 100_000) }
	for range 100 {
		s.Members[0].protocol.Ask(server.Name, []byte("long"), 10*time.Second, func(answer []byte, _ error) { answered += min(len(answer), 1) })
		s.Run(100 * time.Millisecond)
	}
	s.Run(10 * time.Second)
	if _, err := s.ask(server.Name); err != nil || answered == 0 {
		t.Errorf("%d of the burst were answered, and the next request got: %v", answered, err)
	}
}

func TestABacklogStarvesNoPressingAnswer(t *testing.T) {
	s := newRing(t, 12)
	busy := s.Members[1]
	busy.Path.UplinkBytesPerSec = 125_000
	link := busy.protocol.routes.direct("depot-0")
	filler := wire.AppendString(wire.AppendUint64([]byte{frameAnswer}, 0), string(make([]byte, 30_000)))
	for _, server := range s.Members[1:3] { // the second's answers pass through the first
		server.protocol.cfg.Pressing = 'l'
		server.protocol.cfg.Answer = func(context.Context, []byte) []byte { return make([]byte, 24_000) }
		for i := range 10 {
			ended := false
			s.Members[0].protocol.Ask(server.Name, []byte("long"), 10*time.Second, func(_ []byte, err error) {
				if ended = true; err != nil {
					t.Errorf("request %d to %s: %v", i, server.Name, err)
				}
			})
			for ; !ended; s.Run(10 * time.Millisecond) {
				for busy.Queued(link) < 128<<10 {
					busy.Send(link, host.Frame{Topic: host.TopicCopies, Body: filler})
				}
			}
		}
	}
}
