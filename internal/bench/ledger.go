package bench

import (
	"errors"
	"fmt"
	"io/fs"

	"tideline/internal/workload"
)

// A Ledger is all that a depot remembers between phases. The writes themselves
// follow from the seed.
type Ledger struct {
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

// LoadLedger reads a depot's ledger, or starts one if the file does not exist.
func LoadLedger(path string, spec workload.Spec, depot int) (*Ledger, error) {
	if depot < 0 || depot >= spec.Depots {
		return nil, fmt.Errorf("depot %d is not among 0 to %d", depot, spec.Depots-1)
	}
	l := &Ledger{Spec: spec, Depot: depot}
	if err := readJSON(path, l); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if l.Spec != spec || l.Depot != depot {
		return nil, fmt.Errorf("%s belongs to depot %d of %+v; use the same flags, or a new swarm and a new ledger", path, l.Depot, l.Spec)
	}
	return l, nil
}

// Save writes the ledger to a file.
func (l *Ledger) Save(path string) error { return writeJSON(path, l) }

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

// expectations replays the ledger.
func (l *Ledger) expectations(work *workload.Workload) map[workload.Doc]expectation {
	docs := map[workload.Doc]expectation{}
	for index := range l.Next {
		w := work.Write(l.Depot, index)
		e := docs[w.Doc]
		e.apply(w)
		docs[w.Doc] = e
	}
	for _, w := range l.Doubtful {
		e := docs[w.Doc]
		e.doubtful = true
		docs[w.Doc] = e
	}
	return docs
}
