package superseded_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/daemon/node"
	"github.com/tidewater-freight/tideline/internal/daemon/superseded"
	"github.com/tidewater-freight/tideline/internal/storage/store"
	"github.com/tidewater-freight/tideline/lab/nodetest"
)

const listedValues = 200

// aloneWithATable leaves gamma stopped, with no keeper to ask, and returns the table that holds its list.
func aloneWithATable(t *testing.T) (s swarm, table string) {
	s = newSwarm(t)
	s.list("k/", listedValues)
	s.alpha.Stop()
	s.beta.Stop()
	s.gamma.Stop()
	s.gamma.Start() // which turns the database's log into a table
	s.gamma.Stop()
	tables, _ := filepath.Glob(filepath.Join(s.gamma.DataDir(), "superseded", "*.ldb"))
	return s, tables[0]
}

func (s swarm) wantAllValues(t *testing.T, alarm bool) {
	t.Helper()
	list := s.gamma.Node.Superseded()
	for i := range listedValues {
		if values, err := list.Of(fmt.Sprint("k/", i)); err != nil || len(values) != 1 {
			t.Fatalf("a read of k/%d shows %d values, %v", i, len(values), err)
		}
	}
	if text, raised := list.Alarm(); raised != alarm {
		t.Errorf("the alarm is %q", text)
	}
}

func flipMiddle(name string) error {
	content, err := os.ReadFile(name)
	if err != nil {
		return err
	}
	content[len(content)/2] ^= 1
	return os.WriteFile(name, content, 0o600)
}

func TestATableThatTheDiskWillNotReadIsMended(t *testing.T) {
	s, table := aloneWithATable(t)
	nodetest.MakeUnreadable(t, table)
	s.gamma.Start()
	s.wantAllValues(t, true)
}

// An open that fails for lack of room leaves an empty log beside the old one.
func TestAListThatCannotBeWrittenIsStillRead(t *testing.T) {
	s, table := aloneWithATable(t)
	dir := filepath.Dir(table)
	s.must(nil, os.WriteFile(filepath.Join(dir, "000900.log"), nil, 0o600))
	s.must(nil, errors.Join(os.Remove(filepath.Join(dir, "LOG")), os.Mkdir(filepath.Join(dir, "LOG"), 0o700)))
	s.gamma.Start()
	s.wantAllValues(t, false)
}

func TestInspectingFindsAListThatWillNotOpen(t *testing.T) {
	s, table := aloneWithATable(t)
	dir := filepath.Dir(table)
	s.must(nil, os.WriteFile(filepath.Join(dir, "CURRENT"), make([]byte, 16), 0o600))
	s.must(nil, os.RemoveAll(filepath.Join(dir, "CURRENT.bak")))
	var found error
	s.must(node.Verify(t.Context(), s.gamma.DataDir(), func(f store.Finding) { found = errors.Join(found, f.Err) }))
	if !errors.Is(found, vfs.ErrDamaged) {
		t.Errorf("verifying the folder found %v", found)
	}
}

func TestRotInEitherFileIsFoundWithoutARead(t *testing.T) {
	for name, inSpool := range map[string]bool{"a table": false, "the spool": true} {
		t.Run(name, func(t *testing.T) {
			s, file := aloneWithATable(t)
			dir := filepath.Dir(file)
			if inSpool {
				file = dir + ".spool"
			}
			s.must(nil, superseded.Inspect(t.Context(), dir))
			s.must(nil, flipMiddle(file))
			if err := superseded.Inspect(t.Context(), dir); !errors.Is(err, vfs.ErrDamaged) {
				t.Errorf("with a bad bit in %s, inspecting found %v", file, err)
			}
			s.must(nil, flipMiddle(file))

			s.gamma.Start()
			s.must(nil, flipMiddle(file))
			s.must(nil, s.gamma.Node.Superseded().Verify(t.Context()))
			s.wantAllValues(t, true)
			s.gamma.Stop()
			s.must(nil, superseded.Inspect(t.Context(), dir))
		})
	}
}

func TestVerifyFindsAShortSpoolAndABadRecordOfTheTime(t *testing.T) {
	s, _ := aloneWithATable(t)
	verify := func() (found error) {
		s.must(node.Verify(t.Context(), s.gamma.DataDir(), func(f store.Finding) { found = errors.Join(found, f.Err) }))
		return found
	}
	for _, name := range []string{"superseded.spool", "time", "time.2"} {
		s.must(nil, verify())
		file := filepath.Join(s.gamma.DataDir(), name)
		whole, err := os.ReadFile(file)
		s.must(nil, err)
		for _, size := range []int{len(whole) / 2, 0} {
			s.must(nil, os.WriteFile(file, whole[:size], 0o600))
			if err := verify(); !errors.Is(err, vfs.ErrDamaged) {
				t.Errorf("with %d of the %d bytes of %s, verifying found %v", size, len(whole), name, err)
			}
		}
		s.must(nil, os.WriteFile(file, whole, 0o600))
	}
}
