package resp

import (
	"context"
	"time"
)

// untilHangUp returns a context for a long wait, which ends if the client hangs up. Otherwise a client
// that has gone would keep its connection's place. Only reading can tell, so what the client sends
// meanwhile is kept for [session.read]. The session must not read until it has called stop.
func (s *session) untilHangUp() (ctx context.Context, stop func()) {
	ctx, cancel := context.WithCancel(s.ctx)
	_ = s.conn.SetReadDeadline(time.Time{}) // if it fails, so does the read
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		piece := make([]byte, 4<<10)
		for len(s.ahead) < maxCommandBytes && s.readAhead.Grow(2*len(s.ahead)) == nil {
			n, err := s.conn.Read(piece)
			if s.ahead = append(s.ahead, piece[:n]...); err != nil {
				cancel()
				return
			}
		}
	}()
	return ctx, func() {
		_ = s.conn.SetReadDeadline(time.Now()) // the session sets its own before each read
		<-stopped
		cancel()
	}
}

// read gives what was read ahead, before any more.
func (s *session) read(p []byte) (int, error) {
	if len(s.ahead) == 0 {
		defer s.opts.Budget.Processor.GiveWay()
		return s.conn.Read(p)
	}
	n := copy(p, s.ahead)
	if s.ahead = s.ahead[n:]; len(s.ahead) == 0 {
		s.ahead = nil
		s.readAhead.Release()
	}
	return n, nil
}
