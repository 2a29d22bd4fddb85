package cli

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/lab/nodetest"
)

// mishap is a swarm of two with a backup, in which beta makes a mistake.
type mishap struct {
	alpha, beta  *nodetest.Depot
	good, bad    shell
	backup, save string
	flags        string
}

func newMishap(t *testing.T, before ...string) *mishap {
	m := &mishap{alpha: nodetest.Found(t), backup: filepath.Join(t.TempDir(), "backup"), save: filepath.Join(t.TempDir(), "saved")}
	m.beta = m.alpha.Join("beta")
	m.good, m.bad = shell{T: t, flags: "--url " + m.alpha.URL}, shell{T: t, flags: "--url " + m.beta.URL}
	m.play(m.good, before...)
	m.good.run("backup "+m.backup, exitOK)
	return m
}

func (m *mishap) play(at shell, commands ...string) {
	for _, command := range commands {
		at.run(command, exitOK)
	}
	nodetest.Converge(at.T, m.alpha, m.beta)
}

func (m *mishap) err(commands ...string) { m.errBy(func() { m.play(m.bad, commands...) }) }

func (m *mishap) errBy(write func()) {
	const margin = 20 * time.Millisecond // a timestamp is in milliseconds, and may be put just past another
	time.Sleep(margin)
	since := time.Now().Add(-margin / 2)
	write()
	m.flags = fmt.Sprintf("revert --from %s --node beta --since %s --until %s --save %s",
		m.backup, since.Format(time.RFC3339Nano), time.Now().Add(margin/2).Format(time.RFC3339Nano), m.save)
	time.Sleep(margin)
}

// reportedKeys reads a command's steps, among its notes.
func reportedKeys(t *testing.T, output, action string) map[string]bool {
	t.Helper()
	keys := map[string]bool{}
	for line := range strings.Lines(output) {
		var step struct{ Key, Action string }
		if json.Unmarshal([]byte(line), &step) == nil && step.Action == action {
			keys[step.Key] = true
		}
	}
	return keys
}

func (m *mishap) has(want map[string]string) {
	m.good.Helper()
	got := map[string]string{}
	for line := range strings.Lines(m.good.run("export", exitOK)) {
		var d struct {
			Key, Expires string
			Doc          json.RawMessage
		}
		if err := json.Unmarshal([]byte(line), &d); err != nil {
			m.good.Fatal(err)
		}
		if got[d.Key] = string(d.Doc); d.Expires != "" {
			got[d.Key] += " expires"
		}
	}
	if fmt.Sprint(got) != fmt.Sprint(want) {
		m.good.Errorf("the node has\n%v, want\n%v", got, want)
	}
}

func TestRevertUndoesOnlyWhatShowsOfTheMistake(t *testing.T) {
	t.Parallel()
	for _, folded := range []bool{false, true} {
		m := newMishap(t, `put edited {"status":"open","lines":{"a":5},"note":"x","price":1.50,"pilot":null}`, `put counter {"n":1}`, `put deleted {"a":1}`,
			`put trimmed {"a":1,"b":2}`, `put shape {"a":{"b":1},"c":2}`, `put lease {"a":1} --ttl 1h`, `put lasting {"a":1}`, `put other {"a":1}`)
		m.play(m.bad, `patch other {"a":"before"}`)
		m.play(m.good, `put newer {"a":1}`)
		m.err(`patch edited {"status":"cancelled","lines":{"junk":1},"note":"y","extra":{"deep":1},"price":2,"pilot":"z"}`, `increment counter {"n":5}`, `delete deleted`,
			`patch trimmed {"b":null}`, `patch shape {"a":7,"c":{"d":1}}`, `put lease {"a":2}`, `patch lasting {"a":2} --ttl 1h`,
			`put junk {"a":1}`, `put adopted {"a":1}`, `patch newer {"a":2}`)
		m.play(m.good, `patch edited {"lines":{"b":7},"note":"mended"}`, `patch adopted {"b":2}`)
		m.play(m.bad, `put later {"a":1}`)
		trimmed, report := `{"a":1,"b":2}`, "restore  trimmed  /b"
		if folded {
			m.play(m.good, "compact", "compact")
			trimmed, report = `{"a":1}`, "unsure   trimmed  /b"
			m.good.run(m.flags, exitOK, "unsure   junk", "unsure   lease  expires", "--assume-no-others", " 0 to delete")
			m.flags += " --assume-no-others"
		}
		before := m.good.run("export", exitOK)
		m.good.run(m.flags, exitOK, report, "keep     edited  /note", "unsure   counter  /n", "unsure   deleted", "unsure   newer", "may be older", "--yes")
		if m.good.run("export", exitOK) != before {
			t.Fatal("a plan changed something")
		}
		m.good.run(m.flags+" --yes", exitOK, m.save)
		m.has(map[string]string{
			"edited":  `{"lines":{"a":5,"b":7},"note":"mended","pilot":null,"price":1.50,"status":"open"}`,
			"counter": `{"n":6}`, "trimmed": trimmed, "shape": `{"a":{"b":1},"c":2}`, "lease": `{"a":1} expires`, "lasting": `{"a":1}`,
			"other": `{"a":"before"}`, "newer": `{"a":2}`, "adopted": `{"b":2}`, "later": `{"a":1}`,
		})
		m.good.run(m.flags+" --yes", exitOK, "0 to restore, 0 to remove and 0 to delete")
		m.good.run("import "+m.save, exitOK)
		m.good.run("get junk", exitOK)
		m.good.run("get edited", exitOK, "cancelled")
	}
}

func TestRevertSkipsADocumentThatChangesMeanwhile(t *testing.T) {
	t.Parallel()
	m := newMishap(t, `put a {"n":1}`, `put b {"n":1}`)
	m.err(`patch a {"n":2}`, `patch b {"n":2}`)
	node, _ := url.Parse(m.alpha.URL)
	var once sync.Once
	late := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost {
			once.Do(func() { m.good.run(`patch a {"n":3}`, exitOK) })
		}
		httputil.NewSingleHostReverseProxy(node).ServeHTTP(w, r)
	}))
	defer late.Close()
	shell{T: t, flags: "--url " + late.URL}.run(m.flags+" --yes", exitCondition, "skipped  a")
	m.has(map[string]string{"a": `{"n":3}`, "b": `{"n":1}`})
}

func TestRevertRefusesWhatItCannotMean(t *testing.T) {
	t.Parallel()
	m := newMishap(t, `put a {"n":1}`)
	m.err(`patch a {"n":2}`)
	m.good.run(m.flags+" --node gamma", exitUsage, "no depot")
	m.good.run(m.flags+" --since 2999-01-01T00:00:00Z", exitUsage, "before")
	shell{T: t}.run("export --from "+m.backup, exitOK, `{"key":"a","doc":{"n":1}}`)
	m.good.run("backup "+m.backup, exitOK)
	m.good.run(m.flags+" --yes", exitOK, "the backup has some of the mistake too")
	shell{T: t, flags: "--url " + nodetest.Found(t).URL}.run("backup "+m.backup, exitOK)
	m.good.run(m.flags+" --yes", exitUsage, "another swarm")
	m.has(map[string]string{"a": `{"n":2}`})
}

func TestRevertGivesWayToAWriteThatWasOnItsWay(t *testing.T) {
	t.Parallel()
	m := newMishap(t, `put a {"n":1,"o":{"x/y":1},"m":1}`, `put b {"gone":1,"object":1,"emptied":{"x":1},"flat":{"x":1},"null":1}`)
	m.err(`patch a {"n":2,"o":{"x/y":2},"m":2,"junk":2}`, `put b {"gone":2,"object":2,"emptied":{"x":2},"flat":{"x":2},"null":2}`)
	gamma := m.alpha.Join("gamma") // so that alpha has a majority without beta
	nodetest.Converge(t, m.alpha, gamma)
	m.alpha.Stop()
	gamma.Stop()
	m.bad.run(`patch a {"n":3,"o":{"x/y":3},"junk":3}`, exitOK)
	m.bad.run(`put b {"object":{"x":3,"y":3},"flat":3,"null":null}`, exitOK)
	m.beta.Stop()
	m.alpha.Start()
	gamma.Start()
	nodetest.Eventually(t, "alpha is current", func() bool {
		status, err := m.alpha.Client.Status(t.Context())
		return err == nil && !status.Stale
	})
	node, _ := url.Parse(m.alpha.URL)
	proxy := httputil.NewSingleHostReverseProxy(node)
	arrive := sync.OnceFunc(func() {
		m.beta.Start()
		nodetest.Converge(t, m.alpha, m.beta)
	})
	proxy.ModifyResponse = func(r *http.Response) error {
		if r.Request.Method == http.MethodPost {
			arrive()
		}
		return nil
	}
	slow := httptest.NewServer(proxy)
	defer slow.Close()
	shell{T: t, flags: "--url " + slow.URL}.run(m.flags+" --yes", exitOK, "Out of touch", "beta wrote it meanwhile")
	m.has(map[string]string{"a": `{"junk":3,"m":1,"n":3,"o":{"x/y":3}}`, "b": `{"flat":3,"null":null,"object":{"x":3,"y":3}}`})
}

func TestRevertRefusesAStaleNode(t *testing.T) {
	t.Parallel()
	m := newMishap(t, `put a {"n":1}`)
	m.err(`patch a {"n":2}`)
	m.alpha.Stop()
	m.beta.Stop()
	m.beta.Start()
	m.bad.run(m.flags+" --yes", exitUnavailable, "stale")
	m.bad.run("get a", exitOK, "2")
}

func TestRevertBringsBackNothingThatOthersHadEnded(t *testing.T) {
	t.Parallel()
	m := newMishap(t, `put remade {"ship":"Ada"}`, `put reused {"ship":"Ada"}`, `put confirmed {"a":1} --ttl 1h`)
	m.play(m.good, "delete remade", "delete reused", `put reused {"ship":"Bea"}`, `patch confirmed {"paid":true} --ttl 720h`)
	m.err(`put remade {"ship":"junk"}`, `patch reused {"ship":"junk"}`, `put confirmed {"a":2,"paid":true}`)
	m.good.run(m.flags+" --yes", exitOK, "unsure   remade", "unsure   reused", "unsure   confirmed  expires")
	m.has(map[string]string{"remade": `{"ship":"junk"}`, "reused": `{"ship":"junk"}`, "confirmed": `{"a":1,"paid":true}`})
}

// meanwhile has alpha write, and then beta, each without sight of the other.
func (m *mishap) meanwhile(atAlpha, atBeta func()) {
	m.beta.Stop()
	atAlpha()
	m.alpha.Stop()
	m.beta.Start()
	atBeta()
	m.alpha.Start()
	m.play(m.good)
	nodetest.Eventually(m.good.T, "alpha is current", func() bool {
		status, err := m.alpha.Client.Status(m.good.Context())
		return err == nil && !status.Stale
	})
}

func TestRevertLeavesAFieldInWhichTheMistakeRacedAnother(t *testing.T) {
	t.Parallel()
	m := newMishap(t, `put a {"beaten":1,"equal":1,"removed":1,"alone":1}`)
	m.errBy(func() {
		m.meanwhile(func() { m.good.run(`patch a {"beaten":3,"equal":2,"removed":null}`, exitOK) },
			func() { m.bad.run(`patch a {"beaten":2,"equal":2,"removed":2,"alone":2}`, exitOK) })
	})
	m.good.run(m.flags, exitOK, "unsure   a  /beaten", "unsure   a  /equal", "unsure   a  /removed", "restore  a  /alone")
	nodetest.Eventually(t, "the loser moves to its depot's list", func() bool {
		_, _ = m.alpha.Client.Compact(t.Context()) // it is tried again
		doc, _, err := m.beta.Client.Get(t.Context(), "a")
		return err == nil && len(doc.Conflicts) == 0
	})
	m.play(m.good, "compact")
	m.bad.run(m.flags, exitOK, "unsure   a  /beaten  now 2  backup 1  lost 3")
}

func TestASecondRevertNamesWhatLostToTheFirst(t *testing.T) {
	t.Parallel()
	m := newMishap(t, `put a {"set":1,"removed":1}`)
	m.err(`patch a {"set":2,"removed":2}`)
	m.alpha.Stop()
	m.bad.run(`patch a {"set":3,"removed":null}`, exitOK)
	m.meanwhile(func() {
		m.alpha.Start()
		m.good.run(`patch a {"set":1,"removed":1}`, exitOK) // as a revert that was killed leaves it
	}, func() {})
	m.good.run(m.flags, exitOK, "unsure   a  /set  now 1  lost 3", "unsure   a  /removed")
}

func TestRevertDoesNotGuessWhoTookAWriteToAZone(t *testing.T) {
	t.Parallel()
	m := newMishap(t)
	m.play(m.bad, "home open beta", `put @home/beta/dock {"a":1}`)
	m.good.run("backup "+m.backup, exitOK)
	m.errBy(func() { m.play(m.good, `patch @home/beta/dock {"a":2} --ttl 1h`, `put @home/beta/crane {"a":1}`) })
	for _, node := range []string{"alpha", "beta"} {
		m.good.run(m.flags+" --yes --node "+node, exitOK, "unsure   @home/beta/crane", "unsure   @home/beta/dock  /a", "--zone beta")
	}
	m.has(map[string]string{"@home/beta/dock": `{"a":2} expires`, "@home/beta/crane": `{"a":1}`})
	m.good.run(m.flags+" --yes --zone gamma", exitUsage, "no zone")
	m.good.run(m.flags+" --yes --zone beta", exitOK)
	m.has(map[string]string{"@home/beta/dock": `{"a":1}`})
}

func TestOutcomeListsBeatenObjectsAndCounters(t *testing.T) {
	t.Parallel()
	m := newMishap(t, `put a {}`)
	m.meanwhile(func() { m.good.run(`patch a {"pilot":{"name":"Ada"}}`, exitOK) }, func() {
		m.bad.run(`patch a {"pilot":"none","moves":40}`, exitOK)
		m.bad.run(`increment a {"moves":1}`, exitOK)
	})
	m.good.run("outcome beta", exitOK, "kept 2 values, lost 0, and overwrote 1")
}
