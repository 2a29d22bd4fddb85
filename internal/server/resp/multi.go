package resp

import (
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/storage/store"
)

// request is what runs as a unit: one command, or all of a MULTI. Its steps
// write its reply as they see their documents.
type request struct {
	store.Transaction
	reply
	postponed []postponed
	series    *series // the latest
	// plannedBytes is what its steps take, besides their arguments.
	plannedBytes int
	isExec       bool
	clock        interface{ TimeOfDay() time.Time }
}

func (s *session) newRequest() *request {
	return &request{reply: reply{resp3: s.out.resp3, share: &s.replying}, clock: s.backend}
}

func (r *request) writes() bool {
	return slices.ContainsFunc(r.Steps, func(s store.Step) bool { return s.Op != "" })
}

// multi is a transaction that is being queued.
type multi struct {
	request  *request // nil once a command was refused
	commands int
	size     int
}

func (s *session) begin([]string) error {
	if s.multi != nil {
		return refusal("ERR MULTI calls can not be nested")
	}
	s.multi = &multi{request: s.newRequest()}
	s.out.status("OK")
	return nil
}

// enqueue adds a command to the transaction. If the command is refused, here or
// already by err, EXEC will be too.
func (s *session) enqueue(c command, args []string, err error) error {
	m := s.multi
	if err == nil {
		err = m.add(c, args)
	}
	if err == nil && m.request != nil {
		err = s.queued.Grow(copies*m.size + m.request.plannedBytes)
	}
	if err != nil {
		m.request = nil
		s.queued.Release()
		return err
	}
	s.out.status("QUEUED")
	return nil
}

func (m *multi) add(c command, args []string) error {
	const overhead = 16 // of an argument, even an empty one
	for _, arg := range args {
		m.size += len(arg) + overhead
	}
	m.commands++
	switch {
	case c.plan == nil:
		return refusal("ERR this command cannot be in a MULTI")
	case m.request == nil:
		return nil
	}
	if err := c.plan(m.request, args); err != nil {
		return err
	}
	if max(m.commands, len(m.request.Steps)) > api.MaxBatchEdits || m.size > api.MaxBatchBytes {
		return api.Errorf(api.CodeTooLarge, "a transaction has at most %d commands and %d bytes", api.MaxBatchEdits, api.MaxBatchBytes)
	}
	return nil
}

func (s *session) exec([]string) error {
	m := s.multi
	s.multi = nil
	defer s.queued.Release()
	switch {
	case m == nil:
		return refusal("ERR EXEC without MULTI")
	case m.request == nil:
		return refusal("EXECABORT Transaction discarded because of previous errors.")
	}
	m.request.isExec = true
	m.request.array(m.commands)
	s.submit(m.request)
	return nil
}

func (s *session) discard([]string) error {
	if s.multi == nil {
		return refusal("ERR DISCARD without MULTI")
	}
	s.multi = nil
	s.queued.Release()
	s.out.status("OK")
	return nil
}
