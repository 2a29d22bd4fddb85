package bench

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/tidewater-freight/tideline/lab/workload"
)

// A Bookmark is all that a depot remembers between phases. The writes themselves
// follow from the seed.
type Bookmark struct {
	Spec  workload.Spec `json:"spec"`
	Depot int           `json:"depot"`
	// Next is how many writes have been sent. All but Doubtful were acknowledged.
	Next int64 `json:"next"`
	// Audited is what Next was at the last audit. An outage is taken to span
	// the writes since.
	Audited int64 `json:"audited"`
	// Doubtful holds the writes that failed, and so may or may not have landed.
	Doubtful []workload.Write `json:"doubtful"`
}

// LoadBookmark reads a depot's bookmark, or starts one if the file does not exist.
func LoadBookmark(path string, spec workload.Spec, depot int) (*Bookmark, error) {
	if depot < 0 || depot >= spec.Depots {
		return nil, fmt.Errorf("depot %d is not among 0 to %d", depot, spec.Depots-1)
	}
	b := &Bookmark{Spec: spec, Depot: depot}
	if err := readJSON(path, b); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if b.Spec != spec || b.Depot != depot {
		return nil, fmt.Errorf("%s belongs to depot %d of %+v; use the same flags, or a new swarm and a new bookmark", path, b.Depot, b.Spec)
	}
	return b, nil
}

// Save writes the bookmark to a file.
func (b *Bookmark) Save(path string) error { return writeJSON(path, b) }

// An expectation is what one depot's acknowledged writes say of a document.
type expectation struct {
	set      [workload.Fields]workload.Value // its latest value for each field, if any
	added    int64
	deleted  bool
	doubtful bool // a write failed, so none of the above can be relied on
}

func (e *expectation) apply(w workload.Write) {
	for f, v := range w.Set {
		if v != 0 {
			e.set[f] = v
		}
	}
	e.added += w.By
	e.deleted = w.Op == workload.Delete
}

// expectations replays the writes up to the bookmark.
func (b *Bookmark) expectations(work *workload.Workload) map[workload.Doc]expectation {
	docs := map[workload.Doc]expectation{}
	for index := range b.Next {
		w := work.Write(b.Depot, index)
		e := docs[w.Doc]
		e.apply(w)
		docs[w.Doc] = e
	}
	for _, w := range b.Doubtful {
		e := docs[w.Doc]
		e.doubtful = true
		docs[w.Doc] = e
	}
	return docs
}
