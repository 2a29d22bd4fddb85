package swarm

import (
	"encoding/json"
	"net/http"
	"slices"

	"github.com/tidewater-freight/tideline/api"
)

// LinksPath is where a node of `tideline dev` lets its swarm's links be cut, slowed and healed.
const LinksPath = "/dev/links"

// Links answers every request under [LinksPath].
type Links struct {
	Cut []string `json:"cut"` // the depots that are cut off
}

// Control serves LinksPath, and under it POST NAME/cut, POST NAME/heal, and POST NAME/slow with a [Link]. It checks no caller.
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
				refuse(w, api.Errorf(api.CodeNotFound, "no depot is named %q", r.PathValue("name")))
				return
			}
			act(s.nodes[i])
			list(w, r)
		}
	}
	mux.HandleFunc("GET "+LinksPath, list)
	mux.HandleFunc("POST "+LinksPath+"/{name}/cut", acting(s.Cut))
	mux.HandleFunc("POST "+LinksPath+"/{name}/heal", acting(s.Heal))
	mux.HandleFunc("POST "+LinksPath+"/{name}/slow", func(w http.ResponseWriter, r *http.Request) {
		var link Link
		if err := json.NewDecoder(r.Body).Decode(&link); err != nil || min(link.DownBytesPerSec, link.UpBytesPerSec, int64(link.RoundTrip)) < 0 {
			refuse(w, api.Errorf(api.CodeBadRequest, "a link's rates and its round trip are numbers, and cannot be negative"))
			return
		}
		acting(func(nodes ...*Node) { nodes[0].Shape(link) })(w, r)
	})
	return mux
}

func refuse(w http.ResponseWriter, problem *api.Error) {
	w.WriteHeader(problem.Status)
	_ = json.NewEncoder(w).Encode(problem) // a client that has gone needs no report
}
