package bench

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// Each depot saves its Record as the run goes, so that the figures outlive any machine, and the run itself.

const (
	recordSuffix = ".record.gz"
	// saveEvery is the least time between two saves that no result calls for.
	saveEvery = 10 * time.Second
)

type saved struct {
	Scenario Scenario `json:"scenario"`
	Depot    int      `json:"depot"`
	// Step is how far the depot had got, or empty if it has finished.
	Step   string  `json:"step"`
	Record *Record `json:"record"`
}

// save never fails a run, whose leader is given the records anyway.
func (d *depot) save(step string) {
	d.savedAt = time.Now()
	var encoded []byte
	var err error
	d.note(func(r *Record) { encoded, err = json.Marshal(saved{d.Scenario, d.index, step, r}) })
	var packed bytes.Buffer
	zip := gzip.NewWriter(&packed)
	_, _ = zip.Write(encoded) // a Buffer never fails
	path := d.outFile(recordSuffix)
	if err = errors.Join(err, zip.Close(), os.WriteFile(path+".new", packed.Bytes(), 0o644)); err == nil {
		err = os.Rename(path+".new", path)
	}
	if err != nil {
		fmt.Fprintf(d.Progress, "%s: cannot save its record: %v\n", nameOf(d.index), err)
	}
}

// Load judges the records of one run's nth heal, from 1, that lie anywhere under some folders. A depot that has none counts as lost.
func Load(nth int, dirs ...string) (*Result, error) {
	var found []saved
	for _, dir := range dirs {
		err := filepath.WalkDir(dir, func(path string, _ fs.DirEntry, err error) error {
			if err != nil || !strings.HasSuffix(path, recordSuffix) {
				return err
			}
			one, err := loadRecord(path)
			if err != nil {
				return fmt.Errorf("%s: %w", path, err)
			}
			if one.Scenario.Earlier+1 != nth {
				return nil
			}
			if found = append(found, one); one.Scenario != found[0].Scenario {
				return fmt.Errorf("%s is of another run than the records before it", path)
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	if len(found) == 0 {
		return nil, fmt.Errorf("there is no file *%s of heal %d under %s", recordSuffix, nth, strings.Join(dirs, " or "))
	}
	// A depot that has not finished was lost, if any other has finished or says so.
	finished := slices.ContainsFunc(found, func(s saved) bool { return s.Step == "" })
	records := map[int]*Record{}
	for _, one := range found {
		if finished && one.Step != "" || slices.ContainsFunc(found, func(s saved) bool { return s.Record.hasLost(one.Depot) }) {
			continue
		}
		if one.Step != "" {
			one.Record.Halted = cmp.Or(one.Record.Halted, one.Step+": the records end there")
		}
		records[one.Depot] = one.Record
	}
	if len(records) == 0 {
		return nil, errors.New("the only records are those of depots that were lost")
	}
	scenario := found[0].Scenario
	if err := scenario.addNetChanges(records); err != nil {
		return nil, err
	}
	return newResult(scenario, records), nil
}

func loadRecord(path string) (s saved, err error) {
	file, err := os.Open(path)
	if err != nil {
		return s, err
	}
	defer file.Close()
	unzip, err := gzip.NewReader(file)
	if err == nil {
		err = json.NewDecoder(unzip).Decode(&s)
	}
	if err == nil && (s.Record == nil || s.Depot < 0 || s.Depot >= s.Scenario.Spec.Depots) {
		err = errors.New("it is not a depot's record")
	}
	if err == nil {
		err = s.Scenario.validate()
	}
	return s, err
}
