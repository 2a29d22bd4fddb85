package resp

import (
	"errors"
	"fmt"
	"strconv"

	"github.com/tidwall/redcon"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/server/budget"
)

// maxReplyBytes bounds the answer to one command or transaction.
const maxReplyBytes = 16 << 20

// copies is about how many times over a reply or a queued command is in memory.
const copies = 3

// reply gathers answers. The two versions of the protocol differ, for our
// commands, only in nulls and maps.
type reply struct {
	bytes []byte
	resp3 bool
	// share pays for it, for the otherBytes of other answers that go with it, and for keptBytes of documents from which those have yet to be made.
	share                 *budget.Share
	otherBytes, keptBytes int
}

func (r *reply) status(s string) { r.bytes = redcon.AppendString(r.bytes, s) }
func (r *reply) error(s string)  { r.bytes = redcon.AppendError(r.bytes, s) }
func (r *reply) text(s string)   { r.bytes = redcon.AppendBulkString(r.bytes, s) }
func (r *reply) integer(n int64) { r.bytes = redcon.AppendInt(r.bytes, n) }
func (r *reply) array(n int)     { r.bytes = redcon.AppendArray(r.bytes, n) }

func (r *reply) texts(list []string) {
	r.array(len(list))
	for _, s := range list {
		r.text(s)
	}
}

func (r *reply) boolean(b bool) {
	if b {
		r.integer(1)
	} else {
		r.integer(0)
	}
}

func (r *reply) null() {
	if r.resp3 {
		r.bytes = append(r.bytes, "_\r\n"...)
	} else {
		r.bytes = redcon.AppendNull(r.bytes)
	}
}

// pairs starts a map of n names and values.
func (r *reply) pairs(n int) {
	if r.resp3 {
		r.bytes = append(strconv.AppendInt(append(r.bytes, '%'), int64(n), 10), "\r\n"...)
	} else {
		r.array(2 * n)
	}
}

func (r *reply) checkSize() error {
	size := r.otherBytes + len(r.bytes)
	if size > maxReplyBytes {
		return api.Errorf(api.CodeTooLarge, "the reply would pass %d bytes", maxReplyBytes)
	}
	return r.share.Grow(copies * (size + r.keptBytes))
}

// refusal is an error as Redis words it: clients branch on its first word.
type refusal string

func (r refusal) Error() string { return string(r) }

func refusef(format string, args ...any) error { return refusal(fmt.Sprintf(format, args...)) }

const (
	errSyntax     = refusal("ERR syntax error")
	errNotInteger = refusal("ERR value is not an integer or out of range")
)

// explain words an error for a Redis client. Libraries retry on LOADING and
// TRYAGAIN, so those are kept for refusals that changed nothing.
func (s *Server) explain(err error) string {
	if r, ok := errors.AsType[refusal](err); ok {
		return string(r)
	}
	switch api.CodeOf(err) {
	case "":
		s.opts.Log.Error("a Redis command failed", "error", err)
		return "ERR internal error; see the node's log"
	case api.CodeNotACounter:
		return "ERR hash value is not an integer"
	case api.CodeOverflow:
		return "ERR increment or decrement would overflow"
	case api.CodeUnauthorized:
		return "NOAUTH " + err.Error()
	case api.CodeOutsideShare:
		return "NOPERM " + err.Error()
	case api.CodeJoining:
		return "LOADING " + err.Error()
	case api.CodeRepairing, api.CodeUnavailable:
		return "TRYAGAIN " + err.Error()
	}
	return "ERR " + err.Error()
}
