package ask

import (
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/host"
)

// Screen stands on the link to a node that is trusted with only some things. Its functions are called on the loop.
type Screen struct {
	// Request returns one as it may cross the link, or nil. IsTheirs says that it comes from that node.
	Request func(request []byte, isTheirs bool) []byte
	// Answer returns one of that node's as it may be passed on.
	Answer func([]byte) []byte
	// Opaque has the first bytes of the requests whose answers pass as they are.
	Opaque []byte
}

// SetScreen puts one on a neighbour's link.
func (a *Ask) SetScreen(link host.Link, s *Screen) { a.screens[link] = s }

// request lets everything pass if the screen is nil, and searches in any case.
func (s *Screen) request(request []byte, isTheirs bool) (_ []byte, passes bool) {
	if s == nil || len(request) == 0 {
		return request, true
	}
	request = s.Request(request, isTheirs)
	return request, request != nil
}

// takeScreenedAnswer lets a node answer only for itself. It could otherwise answer its own search for a depot, and so become the route to that.
func (a *Ask) takeScreenedAnswer(link host.Link, id uint64, answer []byte) {
	if a.routes.direct(a.passed[id].depot) != link {
		return
	}
	about := a.passed[id].about
	if c := a.passed[id].call; c != nil {
		about = subjectOf(c.request)
	}
	if s := a.screens[link]; len(answer) > 0 && !slices.Contains(s.Opaque, byte(about)) {
		answer = s.Answer(answer)
	}
	a.takeAnswer(link, id, answer)
}
