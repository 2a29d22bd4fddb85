package sim

// This file is also compiled into the previous release, by [TestThePreviousReleaseFoldsAlike]. So it uses only what both have.

import (
	"encoding/gob"
	"errors"
	"flag"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

var (
	chronicles   = flag.Int("chronicles", 1000, "how many drawn tales each release writes for the other to fold")
	chroniclesTo = flag.String("chronicles-to", "", "a file in which to save chronicles, for another release")
	chroniclesOf = flag.String("chronicles-of", "", "a file of another release's chronicles, to check")
)

// sharedFormat is the newest that both releases build.
const sharedFormat = epoch.Format10

// A chronicle is the changes that one release made of a tale, and all that it made of those.
type chronicle struct {
	Name string
	// First is the format in which the changes were made. The third epoch is in the shared one.
	First   epoch.Format
	Changes []madeChange
	Epochs  []moment // all but the first
	Looks   []moment // of a depot, after each step
	Account []string
}

type madeChange struct {
	Writer   clock.WriterID
	From, To clock.Seq
	Rows     string
}

type moment struct {
	Epoch uint64
	Clock clock.Vector
	Time  int64
}

// chronicleOf plays a tale in a format. Other tests say whether it breaks a rule.
func chronicleOf(name string, steps tale, first epoch.Format, inBulk bool) chronicle {
	t, c := newTeller(0), chronicle{Name: name, First: first}
	t.model.epochs[0].Format = first
	for _, s := range steps {
		a := t.actors[s.at]
		if inBulk && s.verb == verbSettle && s.edits[0].Op == opRetry {
			t.retryInBulk(a, s)
		} else {
			_ = t.play(s)
		}
		c.Looks = append(c.Looks, moment{a.epoch.Number, a.clock.Clone(), t.nowMs + a.skew.Milliseconds()})
	}
	_ = t.conclude()
	for _, e := range t.model.epochs[1:] {
		c.Epochs = append(c.Epochs, moment{e.Number, e.Cut, e.Time})
	}
	for _, writer := range slices.Sorted(maps.Keys(t.model.writes)) {
		for _, w := range t.model.writes[writer] {
			var docs []crdt.Doc
			for _, change := range w.changes {
				docs = append(docs, crdt.Doc{Key: change.key, Entries: change.entries})
			}
			c.Changes = append(c.Changes, madeChange{w.writer, w.from, w.to, rowsOf(docs)})
		}
	}
	c.Account = c.account()
	return c
}

// retryInBulk is a retry by filter, which the model knows nothing of.
func (t *teller) retryInBulk(a *actor, s step) {
	t.nowMs += 500
	o, key := t.outlookOf(a), s.edits[0].Key
	entries := o.quarantine(key)
	if len(entries) == 0 {
		return
	}
	id, _ := view.ParseQuarantineID(entries[s.nth%len(entries)].ID)
	change, by, at := crdt.NewChange(true), t.nextChange(a), writing{o, a.writer()}
	var made []crdt.Entry
	var err error
	for again := true; again && err == nil; {
		state := crdt.Resolve(o.entries(key), at).At(o.now)
		if made, err = change.RetryInBulk(key, state, id.In(state), by); err == nil {
			again, err = change.Revise(at, func(key string) ([]crdt.Entry, error) { return o.entries(key), nil })
		}
	}
	if err == nil {
		t.store(a, by.Seq, append([]crdt.Doc{{Key: key, Entries: made}}, change.Finish()...)...)
	}
}

// account has this release fold and judge the changes. It gives a line to each thing on which two releases must agree.
func (c *chronicle) account() (lines []string) {
	say := func(format string, args ...any) { lines = append(lines, fmt.Sprintf(format, args...)) }
	defer func() {
		if p := recover(); p != nil {
			say("panic: %v", p)
		}
	}()
	m := &newTeller(0).model
	m.epochs[0].Format = c.First
	for _, made := range c.Changes {
		w := &write{writer: made.Writer, from: made.From, to: made.To}
		m.add(w, made.Rows)
		for _, change := range w.changes {
			if slices.ContainsFunc(change.entries, func(e crdt.Entry) bool { return !e.WellFormed() }) {
				say("%v is malformed", w.last())
			}
		}
	}
	for _, at := range c.Epochs {
		next := &modelEpoch{Manifest: &snapshot.Manifest{Format: sharedFormat, Number: at.Epoch, Cut: at.Clock, Time: at.Time}}
		if at.Epoch < 3 {
			next.Format = c.First
		}
		parent := m.newest()
		_ = m.fold(parent, next)
		m.epochs = append(m.epochs, next)
		for _, key := range slices.Concat(m.keys, m.txnKeys) {
			for i := range next.docs[key] {
				say("epoch %d has %q", at.Epoch, crdt.AppendRow(nil, key, &next.docs[key][i]))
			}
			for _, l := range next.lapsed[key] {
				if !l.Retracts || parent.Cut[l.Change.Writer] > 0 { // or else nothing of that writer's is listed, to be retracted
					say("epoch %d lists as lapsed, of %s: %s %v %t", at.Epoch, key, l.Doc, l.Change, l.Retracts)
				}
			}
		}
	}
	for i, at := range c.Looks {
		o := m.outlook(m.epochs[at.Epoch-1], at.Clock)
		o.now = at.Time
		var verdicts []crdt.Verdict
		for _, made := range c.Changes {
			verdicts = append(verdicts, o.Verdict(clock.Dot{Writer: made.Writer, Seq: made.From + 1}))
		}
		say("after step %d the verdicts are %v", i, verdicts)
		for _, key := range m.keys {
			doc := docOf(key, o.state(key))
			doc.Quarantined = nil
			say("after step %d, %s shows %s", i, key, spell(doc))
		}
	}
	return lines
}

// writeChronicles makes them of the saved tales, and of drawn ones of each kind.
func writeChronicles(t *testing.T) []chronicle {
	saved, _ := filepath.Glob("testdata/tales/*.txt") // the pattern is valid
	all := make([]chronicle, len(saved)+*chronicles)
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	for i := range all {
		workers.Go(func() error {
			if i >= len(saved) {
				seed := uint64(i - len(saved))
				steps, _ := drawTale(seed, seed%2 == 0, seed%8 >= 2)
				all[i] = chronicleOf(fmt.Sprint("seed ", seed), steps, sharedFormat-epoch.Format(seed%10/9), seed%8 >= 6)
				return nil
			}
			text, err := os.ReadFile(saved[i])
			steps, failure := parseTale(string(text))
			all[i] = chronicleOf(filepath.Base(saved[i]), steps, sharedFormat, false)
			return errors.Join(err, failure)
		})
	}
	if err := workers.Wait(); err != nil {
		t.Fatal(err)
	}
	return all
}

func saveChronicles(t *testing.T, path string) {
	file, err := os.Create(path)
	if err == nil {
		err = errors.Join(gob.NewEncoder(file).Encode(writeChronicles(t)), file.Close())
	}
	if err != nil {
		t.Fatal(err)
	}
}

func checkChronicles(t *testing.T, path string) {
	var all []chronicle
	file, err := os.Open(path)
	if err == nil {
		err = errors.Join(gob.NewDecoder(file).Decode(&all), file.Close())
	}
	if err != nil || len(all) < *chronicles {
		t.Fatalf("read %d chronicles: %v", len(all), err)
	}
	differences := make([]string, len(all))
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	for i := range all {
		workers.Go(func() error {
			differences[i] = all[i].difference()
			return nil
		})
	}
	_ = workers.Wait() // none fails
	if differences = slices.DeleteFunc(differences, func(d string) bool { return d == "" }); len(differences) > 0 {
		t.Errorf("the two releases differ on %d of %d tales:\n%s", len(differences), len(all), strings.Join(differences[:min(len(differences), 12)], "\n"))
	}
}

// difference is the first between the writer's account and this release's, if there is any.
func (c *chronicle) difference() string {
	ours, theirs := append(c.account(), "no more"), append(c.Account, "no more")
	for i := range min(len(ours), len(theirs)) {
		if ours[i] != theirs[i] {
			return fmt.Sprintf("%s\n\tits writer: %s\n\tthe other:  %s", c.Name, theirs[i], ours[i])
		}
	}
	return ""
}

// TestChronicles is the previous release's part.
func TestChronicles(t *testing.T) {
	if *chroniclesTo == "" {
		t.Skip("TestThePreviousReleaseFoldsAlike runs it")
	}
	saveChronicles(t, *chroniclesTo)
	checkChronicles(t, *chroniclesOf)
}
