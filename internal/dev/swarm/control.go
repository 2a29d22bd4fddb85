package swarm

import (
	"encoding/json"
	"net/http"
	"slices"

	"github.com/tidewater-freight/tideline/api"
)

// LinksPath is where a node of `tideline dev` lets its swarm's links be cut and healed.
const LinksPath = "/dev/links"

// Links answers every request under [LinksPath].
type Links struct {
	Cut []string `json:"cut"` // the depots that are cut off
}

// Control serves LinksPath, and under it POST NAME/cut and POST NAME/heal. It checks no caller.
func (s *Swarm) Control() http.Handler {
	mux := http.NewServeMux()
	list := func(w http.ResponseWriter, _ *http.Request) {
		links := Links{Cut: []string{}}
		s.net.mu.RLock()
		for _, n := range s.nodes {
			if n.site.island != mainland {
				links.Cut = append(links.Cut, n.Name)
			}
		}
		s.net.mu.RUnlock()
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(links) // a client that has gone needs no report
	}
	acting := func(act func(...*Node)) http.HandlerFunc {
		return func(w http.ResponseWriter, r *http.Request) {
			i := slices.IndexFunc(s.nodes, func(n *Node) bool { return n.Name == r.PathValue("name") })
			if i < 0 {
				w.WriteHeader(http.StatusNotFound)
				_ = json.NewEncoder(w).Encode(api.Errorf(api.CodeNotFound, "no depot is named %q", r.PathValue("name")))
				return
			}
			act(s.nodes[i])
			list(w, r)
		}
	}
	mux.HandleFunc("GET "+LinksPath, list)
	mux.HandleFunc("POST "+LinksPath+"/{name}/cut", acting(s.Cut))
	mux.HandleFunc("POST "+LinksPath+"/{name}/heal", acting(s.Heal))
	return mux
}
