package lists_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/client"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/daemon/node"
	"github.com/tidewater-freight/tideline/internal/protocol/aside"
	"github.com/tidewater-freight/tideline/internal/storage/backup"
	"github.com/tidewater-freight/tideline/internal/storage/segment"
	"github.com/tidewater-freight/tideline/internal/storage/store"
	"github.com/tidewater-freight/tideline/lab/nodetest"
)

// swarm is three depots. Gamma is the one whose values lose.
type swarm struct {
	*testing.T
	alpha, beta, gamma *nodetest.Depot
}

func newSwarm(t *testing.T) swarm {
	t.Parallel()
	s := swarm{T: t}
	s.alpha, s.beta, s.gamma = nodetest.Three(t)
	return s
}

// withOneKeeper leaves a depot that has no copy of gamma's list.
func (s swarm) withOneKeeper() swarm {
	s.gamma.Stop()
	s.gamma.SetKeepers(1)
	s.gamma.Start()
	s.converge()
	return s
}

func (s swarm) must(_ any, err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

func (s swarm) patch(d *nodetest.Depot, key, doc string, opts ...client.WriteOption) {
	s.Helper()
	s.must(d.Client.Patch(s.Context(), key, json.RawMessage(doc), opts...))
}

func (s swarm) converge() {
	s.Helper()
	nodetest.Converge(s, s.alpha, s.beta)
	nodetest.Converge(s, s.alpha, s.gamma)
}

func (s swarm) conflicts(d *nodetest.Depot, key string) (values []string) {
	s.Helper()
	doc, _, err := d.Client.Get(s.Context(), key)
	s.must(nil, err)
	for field, conflicts := range doc.Conflicts {
		for _, c := range conflicts {
			values = append(values, fmt.Sprintf("%s=%s by %s", field, c.Value, c.Node))
		}
	}
	slices.Sort(values)
	return values
}

// listed returns gamma's superseded values as a depot sees them, or false if it cannot just now.
func (s swarm) listed(at *nodetest.Depot) (entries []api.QuarantineEntry, ok bool) {
	for entry, err := range client.New(at.URL, client.WithRetryFor(0)).QuarantineWhere(s.Context(), client.QuarantineFilter{Reason: api.ReasonSuperseded, Node: "gamma"}) {
		if err != nil {
			return nil, false
		}
		entries = append(entries, entry)
	}
	return entries, true
}

func (s swarm) awaitListed(at *nodetest.Depot, count int) (entries []api.QuarantineEntry) {
	s.Helper()
	nodetest.Eventually(s, fmt.Sprint(count, " values are listed"), func() (ok bool) {
		entries, ok = s.listed(at)
		return ok && len(entries) == count
	})
	return entries
}

// awaitCopied returns gamma's first keeper, and the other depot.
func (s swarm) awaitCopied() (keeper, other *nodetest.Depot) {
	s.Helper()
	nodetest.Eventually(s, "the keepers have the list", func() bool { return nodetest.IsKept(s, s.gamma.Node) })
	s.must(s.gamma.Client.Put(s.Context(), "flush", struct{}{}, client.Copies(3, time.Minute))) // and the word of where it is
	if len(segmentsOf(s.alpha)) > 0 {
		return s.alpha, s.beta
	}
	return s.beta, s.alpha
}

// segmentsOf returns the files of a depot's segments, without their mirrors.
func segmentsOf(d *nodetest.Depot) []string {
	files, _ := filepath.Glob(filepath.Join(d.DataDir(), segment.Dir, strings.Repeat("?", 32)))
	return files
}

// removeList leaves a stopped depot with nothing of its list, so that only the keeper can restore it.
func (s swarm) removeList(d *nodetest.Depot) {
	s.must(nil, os.RemoveAll(filepath.Join(d.DataDir(), segment.Dir)))
}

// age has a depot's lists grow older, as if it had run for that long.
func (s swarm) age(d *nodetest.Depot, by time.Duration) {
	lists := d.Node.Lists().Aside
	nodetest.Eventually(s, "the depot is current", func() bool {
		status, err := d.Client.Status(s.Context())
		return err == nil && status.State == api.StateCurrent && !d.Node.Lists().Assessment(s.Context()).Fetching
	})
	nodetest.OnLoop(s, d.Node, func() bool { lists.Age(int64(by / time.Hour)); return true })
	nodetest.Eventually(s, "the lists have aged", func() bool { return nodetest.OnLoop(s, d.Node, lists.HasAged) })
}

// list puts values straight into gamma's list.
func (s swarm) list(prefix string, count int) {
	var values []segment.Value
	for i := range count {
		values = append(values, segment.Value{Key: fmt.Sprint(prefix, i), Field: "/seal", Value: `"` + rand.Text() + `"`, Change: nodetest.Change(1, i)})
	}
	nodetest.Supersede(s, s.gamma.Node, values...)
}

func (s swarm) outcome(at *nodetest.Depot, outcome string) (lines []string, ids map[string]string) {
	s.Helper()
	ids = map[string]string{}
	for q := (api.OutcomeQuery{Node: "gamma", Outcome: outcome, Limit: 1}); ; {
		page, err := at.Client.OutcomePage(s.Context(), q)
		s.must(nil, err)
		for _, v := range page.Values {
			lines = append(lines, strings.TrimSpace(fmt.Sprintf("%s %s %s %s %s", v.Key, v.Doc, v.Node, v.Fate, v.By)))
			ids[v.Key] = v.ID
		}
		if page.Next == nil {
			slices.Sort(lines)
			return lines, ids
		}
		q.After = *page.Next
	}
}

func (s swarm) awaitOutcome(at *nodetest.Depot, outcome string, want ...string) (ids map[string]string) {
	s.Helper()
	var got []string
	defer func() {
		if s.Failed() {
			s.Logf("%s: got %q, want %q", outcome, got, want)
		}
	}()
	nodetest.Eventually(s, "the outcome is as expected", func() bool {
		got, ids = s.outcome(at, outcome)
		return slices.Equal(got, want)
	})
	return ids
}

func TestReturningDepotsLossesAreListedShownAndRestored(t *testing.T) {
	s := newSwarm(t)
	for _, key := range []string{"a", "b", "c", "d", "e", "gone"} {
		s.patch(s.alpha, key, `{"at":{"bay":0}}`)
	}
	s.converge()

	// Gamma is away. Alpha's write to d comes before gamma's, and its others after.
	s.gamma.Stop()
	s.patch(s.alpha, "d", `{"ship":"early"}`)
	s.alpha.Stop()
	s.beta.Stop()
	s.gamma.Start()
	for _, key := range []string{"a", "b", "c"} {
		s.patch(s.gamma, key, `{"at":{"bay":3}}`, client.IdempotencyKey(key))
	}
	for _, key := range []string{"d", "e", "gone"} {
		s.patch(s.gamma, key, `{"ship":"Bea"}`)
	}
	s.gamma.Stop()
	s.alpha.Start()
	s.beta.Start()
	for _, key := range []string{"a", "b", "c"} {
		s.patch(s.alpha, key, `{"at":{"bay":1}}`)
	}
	s.must(s.alpha.Client.Delete(t.Context(), "gone"))
	s.must(nil, s.alpha.Client.Vouch(t.Context(), "alpha"))
	s.must(nil, s.beta.Client.Vouch(t.Context(), "beta"))
	nodetest.Converge(t, s.alpha, s.beta)
	s.must(s.alpha.Client.Compact(t.Context()))
	s.gamma.Start()
	s.converge()

	s.awaitOutcome(s.beta, api.OutcomeKept, `d {"ship":"Bea"} gamma showing`, `e {"ship":"Bea"} gamma showing`)
	asConflict := s.awaitOutcome(s.beta, api.OutcomeOverwrote, `d {"ship":"early"} alpha conflict gamma`)
	ids := s.awaitOutcome(s.beta, api.OutcomeLost,
		`a {"at":{"bay":3}} gamma superseded alpha`, `b {"at":{"bay":3}} gamma superseded alpha`,
		`c {"at":{"bay":3}} gamma superseded alpha`, `gone {"ship":"Bea"} gamma deleted`)
	if here, there := s.conflicts(s.gamma, "a"), s.conflicts(s.beta, "a"); !slices.Equal(here, []string{"/at/bay=3 by gamma"}) || there != nil {
		t.Errorf("its own depot shows %v, and another %v", here, there)
	}

	var conflicted []string
	for after := new(""); after != nil; {
		page, err := s.gamma.Client.ConflictsPage(t.Context(), api.Query{After: *after, Limit: 1})
		s.must(nil, err)
		for _, doc := range page.Docs {
			conflicted = append(conflicted, doc.Key)
		}
		after = page.Next
	}
	if !slices.Equal(conflicted, []string{"a", "b", "c", "d"}) {
		t.Errorf("its own depot lists conflicts on %v", conflicted)
	}

	// A write that is sent again, one to another field, and a put that leaves the field as it is are no new word on it.
	s.patch(s.gamma, "a", `{"at":{"bay":3}}`, client.IdempotencyKey("a"))
	s.patch(s.gamma, "a", `{"at":{"row":1}}`)
	s.must(s.gamma.Client.Put(t.Context(), "a", map[string]any{"at": map[string]int{"bay": 1, "row": 2}}))
	s.gamma.Node.Transact([]*store.Transaction{{Steps: []store.Step{{Key: "a", Op: api.Delete, See: func([]byte) (bool, error) { return false, nil }}}}})
	s.awaitListed(s.beta, 3)
	s.must(s.gamma.Client.Put(t.Context(), "a", map[string]any{"at": map[string]int{"bay": 4}}))
	s.list("patched/", 1)
	s.patch(s.gamma, "patched/0", `{"seal":"new"}`)
	if left := s.conflicts(s.gamma, "a"); left != nil {
		t.Errorf("after the field was written, %v", left)
	}
	s.must(s.beta.Client.Retry(t.Context(), ids["b"]))
	s.must(s.alpha.Client.Discard(t.Context(), ids["c"]))
	s.awaitListed(s.alpha, 0)
	if _, err := s.alpha.Client.Retry(t.Context(), ids["c"]); api.CodeOf(err) != api.CodeNotFound {
		t.Errorf("a discarded value was retried: %v", err)
	}

	// Once an epoch holds gamma's write, the value that it overwrote goes home to alpha.
	s.converge()
	s.must(s.alpha.Client.Compact(t.Context()))
	s.awaitOutcome(s.gamma, api.OutcomeOverwrote, `d {"ship":"early"} alpha superseded gamma`)
	s.must(s.gamma.Client.Retry(t.Context(), asConflict["d"]))
	s.converge()
	for key, want := range map[string]string{"b": `"bay":3`, "c": `"bay":1`, "d": "early"} {
		if doc, _, err := s.alpha.Client.Get(t.Context(), key); err != nil || !strings.Contains(string(doc.Doc), want) {
			t.Errorf("%s is %s, %v", key, doc.Doc, err)
		}
	}
}

func TestListOutlivesAnyOneDisk(t *testing.T) {
	s := newSwarm(t)
	const count = 5000 // several messages
	s.list("k/", count)
	largest := make([]rune, api.MaxDocBytes/4-10)
	for i := range largest {
		largest[i] = 0x10000 + mathrand.N[rune](0x100000)
	}
	nodetest.Supersede(s, s.gamma.Node, segment.Value{Key: "large", Field: "/text", Value: `"` + string(largest) + `"`})
	keeper, other := s.awaitCopied()

	keeper.Stop()
	s.must(nil, os.RemoveAll(filepath.Join(keeper.DataDir(), segment.Dir)))
	keeper.Start()
	s.must(other.Client.Discard(t.Context(), s.awaitListed(other, count+1)[0].ID))
	s.awaitCopied()

	s.gamma.Stop()
	s.must(nil, os.RemoveAll(s.gamma.DataDir()))
	s.awaitAway(other, "gamma")
	s.awaitListed(other, count)
	s.gamma.Start()
	s.awaitListed(s.gamma, count)
}

func TestListIsNotServedBeforeItIsFetchedBack(t *testing.T) {
	s := newSwarm(t).withOneKeeper()
	s.list("k/", 10)
	keeper, other := s.awaitCopied()
	keeper.Stop()
	s.gamma.Stop()
	s.removeList(s.gamma)
	s.gamma.Start()
	nodetest.Converge(s, other, s.gamma)
	nodetest.Eventually(t, "the keeper is seen to be away", func() bool {
		members, _ := s.gamma.Client.Members(t.Context())
		return slices.ContainsFunc(members, func(m api.Member) bool { return !m.InTouch })
	})
	if entries, ok := s.listed(s.gamma); ok {
		t.Fatalf("it lists %d of its 10 values as if they were all", len(entries))
	}
	keeper.Start()
	s.awaitListed(other, 10)
}

func TestAnIncrementLeavesASupersededValueListed(t *testing.T) {
	s := newSwarm(t)
	s.patch(s.gamma, "k", `{"n":7}`)
	nodetest.Supersede(s, s.gamma.Node, segment.Value{Key: "k", Field: "/n", Value: "5", Change: nodetest.Change(1, 1)})
	s.must(s.gamma.Client.Increment(t.Context(), "k", json.RawMessage(`{"n":1}`)))
	if got := s.conflicts(s.gamma, "k"); len(got) != 1 {
		t.Errorf("after an increment, the conflicts are %q", got)
	}
}

func TestAPutThatRespellsAFieldLeavesItsSupersededValueListed(t *testing.T) {
	s := newSwarm(t)
	s.patch(s.gamma, "k", `{"port":"Tromsø"}`)
	nodetest.Supersede(s, s.gamma.Node, segment.Value{Key: "k", Field: "/port", Value: `"Narvik"`, Change: nodetest.Change(1, 1)})
	s.must(s.gamma.Client.Put(t.Context(), "k", json.RawMessage(`{"port":"Troms\u00f8","slot":2}`)))
	if got := s.conflicts(s.gamma, "k"); len(got) != 1 {
		t.Errorf("after the put, the conflicts are %q", got)
	}
}

func TestValuesStayForThirtyDays(t *testing.T) {
	s := newSwarm(t)
	const day = 24 * time.Hour
	s.list("old/", 1200)
	s.age(s.gamma, 10*day)
	s.list("new/", 1)
	s.age(s.gamma, 20*day)
	s.awaitListed(s.alpha, 1201)
	s.age(s.gamma, time.Hour)
	s.awaitListed(s.alpha, 1)
}

func TestAnAlarmComesBeforeValuesAgeOutAndEndsOnceTheyAreSettled(t *testing.T) {
	s := newSwarm(t)
	const day = 24 * time.Hour
	isAlarmed := func() bool {
		status, err := s.gamma.Client.Status(t.Context())
		s.must(nil, err)
		return slices.Contains(status.AlarmCodes, api.AlarmListAgeing)
	}
	s.list("old/", 3)
	s.age(s.gamma, 22*day)
	s.list("new/", 1)
	if s.awaitListed(s.alpha, 4); isAlarmed() {
		t.Error("there is an alarm with eight days to go")
	}
	s.age(s.gamma, day)
	nodetest.Eventually(s, "there is an alarm", isAlarmed)
	s.must(s.gamma.Client.DiscardWhere(t.Context(), client.QuarantineFilter{Reason: api.ReasonSuperseded, Node: "gamma", Prefix: "old/"}))
	nodetest.Eventually(s, "the alarm has ended", func() bool { return !isAlarmed() })
	s.awaitListed(s.alpha, 1)
}

func TestCopiedFolderDoesNotPassForAnotherDepotsList(t *testing.T) {
	s := newSwarm(t)
	s.list("k/", 1)
	s.gamma.Stop()
	s.beta.Stop()
	theirs := filepath.Join(s.beta.DataDir(), segment.Dir)
	s.must(nil, os.RemoveAll(theirs))
	s.must(nil, os.CopyFS(theirs, os.DirFS(filepath.Join(s.gamma.DataDir(), segment.Dir))))
	s.beta.Start()
	if values, err := s.beta.Node.Lists().Of("k/0"); values != nil || err != nil {
		t.Errorf("beta lists %v, %v", values, err)
	}
}

func (s swarm) awaitAway(at *nodetest.Depot, name string) {
	s.Helper()
	nodetest.Eventually(s, name+" is seen to be away", func() bool {
		members, _ := at.Client.Members(s.Context())
		return slices.ContainsFunc(members, func(m api.Member) bool { return m.Name == name && !m.InTouch })
	})
}

func TestDiscardReachesAnOwnerThatWasAway(t *testing.T) {
	s := newSwarm(t)
	s.list("k/", 2)
	_, other := s.awaitCopied()
	s.gamma.Stop()
	s.awaitAway(other, "gamma")
	s.must(other.Client.Discard(t.Context(), s.awaitListed(other, 2)[0].ID))
	s.gamma.Start()
	s.awaitListed(s.gamma, 1)
}

func TestReadOfADeletedDocumentNamesItsSupersededValues(t *testing.T) {
	s := newSwarm(t)
	s.list("gone/", 1)
	_, _, err := s.gamma.Client.Get(t.Context(), "gone/0")
	if absent, ok := errors.AsType[*api.Error](err); !ok || !slices.Equal(absent.Quarantined, []string{s.awaitListed(s.gamma, 1)[0].ID}) {
		t.Errorf("the read answers %+v", absent)
	}
}

func TestRetrySentAgainGetsItsReceipt(t *testing.T) {
	s := newSwarm(t)
	s.list("k/", 1)
	id := s.awaitListed(s.beta, 1)[0].ID
	first, err := s.beta.Client.Retry(t.Context(), id, client.IdempotencyKey("once"))
	s.must(nil, err)
	if again, err := s.beta.Client.Retry(t.Context(), id, client.IdempotencyKey("once")); err != nil || again.Change != first.Change {
		t.Errorf("the retry was change %s, and sent again it gives %s, %v", first.Change, again.Change, err)
	}
}

func TestACopyOutlastsItsKeepersOwnValues(t *testing.T) {
	const day = 24 * time.Hour
	s := newSwarm(t)
	s.list("k/", 100)
	keeper, _ := s.awaitCopied()
	s.gamma.Stop() // switched off, so its values do not age
	s.must(nil, os.RemoveAll(s.gamma.DataDir()))
	s.age(keeper, 100*day)
	s.gamma.Start()
	s.awaitListed(s.gamma, 100)
}

func TestAClosedDepotsValuesStayForThirtyDays(t *testing.T) {
	const day = 24 * time.Hour
	s := newSwarm(t).withOneKeeper()
	s.list("k/", 3)
	keeper, other := s.awaitCopied()
	s.gamma.Stop()
	s.must(nil, other.Node.RemoveMember(t.Context(), "gamma", false))
	nodetest.Eventually(t, "the other depot has a copy too", func() bool { return len(segmentsOf(other)) > 0 })
	for _, d := range []*nodetest.Depot{keeper, other} {
		s.age(d, 29*day)
	}
	s.awaitListed(other, 3)
	for _, d := range []*nodetest.Depot{keeper, other} {
		s.age(d, 2*day)
	}
	nodetest.Eventually(t, "the copies are dropped", func() bool {
		entries, ok := s.listed(other)
		return ok && len(entries) == 0 && len(segmentsOf(keeper))+len(segmentsOf(other)) == 0
	})
}

func TestRestoringOneMemberOfABeatenObjectKeepsTheOthers(t *testing.T) {
	s := newSwarm(t)
	s.patch(s.alpha, "box", `{"at":{"bay":1,"row":1}}`)
	s.converge()
	s.alpha.Stop()
	s.beta.Stop()
	s.patch(s.gamma, "box", `{"at":{"bay":4,"row":2}}`)
	s.gamma.Stop()
	s.alpha.Start()
	s.beta.Start()
	s.patch(s.alpha, "box", `{"at":"sea"}`)
	s.gamma.Start()
	s.converge()

	ids := s.awaitOutcome(s.beta, api.OutcomeLost, `box {"at":{"bay":4}} gamma conflict alpha`, `box {"at":{"row":2}} gamma conflict alpha`)
	s.must(s.beta.Client.Retry(t.Context(), ids["box"]))
	doc, _, err := s.beta.Client.Get(t.Context(), "box")
	if s.must(nil, err); string(doc.Doc) != `{"at":{"bay":4,"row":2}}` {
		t.Errorf("the document is %s", doc.Doc)
	}
}

func TestADeadlineThatHasPassedClearsTheListAsADeleteDoes(t *testing.T) {
	s := newSwarm(t)
	s.patch(s.gamma, "k/0", `{"seal":"new"}`)
	s.list("k/", 1)
	for _, c := range []struct {
		in     time.Duration
		listed int
	}{{time.Hour, 1}, {-time.Hour, 0}} {
		expire := &store.Transaction{Steps: []store.Step{{Key: "k/0", Op: api.Patch, Doc: []byte("{}"), Until: time.Now().Add(c.in).UnixMilli()}}}
		s.gamma.Node.Transact([]*store.Transaction{expire})
		s.must(nil, expire.Err)
		if values, err := s.gamma.Node.Lists().Of("k/0"); err != nil || len(values) != c.listed {
			t.Errorf("after a deadline in %v, %d values are listed: %v", c.in, len(values), err)
		}
	}
}

func TestABeatenCounterIsALostWriteOfEveryDepotThatAddedToIt(t *testing.T) {
	s := newSwarm(t)
	s.patch(s.alpha, "a", `{}`)
	s.converge()
	s.alpha.Stop()
	s.must(s.gamma.Client.Increment(t.Context(), "a", map[string]int{"n": 2}))
	s.gamma.Stop()
	s.must(s.beta.Client.Increment(t.Context(), "a", map[string]int{"n": 3}))
	s.beta.Stop()
	s.alpha.Start()
	s.patch(s.alpha, "a", `{"n":"unknown"}`)
	s.beta.Start()
	s.gamma.Start()
	s.converge()

	var ids map[string]string
	nodetest.Eventually(s, "gamma has lost the counter", func() bool {
		var lost []string
		lost, ids = s.outcome(s.alpha, api.OutcomeLost)
		return len(lost) == 1 && strings.HasPrefix(lost[0], `a {"n":5} `)
	})
	s.must(s.alpha.Client.Retry(t.Context(), ids["a"]))
	if doc, _, err := s.alpha.Client.Get(t.Context(), "a"); err != nil || string(doc.Doc) != `{"n":5}` {
		t.Errorf("restored, it is %s, %v", doc.Doc, err)
	}
}

func TestValueThatLosesAgainIsListedAgain(t *testing.T) {
	s := newSwarm(t)
	first := segment.Value{Key: "k", Field: "/status", Value: `"held"`, Change: nodetest.Change(1, 1), Time: 2000}
	second := first
	second.Change, second.Time = nodetest.Change(1, 2), 1000 // the clock has gone back
	nodetest.Supersede(s, s.gamma.Node, first)
	s.patch(s.gamma, "k", `{"status":"idle"}`)
	nodetest.Supersede(s, s.gamma.Node, first) // the store may give a value twice
	s.awaitListed(s.gamma, 0)
	nodetest.Supersede(s, s.gamma.Node, second)
	s.awaitListed(s.gamma, 1)
}

func TestValuesOutliveDamageToAnyOneFileAtADepotThatIsCutOff(t *testing.T) {
	s := newSwarm(t)
	s.alpha.Stop()
	s.beta.Stop()
	s.list("k/", 500)
	s.must(s.gamma.Client.Discard(t.Context(), s.awaitListed(s.gamma, 500)[0].ID))
	file := segmentsOf(s.gamma)[0]
	whole, err := os.ReadFile(file)
	s.must(nil, err)
	flipped := slices.Clone(whole)
	flipped[len(whole)/2] ^= 1
	for _, name := range []string{file + ".mirror", file} {
		for how, harm := range map[string]func() error{
			"flipped": func() error { return os.WriteFile(name, flipped, 0o600) },
			"emptied": func() error { return os.Truncate(name, 0) },
			"removed": func() error { return os.Remove(name) },
		} {
			s.gamma.Stop()
			s.must(nil, harm())
			s.gamma.Start()
			if entries, ok := s.listed(s.gamma); !ok || len(entries) != 499 {
				t.Fatalf("with %s %s, it lists %d values", name, how, len(entries))
			}
			if status, _ := s.gamma.Client.Status(t.Context()); !strings.Contains(fmt.Sprint(status.Alarms), "superseded values was damaged") {
				t.Errorf("with %s %s, the alarms are %q", name, how, status.Alarms)
			}
			nodetest.Eventually(t, "the file is mended", func() bool {
				mended, _ := os.ReadFile(name)
				busy, _ := filepath.Glob(file + ".busy")
				return bytes.Equal(mended, whole) && len(busy) == 0
			})
		}
	}
}

func TestAListWhoseFilesAreBothDamagedIsShortUntilItIsFetchedBack(t *testing.T) {
	s := newSwarm(t)
	s.list("k/", 500)
	s.awaitCopied()
	s.alpha.Stop()
	s.beta.Stop()
	s.gamma.Stop()
	file := segmentsOf(s.gamma)[0]
	s.must(nil, errors.Join(os.Truncate(file, 100), os.Truncate(file+".mirror", 100)))
	s.gamma.Start()
	if entries, ok := s.listed(s.gamma); ok || s.gamma.Node.Lists().Aside.Whole() {
		t.Errorf("it lists %d of its 500 values as if they were all", len(entries))
	}
	var saved bytes.Buffer
	s.must(nil, s.gamma.Node.Backup(t.Context(), &saved))
	if summary, err := backup.Check(&saved); err != nil || !slices.Equal(summary.Lacks, []string{"gamma"}) {
		t.Errorf("its backup lacks the values of %v, %v", summary.Lacks, err)
	}
	s.alpha.Start()
	nodetest.Eventually(t, "the list is whole", s.gamma.Node.Lists().Aside.Whole)
	s.awaitListed(s.gamma, 500)
}

func TestAConfirmationDoesNotGoByAKeepersOldWord(t *testing.T) {
	s := newSwarm(t)
	s.list("k/", 20)
	s.awaitCopied()
	for _, keeper := range []*nodetest.Depot{s.alpha, s.beta} {
		s.must(nil, os.RemoveAll(filepath.Join(keeper.DataDir(), segment.Dir)))
		s.must(nil, os.WriteFile(filepath.Join(keeper.DataDir(), segment.Dir), nil, 0o600)) // so that it cannot be fetched again
		nodetest.Eventually(t, "the keeper misses its copy", func() bool {
			page, err := keeper.Node.Lists().Aside.Read(s.gamma.Node.Lists().Aside.Superseded(), aside.Query{})
			return err == nil && len(page.Values) == 0
		})
	}
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	if s.gamma.Node.Lists().ConfirmCopies(ctx) {
		t.Fatal("the list is said to be on two disks, and no keeper has a copy")
	}
	s.must(nil, os.Remove(filepath.Join(s.alpha.DataDir(), segment.Dir)))
	if !s.gamma.Node.Lists().ConfirmCopies(t.Context()) || len(segmentsOf(s.alpha)) == 0 {
		t.Fatal("the copy has not been made again")
	}
}

func TestASettledValueStaysSettledInABackupOfAnyAge(t *testing.T) {
	s := newSwarm(t)
	s.list("k/", 2)
	s.awaitCopied()
	var saved bytes.Buffer
	s.must(nil, s.gamma.Node.Backup(t.Context(), &saved))
	s.must(s.gamma.Node.Discard(t.Context(), s.awaitListed(s.gamma, 2)[0].ID, ""))
	s.age(s.gamma, 31*24*time.Hour)
	s.must(s.gamma.Client.Put(t.Context(), "flush", struct{}{}, client.Copies(3, time.Minute)))
	s.gamma.Stop()
	s.must(nil, os.RemoveAll(s.gamma.DataDir()))
	s.must(node.Restore(t.Context(), s.gamma.DataDir(), &saved))
	s.gamma.Start()
	s.converge()
	if entries, ok := s.listed(s.gamma); !ok || len(entries) > 0 {
		t.Errorf("a backup that is 31 days old lists %v (answered: %v)", entries, ok)
	}
}

func TestASettledValueLeavesEveryDisk(t *testing.T) {
	s := newSwarm(t)
	s.list("k/", 5000) // too many to be written again at once
	s.awaitCopied()
	s.must(s.gamma.Node.Discard(t.Context(), s.awaitListed(s.gamma, 5000)[0].ID, ""))
	s.age(s.gamma, 20*time.Hour)
	nodetest.Eventually(t, "no file has the value", func() bool {
		return !slices.ContainsFunc(slices.Concat(segmentsOf(s.alpha), segmentsOf(s.beta), segmentsOf(s.gamma)), func(name string) bool {
			blob, _ := os.ReadFile(name)
			parsed, err := segment.Parse(blob)
			if err != nil {
				return true // it is being deleted
			}
			values, _ := parsed.Of("k/0")
			return len(values) > 0
		})
	})
	s.awaitListed(s.alpha, 4999)
}

func TestVerifyFindsAShortSegmentAndABadRecordOfTheTime(t *testing.T) {
	s := newSwarm(t)
	s.list("k/", 100)
	s.gamma.Stop()
	verify := func() (found error) {
		s.must(node.Verify(t.Context(), s.gamma.DataDir(), func(f store.Finding) { found = errors.Join(found, f.Err) }))
		return found
	}
	list, times := segmentsOf(s.gamma)[0], filepath.Join(s.gamma.DataDir(), "time")
	for _, file := range []string{list, list + ".mirror", times, times + ".2"} {
		s.must(nil, verify())
		whole, err := os.ReadFile(file)
		s.must(nil, err)
		for _, size := range []int{len(whole) / 2, 0} {
			s.must(nil, os.WriteFile(file, whole[:size], 0o600))
			if err := verify(); !errors.Is(err, vfs.ErrDamaged) {
				t.Errorf("with %d of the %d bytes of %s, verifying found %v", size, len(whole), file, err)
			}
		}
		s.must(nil, os.WriteFile(file, whole, 0o600))
	}
}

func TestOneConfirmationDoesNotUndoAnother(t *testing.T) {
	s := newSwarm(t)
	s.list("k/", 20)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var waits sync.WaitGroup
	for range 8 {
		waits.Go(func() {
			for range 5 {
				if !s.gamma.Node.Lists().ConfirmCopies(ctx) {
					t.Error("a confirmation has starved")
				}
			}
		})
	}
	waits.Wait()
}

func TestARetryInBulkWritesOnlyToTheDocumentThatAValueLostIn(t *testing.T) {
	s := newSwarm(t)
	s.patch(s.alpha, "kept", `{}`)
	s.patch(s.alpha, "reused", `{}`)
	s.converge()
	s.alpha.Stop()
	s.beta.Stop()
	s.patch(s.gamma, "kept", `{"v":"lost"}`)
	s.patch(s.gamma, "reused", `{"v":"lost"}`)
	s.gamma.Stop()
	s.alpha.Start()
	s.beta.Start()
	s.patch(s.alpha, "kept", `{"v":"won"}`)
	s.patch(s.alpha, "reused", `{"v":"won"}`)
	s.gamma.Start()
	s.converge()
	s.must(s.alpha.Client.Compact(t.Context()))
	entries := s.awaitListed(s.alpha, 2)
	nodetest.Eventually(s, "the values are withdrawn", func() bool { return len(s.conflicts(s.alpha, "kept")) == 0 })
	if values, err := s.gamma.Node.Lists().Of("kept"); err != nil || values[0].Beaten().Incarnation.Seq == 0 {
		t.Errorf("the list does not name the incarnation: %+v, %v", values, err)
	}
	s.must(s.alpha.Client.Delete(t.Context(), "reused"))
	s.patch(s.alpha, "reused", `{"v":"new"}`)
	for i, want := range []string{`{"v":"lost"}`, `{"v":"new"}`} {
		_, refusal := s.alpha.Node.RetryInBulk(t.Context(), entries[i].ID, "")
		if doc, _, err := s.alpha.Client.Get(t.Context(), entries[i].Key); err != nil || string(doc.Doc) != want {
			t.Errorf("the retry gave %v, and %s is %s: %v", refusal, doc.Key, doc.Doc, err)
		}
	}
}
