package httpapi

import "net/http"

func (s *Server) fleet(w http.ResponseWriter, r *http.Request, _ string) error {
	fleet, err := s.backend.Fleet(r.Context())
	if err != nil {
		return err
	}
	fleet.Sites = orEmpty(fleet.Sites)
	return sendJSON(compressing(w, r), fleet)
}
