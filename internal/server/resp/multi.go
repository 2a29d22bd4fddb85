package resp

import (
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/storage/store"
)

// request is what runs as a unit: one command, or all of a MULTI. Its steps
// write each command's answer in its reply as they see their documents: see [request.answering].
type request struct {
	store.Transaction
	reply
	answers []answer           // one for each command
	current *answer            // the one that is being written
	series  map[string]*series // by key, if it has the key's last step
	// plannedBytes is what its steps take, besides their arguments.
	plannedBytes int
	isExec       bool
	clock        interface{ TimeOfDay() time.Time }
}

func (s *session) newRequest() *request {
	return &request{reply: reply{resp3: s.out.resp3, share: &s.replying}, clock: s.backend}
}

// plan adds a command.
func (r *request) plan(c command, args []string) error {
	r.answers = append(r.answers, answer{})
	return c.plan(r, args)
}

// addStep adds a step of the latest command, which no other command shares.
func (r *request) addStep(step store.Step) {
	delete(r.series, step.Key)
	see, at := step.See, len(r.answers)-1
	step.See = func(doc []byte) (edit bool, err error) {
		defer r.answering(at)()
		return see(doc)
	}
	r.Steps = append(r.Steps, step)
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
	if err := m.request.plan(c, args); err != nil {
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
