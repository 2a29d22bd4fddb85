package resp

import (
	"cmp"
	"context"
	"errors"
	"net"
	"os"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/server/budget"
	"github.com/tidewater-freight/tideline/internal/server/token"
	"github.com/tidewater-freight/tideline/internal/storage/record"
	"github.com/tidewater-freight/tideline/internal/storage/store"
)

const (
	// readBytes is the most read at once, which bounds how many pipelined writes
	// share an fsync: a few hundred small ones.
	readBytes = 16 << 10
	// flushBytes of replies are sent before another command runs.
	flushBytes = 64 << 10
	// maxCommandBytes fits a whole document and its framing.
	maxCommandBytes = 2 * api.MaxDocBytes
	// Until it has given a token, a client may hold this much, for this long.
	maxStrangerBytes = readBytes
	strangerTimeout  = time.Minute

	maxReadTime  = 5 * time.Second // for the documents of one command or transaction
	writeTimeout = 30 * time.Second
	stopGrace    = time.Second
)

// session is one client's connection. It belongs to one goroutine.
type session struct {
	*Server
	ctx   context.Context
	conn  net.Conn
	host  string // of the client, if it has one
	began time.Time

	secret string
	out    reply
	multi  *multi     // nil outside MULTI
	view   api.View   // of the latest answer about documents
	writes []*request // yet to be made. Invariant: their replies come after all of out.
	ended  bool

	arrival arrival
	ahead   []byte // see [session.untilHangUp]

	// The memory that is kept for a command that has not all come, for a MULTI, for replies, and for ahead.
	receiving, queued, replying, readAhead budget.Share
}

func (s *Server) newSession(ctx context.Context, conn net.Conn) *session {
	nothing := s.opts.Budget.Share()
	return &session{Server: s, ctx: ctx, conn: conn, began: time.Now(), receiving: nothing, queued: nothing, replying: nothing, readAhead: nothing}
}

// role is looked up afresh, so that revoking a token takes effect at once.
func (s *session) role() token.Role {
	grant, _ := s.gate.Grant(s.secret) // it cannot fail once logging in has succeeded
	return grant.Role
}

// checkKeys refuses keys or prefixes that the client's token is not for.
func (s *session) checkKeys(need token.Role, keys ...string) error {
	grant, err := s.gate.Grant(s.secret)
	if err != nil {
		return err
	}
	if grant.Role == token.None {
		return errNoAuth
	}
	grant = grant.For(need)
	for _, key := range keys {
		if !grant.Covers(key) {
			return refusef("NOPERM this token is only for keys under %q", grant.Prefixes)
		}
	}
	return nil
}

func (s *session) run() {
	s.host, _, _ = net.SplitHostPort(s.conn.RemoteAddr().String())
	defer s.conn.Close()
	defer s.receiving.Release()
	defer s.queued.Release()
	defer s.replying.Release()
	defer s.readAhead.Release()
	defer context.AfterFunc(s.ctx, func() {
		_ = s.conn.SetReadDeadline(time.Now())
		_ = s.conn.SetWriteDeadline(time.Now().Add(stopGrace))
	})()
	strangerUntil := time.Now().Add(strangerTimeout)
	var in []byte
	for !s.ended {
		limit, deadline := maxCommandBytes, time.Time{}
		if s.role() == token.None {
			limit, deadline = maxStrangerBytes, strangerUntil
		}
		// Checking ctx second means that a stop's deadline is never overwritten unseen.
		if s.conn.SetReadDeadline(deadline) != nil || s.ctx.Err() != nil {
			return
		}
		if len(in) >= limit {
			s.hangUp(refusef("ERR Protocol error: a command may have at most %d bytes", limit))
			return
		}
		if len(in) < readBytes {
			s.receiving.Release()
		}
		if err := s.receiving.Grow(copies * len(in)); err != nil {
			s.hangUp(err)
			return
		}
		in = slices.Grow(in, readBytes)
		n, err := s.read(in[len(in) : len(in)+readBytes])
		if err != nil {
			return
		}
		in = keep(in, s.consume(in[:len(in)+n]))
	}
}

// consume runs and answers every whole command in data, and returns the rest.
func (s *session) consume(data []byte) []byte {
	for !s.ended {
		args, rest, err := s.arrival.next(data)
		if err != nil {
			s.hangUp(err)
			return nil
		}
		if len(rest) == len(data) {
			break
		}
		data = rest
		if len(args) > 0 {
			s.dispatch(args)
		}
		if len(s.out.bytes) >= flushBytes {
			s.flush()
		}
	}
	s.commit()
	s.flush()
	return data
}

// keep moves rest to the start of buf, or lets go of a buf that has grown large.
func keep(buf, rest []byte) []byte {
	if cap(buf) > 2*flushBytes && len(rest) < readBytes {
		buf = nil
	}
	return append(buf[:0], rest...)
}

// submit runs a request. A write waits for those that follow it in the pipeline.
func (s *session) submit(r *request) {
	var read, written []string
	for _, step := range r.Steps {
		if step.Op == "" {
			read = append(read, step.Key)
		} else {
			written = append(written, step.Key)
		}
	}
	if err := cmp.Or(s.checkKeys(token.Read, read...), s.checkKeys(token.Write, written...)); err != nil {
		s.refuse(err)
		return
	}
	if r.writes() {
		r.Guard, r.Author = s.guardOf(s.secret), s.author()
		s.writes = append(s.writes, r)
		// Only a transaction can have a large reply, and they must not pile up.
		if r.isExec {
			s.commit()
		}
		return
	}
	s.commit()
	done, _ := s.opts.Budget.AwaitRead(context.WithoutCancel(s.ctx), s.sourceOf(r), true)
	view, err := s.backend.Look(limitTime(r.Steps))
	done()
	s.answer(r, view, err)
}

// sourceOf has a key only if the requests use no other.
func (s *session) sourceOf(requests ...*request) budget.Source {
	from := budget.Source{Client: cmp.Or(s.secret, s.host)}
	for _, r := range requests {
		for _, step := range r.Steps {
			if from.Key != "" && from.Key != step.Key {
				return budget.Source{Client: from.Client}
			}
			from.Key = step.Key
		}
	}
	return from
}

func (s *session) author() record.Author {
	grant, _ := s.gate.Grant(s.secret) // the write's guard meets any error
	return record.Author{Token: grant.Name}
}

// guardOf refuses a write whose token has been revoked while it waited.
func (s *Server) guardOf(secret string) store.Guard {
	return func() error {
		grant, err := s.gate.Grant(secret)
		if err == nil && grant.Role < token.Write {
			return api.Errorf(api.CodeUnauthorized, "this token has been revoked, or may no longer write")
		}
		return err
	}
}

// limitTime makes reads fail once they have kept their turn for too long, as a thousand of wide documents would.
func limitTime(steps []store.Step) []store.Step {
	var began time.Time
	for i := 1; i < len(steps); i++ {
		see := steps[i].See
		steps[i].See = func(doc []byte) (bool, error) {
			if began.IsZero() {
				began = time.Now()
			}
			if time.Since(began) > maxReadTime {
				return false, api.Errorf(api.CodeTooLarge, "these reads take over %v together; split them", maxReadTime)
			}
			return see(doc)
		}
	}
	return steps
}

// commit makes the waiting writes durable, and answers them.
func (s *session) commit() {
	if len(s.writes) == 0 {
		return
	}
	transactions := make([]*store.Transaction, len(s.writes))
	size := budget.Write{Source: s.sourceOf(s.writes...), Patient: true}
	for i, r := range s.writes {
		transactions[i] = &r.Transaction
		for j := range r.Steps {
			size.Fields += budget.Fields(r.Steps[j].Doc)
			size.Bytes += len(r.Steps[j].Doc)
		}
	}
	// Even a node that is stopping answers the commands that it has taken.
	done, _ := s.opts.Budget.AwaitWrite(context.WithoutCancel(s.ctx), size)
	views := s.backend.Transact(transactions)
	done()
	for i, view := range views {
		s.answer(s.writes[i], view, s.writes[i].Err)
	}
	s.writes = nil
}

func (s *session) answer(r *request, view api.View, err error) {
	s.view = view
	switch {
	case err == nil:
		r.appendReply(&s.out, s.explain)
	case r.isExec && api.CodeOf(err).Status() < 500:
		s.out.error("EXECABORT Transaction discarded because of: " + s.explain(err))
	default:
		s.out.error(s.explain(err))
	}
}

// refuse answers the latest command with an error, after the writes before it.
func (s *session) refuse(err error) {
	s.commit()
	s.out.error(s.explain(err))
}

func (s *session) hangUp(err error) {
	s.refuse(err)
	s.flush()
	s.ended = true
}

func (s *session) flush() {
	defer s.replying.Release()
	if len(s.out.bytes) == 0 {
		return
	}
	for rest := s.out.bytes; len(rest) > 0; {
		timeout, stopping := writeTimeout, s.ctx.Err() != nil
		if stopping {
			timeout, s.ended = stopGrace, true
		}
		err := s.conn.SetWriteDeadline(time.Now().Add(timeout))
		sent, sendErr := s.conn.Write(rest)
		stillReading := sent > 0 && errors.Is(sendErr, os.ErrDeadlineExceeded) && s.ctx.Err() == nil
		if rest = rest[sent:]; errors.Join(err, sendErr) != nil && !stillReading {
			s.ended = true
			break
		}
	}
	s.out.bytes = keep(s.out.bytes, nil)
}
