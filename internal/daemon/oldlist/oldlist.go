// Package oldlist carries over the superseded values of the release before segments, which kept them in LevelDB.
// It reads a data folder's list and copies, and those of a backup. docs/formats/superseded.md gives their bytes.
//
// The old files are deleted only once every value in them is in a segment that the catalog names. So after
// a crash it starts again, and a value that is then in two segments is listed once.
package oldlist

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/daemon/localdb"
	"github.com/tidewater-freight/tideline/internal/protocol/aside"
	"github.com/tidewater-freight/tideline/internal/storage/segment"
)

// The old files' names, in the data folder.
const (
	databaseDir = "superseded"
	spoolFile   = "superseded.spool"
	partsDir    = "superseded.restored"
)

// files returns those that a data folder has.
func files(dataDir string) (names []string) {
	entries, _ := os.ReadDir(dataDir) // the store has read it
	for _, e := range entries {
		if name := e.Name(); name == databaseDir || name == partsDir || strings.HasPrefix(name, spoolFile) {
			names = append(names, name)
		}
	}
	return names
}

// Exists reports whether a data folder has anything to carry over.
func Exists(dataDir string) bool { return len(files(dataDir)) > 0 }

// Node is what the values are carried to.
type Node struct {
	Name  string
	Aside *aside.Aside
	// Settings returns a group of the swarm's.
	Settings func(group string) (map[string]string, error)
	// Damaged is told of damage that has been passed over.
	Damaged func(error)
}

// value is a record of the old format, and its form in a backup or a notice.
type value struct {
	Key    string          `json:"key"`
	Field  string          `json:"field"`
	Value  json.RawMessage `json:"value,omitempty"`
	Change string          `json:"change"`
	Time   int64           `json:"time"`
	By     string          `json:"by"`
	// Left, if set, is the place of a value that has left the list, and Earlier has other changes that wrote there.
	Left    []byte   `json:"left,omitempty"`
	Earlier []string `json:"earlier,omitempty"`
}

// progress is what was known of a copy of another depot's list.
type progress struct {
	Owner string `json:"owner"`
	Kept  uint64 `json:"kept"`
	// Until is the age, in hours, at which all of its values will have had their time.
	Until int64 `json:"until"`
	// Found says that it may be on no other disk, and WasOwn that it was the folder's or the backup's own.
	Found  bool `json:"found"`
	WasOwn bool `json:"was_own"`
}

// keep is how long a copy's values stay. They did not age while their owner was off, so a time that has passed says nothing.
func (p progress) keep(age int64) time.Duration {
	return cmp.Or(time.Duration(max(0, p.Until-age))*time.Hour, aside.DefaultKeepFor)
}

// carrier gathers each owner's values.
type carrier struct {
	Node
	lists map[string]*list
}

type list struct {
	*aside.Carrying
	editions []aside.Edition
	// uncopied says that some values may be on no other disk, and wasOwn that they were the folder's own.
	uncopied, wasOwn bool
}

func (c *carrier) listOf(owner string) *list {
	if c.lists[owner] == nil {
		c.lists[owner] = &list{Carrying: c.Aside.Carry(owner)}
	}
	return c.lists[owner]
}

func parseChange(text string) clock.Dot {
	writer, seq, _ := strings.Cut(text, "-")
	w, _ := strconv.ParseUint(writer, 16, 64) // a value is carried whatever its change is called
	n, _ := strconv.ParseUint(seq, 10, 64)
	return clock.Dot{Writer: clock.WriterID(w), Seq: clock.Seq(n)}
}

func (v *value) carried(keep time.Duration) segment.Value {
	return segment.Value{Key: v.Key, Field: v.Field, Value: string(v.Value), Change: parseChange(v.Change), Time: v.Time, By: v.By, Keep: keep}
}

func (l *list) take(v *value, keep time.Duration) error {
	if len(v.Left) == 0 {
		return l.Add(v.carried(keep))
	}
	for _, change := range append(v.Earlier, v.Change) {
		l.Settle(segment.SerialOf(segment.Place(v.Left), parseChange(change)))
	}
	return nil
}

// Carry moves all that a data folder has to the node's lists, and deletes it.
func Carry(dataDir string, node Node) error {
	c := &carrier{Node: node, lists: map[string]*list{}}
	err := c.readFolder(dataDir)
	if err == nil {
		err = c.readParts(filepath.Join(dataDir, partsDir))
	}
	for _, owner := range slices.Sorted(maps.Keys(c.lists)) {
		l := c.lists[owner]
		if err == nil {
			err = c.takeNotices(owner)
		}
		if err != nil {
			l.Abandon()
		} else {
			err = l.Finish(l.editions, !l.uncopied, l.wasOwn)
		}
	}
	if err != nil {
		return fmt.Errorf("carry over the superseded values of an earlier release: %w", err)
	}
	return remove(dataDir)
}

// takeNotices adds what the swarm was told had been discarded in an owner's absence.
func (c *carrier) takeNotices(owner string) error {
	notices, err := c.Settings(noticesGroup(owner))
	for _, left := range noticed(notices) {
		err = errors.Join(err, c.lists[owner].take(&left, 0))
	}
	return err
}

// keepersGroup is the swarm's settings that say where each edition's copies are, and how far they go.
const keepersGroup = "keepers"

// copiedUpTo returns how far the furthest copy of an edition goes, by those settings.
func copiedUpTo(keepers map[string]string, owner, edition string) (furthest uint64) {
	for name, text := range keepers {
		if serial, _ := strconv.ParseUint(text, 10, 64); strings.HasPrefix(name, owner+" "+edition+" ") {
			furthest = max(furthest, serial)
		}
	}
	return furthest
}

func noticesGroup(owner string) string { return "discarded/" + owner }

// noticed returns the records in an owner's notices.
func noticed(notices map[string]string) (records []value) {
	for _, name := range slices.Sorted(maps.Keys(notices)) {
		if left := new(value); json.Unmarshal([]byte(notices[name]), left) == nil && len(left.Left) > 0 {
			records = append(records, *left)
		}
	}
	return records
}

// spentSuffix takes a folder out of use in one step, since half of one would be taken for damage.
const spentSuffix = ".carried"

// remove takes the spool first, as that alone would bring back the values that the database knows to have left.
func remove(dataDir string) (err error) {
	for _, name := range slices.Backward(files(dataDir)) {
		spent := filepath.Join(dataDir, databaseDir+spentSuffix)
		if err := os.RemoveAll(spent); err != nil {
			return err
		}
		if err := os.Rename(filepath.Join(dataDir, name), spent); err != nil {
			return err
		}
		if err := errors.Join(localdb.SyncDir(dataDir), os.RemoveAll(spent)); err != nil {
			return err
		}
	}
	return nil
}
