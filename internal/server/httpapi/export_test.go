package httpapi

import (
	"slices"
	"strings"
	"testing"

	"golang.org/x/sync/semaphore"
)

// Description is the OpenAPI document.
var Description = description

// Roles returns the role that each route needs, by "METHOD /path".
func (s *Server) Roles() map[string]string {
	roles := map[string]string{}
	for _, rt := range s.routes {
		if !strings.HasPrefix(rt.path, "/debug/") { // Go's, and not part of the API
			roles[rt.method+" "+rt.path] = rt.role.String()
		}
	}
	return roles
}

// Pattern returns the path, with its placeholder, of the route that a request takes.
func (s *Server) Pattern(method, path string) string {
	for _, rt := range s.routes {
		if _, ok := rt.match(path); ok && rt.method == method {
			return rt.path
		}
	}
	return ""
}

// Parameters returns the names that a route's query may have, sorted.
func (s *Server) Parameters(method, path string) []string {
	for _, rt := range s.routes {
		if rt.method == method && rt.path == path {
			return slices.Sorted(slices.Values(rt.parameters))
		}
	}
	return nil
}

// LimitConnections is for a test that does not run in parallel.
func LimitConnections(t *testing.T, most int) {
	was := maxConnections
	t.Cleanup(func() { maxConnections = was })
	maxConnections = most
}

// LimitLargeBodies leaves room for only so many bytes of them, and has each wait for all that it may need.
func (s *Server) LimitLargeBodies(bytes int64) {
	s.arrivedBodies, s.largeBodies = semaphore.NewWeighted(0), semaphore.NewWeighted(bytes)
}

// LimitArrivedBodies leaves room for only so many bytes of those that pay as they come.
func (s *Server) LimitArrivedBodies(bytes int64) { s.arrivedBodies = semaphore.NewWeighted(bytes) }
