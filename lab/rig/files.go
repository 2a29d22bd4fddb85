package rig

import (
	"bufio"
	"encoding/gob"
	"errors"
	"os"
	"path/filepath"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// A file is something that one phase leaves in the folder for another.
type file[T any] string

const (
	factsFile       = file[facts]("facts")
	differencesFile = file[differences]("differences")
	// These hold runs: of the depots that stayed, of the made-up ones that left, and of the real one.
	tailsFile    = file[[]run]("tails")
	backlogsFile = file[[]run]("backlogs")
	ownFile      = file[[]run]("own")
	claimsFile   = file[[]run]("claims")
	// liveFile holds the changes that follow the heal, by write number.
	liveFile = file[[][]crdt.Span]("live")
)

// facts are what the fleet knows of the outage, without asking a store.
type facts struct {
	// LeftIn is the epoch that the returning node has, and ChangedFields how many have been written since its cut.
	LeftIn        uint64
	ChangedFields int
	// Counters holds what some keys' counters must come to, once the live changes are in.
	Counters map[string]int64
	Claims   int
}

type differences struct {
	Epoch    epoch.ID
	Manifest []byte
	Ranges   [][]byte
}

func (r *Rig) path(name string) string { return filepath.Join(r.Dir, name) }

func (f file[T]) save(r *Rig, value T) error {
	out, err := os.Create(r.path(string(f)))
	if err != nil {
		return err
	}
	return errors.Join(gob.NewEncoder(out).Encode(value), out.Close())
}

func (f file[T]) load(r *Rig) (value T, err error) {
	in, err := os.Open(r.path(string(f)))
	if err != nil {
		return value, err
	}
	defer in.Close()
	err = gob.NewDecoder(bufio.NewReader(in)).Decode(&value)
	return value, err
}
