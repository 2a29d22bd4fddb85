package cli

import (
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/cli/fork"
	"github.com/tidewater-freight/tideline/lab/nodetest"
)

// parting is one depot that lives both sides of a fork in turn, the forked one first.
type parting struct {
	shell
	depot         *nodetest.Depot
	image, forked string
}

func newParting(t *testing.T) *parting {
	t.Parallel()
	p := &parting{depot: nodetest.Found(t), image: t.TempDir(), forked: filepath.Join(t.TempDir(), "forked")}
	p.shell = shell{T: t, flags: "--url " + p.depot.URL}
	return p
}

func (p *parting) play(commands ...string) {
	p.Helper()
	for _, command := range commands {
		p.run(command, exitOK)
	}
}

func (p *parting) must(err error) {
	p.Helper()
	if err != nil {
		p.Fatal(err)
	}
}

func (p *parting) part() {
	p.depot.Stop()
	p.must(os.CopyFS(p.image, os.DirFS(p.depot.DataDir())))
	p.depot.Start()
}

// sum has two folds add up every counter. The restart closes the running totals first, since the close
// that a ballot brings about may miss its cut, and a third fold would then be needed.
func (p *parting) sum() {
	p.depot.Stop()
	p.depot.Start()
	p.play("members vouch alpha", "compact", "compact")
}

func (p *parting) changeSides() {
	p.play("backup " + p.forked)
	p.depot.Stop()
	p.must(os.RemoveAll(p.depot.DataDir()))
	p.must(os.CopyFS(p.depot.DataDir(), os.DirFS(p.image)))
	p.depot.Start()
	p.play("members vouch alpha")
}

// contents returns the clients' documents, and what is listed for each key.
func (p *parting) contents() (docs map[string]string, listed map[string][]fork.Listed) {
	docs, listed = map[string]string{}, map[string][]fork.Listed{}
	for doc, err := range p.depot.Client.Scan(p.Context(), "") {
		p.must(err)
		var l fork.Listed
		switch {
		case strings.HasPrefix(doc.Key, fork.ListedPrefix):
			p.must(json.Unmarshal(doc.Doc, &l))
			listed[l.Key] = append(listed[l.Key], l)
		case strings.HasPrefix(doc.Key, fork.MarkPrefix):
		case doc.Expires != nil:
			docs[doc.Key] = string(doc.Doc) + " expires"
		default:
			docs[doc.Key] = string(doc.Doc)
		}
	}
	return docs, listed
}

func (p *parting) has(want map[string]string, wantListed ...string) {
	p.Helper()
	docs, listed := p.contents()
	var got []string
	for _, key := range slices.Sorted(maps.Keys(listed)) {
		for _, l := range listed[key] {
			got = append(got, key+l.Field+" "+string(l.Value))
		}
	}
	if slices.Sort(got); !maps.Equal(docs, want) || !slices.Equal(got, wantListed) {
		p.Errorf("it has\n%q\nand lists\n%q\nwant\n%q\n%q", docs, got, want, wantListed)
	}
}

func TestEveryKindOfWriteIsCarriedOverAForkOnce(t *testing.T) {
	p := newParting(t)
	for _, key := range strings.Fields("patched disputed deleted deleted-and-changed gone theirs remade count reset") {
		p.play("put " + key + ` {"a":1,"o":{"x":1,"y":1},"n":10}`)
	}
	p.play(`put held {} --ttl 1h`, `put timed {}`, `token new leaked --role read`, "compact")
	p.part()
	p.play(`patch patched {"a":2,"o":null,"new":{"z":[null]}}`, `patch disputed {"a":2,"b":2}`, `increment disputed {"n":1}`, "delete deleted", "delete deleted-and-changed",
		`patch gone {"a":2}`, "delete remade", `put remade {"b":1}`, `increment count {"n":5}`, `increment reset {"n":5}`, `increment fresh {"n":5}`, `put claim {"by":"f"} --if-absent`,
		`put new {"v":null,"id":12345678901234567890} --ttl 1h`, `put held {}`, `patch timed {} --ttl 1h`, "token revoke leaked", "members revoke alpha 1f")
	p.sum()
	p.changeSides()
	p.play(`patch patched {"n":11}`, `patch disputed {"a":3}`, `patch deleted-and-changed {"a":3}`, "delete gone", `patch theirs {"a":3,"o":null}`,
		`increment count {"n":5}`, `patch reset {"n":0}`, `increment fresh {"n":5}`, `put claim {"by":"k"} --if-absent`)
	p.sum()

	before := p.run("digest", exitOK)
	if p.run("carry-over --dry-run --from "+p.forked, exitOK, "created     new"); p.run("digest", exitOK) != before {
		t.Error("a dry run wrote")
	}
	p.run("carry-over --from "+p.forked, exitOK, "token leaked", "certificate 1f")
	if docs, listed := p.contents(); len(listed["count"]) != 1 || docs["fresh"] != `{"n":10}` || len(listed) != 5 {
		t.Errorf("only the counter that both sides have summed should wait for the base; it has %q, and lists %+v", docs, listed)
	}
	p.play("carry-over --from " + p.forked + " --base " + p.image)
	p.has(map[string]string{
		"patched": `{"a":2,"n":11,"new":{"z":[null]}}`, "disputed": `{"a":3,"n":11,"o":{"x":1,"y":1}}`, "deleted-and-changed": `{"a":3,"n":10,"o":{"x":1,"y":1}}`,
		"theirs": `{"a":3,"n":10}`, "remade": `{"b":1}`, "count": `{"a":1,"n":20,"o":{"x":1,"y":1}}`, "reset": `{"a":1,"n":5,"o":{"x":1,"y":1}}`, "fresh": `{"n":10}`,
		"claim": `{"by":"k"}`, "new": `{"id":12345678901234567890,"v":null} expires`, "held": "{}", "timed": "{} expires",
	}, `claim {"by":"f"}`, "deleted-and-changed ", `disputed {"a":2,"b":2,"n":11,"o":{"x":1,"y":1}}`, `gone {"a":2,"n":10,"o":{"x":1,"y":1}}`)
	if strings.Contains(p.run("token list", exitOK), "leaked") {
		t.Error("the token still holds")
	}

	p.play("delete new", "compact")
	before = p.run("digest", exitOK)
	if out := p.run("carry-over --from "+p.forked, exitOK); out != "" || p.run("digest", exitOK) != before {
		t.Errorf("a second run did more:\n%s", out)
	}
}

func TestACounterThatBothSidesHaveSummedNeedsTheBase(t *testing.T) {
	for _, withBase := range []bool{false, true} {
		t.Run(fmt.Sprint(withBase), func(t *testing.T) {
			p := newParting(t)
			p.play(`increment k {"n":100}`)
			p.sum()
			p.part()
			p.play(`increment k {"n":20}`)
			p.sum()
			p.changeSides()
			p.play(`increment k {"n":3}`)
			p.sum()
			if !withBase {
				p.run("carry-over --from "+p.forked, exitOK, "--base")
				p.has(map[string]string{"k": `{"n":103}`}, "k/n 120")
			}
			for range 2 {
				p.play("carry-over --from " + p.forked + " --base " + p.image)
			}
			if docs, _ := p.contents(); docs["k"] != `{"n":123}` {
				t.Errorf("it shows %s", docs["k"])
			}
		})
	}
}

func TestACounterThatOnlyOneSideHasSummedAgainNeedsNoBase(t *testing.T) {
	p := newParting(t)
	for _, key := range strings.Fields("forked kept deleted neither") {
		p.play("increment " + key + ` {"n":100}`)
	}
	p.sum()
	p.part()
	p.play(`increment forked {"n":20}`, "delete deleted")
	p.sum()
	p.changeSides()
	p.play(`increment kept {"n":3}`)
	p.sum()
	p.play("carry-over --from " + p.forked)
	p.has(map[string]string{"forked": `{"n":120}`, "kept": `{"n":103}`, "neither": `{"n":100}`})
}

func TestNothingIsCarriedOverWhereThereIsNoFork(t *testing.T) {
	p := newParting(t)
	other := filepath.Join(t.TempDir(), "other")
	shell{T: t, flags: "--url " + nodetest.Found(t).URL}.run("backup "+other, exitOK)
	p.play(`increment k {"n":1}`, "backup "+p.forked, "compact")
	p.run("carry-over --from "+p.forked, exitUsage, "catch up by themselves")
	p.run("carry-over --from "+p.depot.URL, exitUsage, "catch up by themselves")
	p.run("carry-over --from "+other, exitUsage, "different swarms")
}

func TestCarryingOverSparesWhatClientsWriteMeanwhile(t *testing.T) {
	p := newParting(t)
	p.play(`put same {"a":1}`, `put other {"a":1}`, `put deleted {"a":1}`, `put closed {"n":1}`, `put reused {"n":1}`)
	p.part()
	p.play(`increment closed {"n":5}`, `increment reused {"n":5}`)
	p.play(`patch same {"a":2}`, `patch other {"a":2}`, `delete deleted`, `put new {"a":2}`, "compact")
	p.changeSides()
	p.play("compact")
	target, _ := url.Parse(p.depot.URL)
	meanwhile := sync.OnceFunc(func() {
		p.play(`patch same {"a":3}`, `patch other {"b":3}`, `patch deleted {"a":3}`, `put new {"a":3}`, `delete closed`)
	})
	reuse := sync.OnceFunc(func() { p.play(`delete reused`, `put reused {"n":0}`) })
	var copied atomic.Bool
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if copied.Load() {
			reuse()
		}
		if copied.CompareAndSwap(false, r.URL.Path == "/v1/backup"); r.URL.Path == "/v1/batch" {
			meanwhile()
		}
		httputil.NewSingleHostReverseProxy(target).ServeHTTP(w, r)
	}))
	defer proxy.Close()
	shell{T: t}.run("carry-over --from "+p.forked+" --url "+proxy.URL, exitOK)
	p.has(map[string]string{"same": `{"a":3}`, "other": `{"a":2,"b":3}`, "deleted": `{"a":3}`, "new": `{"a":3}`, "reused": `{"n":0}`},
		`closed {"n":6}`, "deleted ", `new {"a":2}`, `reused {"n":6}`, `same {"a":2}`)
}

func TestWhatTheForkedSideHadSetAsideIsListed(t *testing.T) {
	t.Run("from a node", func(t *testing.T) { carryWhatWasSetAside(t, true) })
	t.Run("from a backup", func(t *testing.T) { carryWhatWasSetAside(t, false) })
}

func carryWhatWasSetAside(t *testing.T, fromNode bool) {
	p := newParting(t)
	p.play(`put crane {"by":"nobody"}`, `put gate {}`)
	p.part()
	alpha, beta := p.depot, p.depot.Join("beta")
	atBeta := shell{T: t, flags: "--url " + beta.URL}
	atBeta.run("status --wait", exitOK)
	beta.Stop()
	p.play(`patch crane {"by":"alpha"}`, `patch gate {"open":true}`)
	alpha.Stop()
	beta.Start()
	atBeta.run(`patch crane {"by":"beta"}`, exitOK)
	atBeta.run(`delete gate`, exitOK)
	alpha.Start()
	nodetest.Converge(t, alpha, beta)
	nodetest.Eventually(t, "the beaten value has left the document", func() bool {
		p.play("compact")
		doc, _, err := beta.Client.Get(t.Context(), "crane")
		return err == nil && len(doc.Conflicts) == 0
	})

	for _, key := range []string{"lapsed", "lapsed-and-discarded"} {
		atBeta.run("put "+key+` {"by":"beta"} --ttl 1ms`, exitOK)
		nodetest.Eventually(t, "it has lapsed", func() bool {
			return strings.Contains(atBeta.run("quarantine --json --reason lapsed", exitOK), `"key":"`+key+`"`)
		})
	}
	atBeta.run("quarantine discard --reason lapsed --prefix lapsed-and", exitOK)

	forked := beta.URL
	if !fromNode {
		forked = filepath.Join(t.TempDir(), "backup")
		atBeta.run("backup "+forked, exitOK)
	}
	p.depot = nodetest.Found(t)
	p.flags = "--url " + p.depot.URL
	p.changeSides()
	p.play("compact", "carry-over --from "+forked)
	p.has(map[string]string{"crane": `{"by":"beta"}`, "gate": "{}"}, `crane {"by":"alpha"}`, "gate ", `gate {"open":true}`, `lapsed {"by":"beta"}`)
}

func TestADisputedDocumentOfAnySizeIsListed(t *testing.T) {
	p := newParting(t)
	p.part()
	large := `{"v":"` + strings.Repeat("é<", api.MaxDocBytes/4) + `"}`
	deep := strings.Repeat(`{"a":`, api.MaxDocDepth-1) + "{}" + strings.Repeat("}", api.MaxDocDepth-1)
	p.play("put large "+large, "put deep "+deep, "compact")
	p.changeSides()
	p.play(`put large {"v":1}`, `put deep {"a":1}`, "compact", "carry-over --from "+p.forked)
	_, listed := p.contents()
	for key, want := range map[string]string{"large": large, "deep": deep} {
		var text string
		for _, l := range listed[key] {
			text += l.Text
		}
		if text != want {
			t.Errorf("%s is listed as %.80s, in %d parts", key, text, len(listed[key]))
		}
	}
}

// Each side edits its own half of the keys, and both add to the same counters. So all must be carried over, and nothing listed.
func TestRandomWritesAreCarriedOverAFork(t *testing.T) {
	for _, seed := range []uint64{0, 1, 7, 38} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			p, r := newParting(t), rand.New(rand.NewPCG(seed, 1))
			sums := map[string]int{}
			var value func(depth int) string
			value = func(depth int) string {
				if depth > 0 && r.IntN(3) < depth {
					return []string{"1", "2", `"s"`, "[1]", "{}"}[r.IntN(5)]
				}
				return fmt.Sprintf(`{"%c":%s}`, 'a'+r.IntN(2), value(depth+1))
			}
			edit := func(sides string) {
				for range 400 {
					key, counter := fmt.Sprintf("%c%d", sides[r.IntN(len(sides))], r.IntN(40)), fmt.Sprint("sum", r.IntN(20))
					edits := []api.Edit{
						{Op: api.Put, Doc: []byte(value(0))}, {Op: api.Patch, Doc: []byte(value(0))}, {Op: api.Patch, Doc: []byte(value(0)), IfMatch: "*"},
						{Op: api.Patch, Doc: []byte(`{"a":{"b":null}}`)}, {Op: api.Patch, Doc: []byte(`{"b":null,"n":null}`)}, {Op: api.Patch, Doc: []byte(`{"n":7}`)},
						{Op: api.Increment, Doc: []byte(`{"n":2}`)}, {Op: api.Increment, Doc: []byte(`{"a":{"b":1}}`)}, {Op: api.Delete},
					}
					e, n := edits[r.IntN(len(edits))], r.IntN(9)-2
					e.Key = key
					if _, err := p.depot.Client.Batch(t.Context(), []api.Edit{e, {Op: api.Increment, Key: counter, Doc: fmt.Appendf(nil, `{"n":%d}`, n)}}); err == nil {
						sums[counter] += n
					}
					if r.IntN(150) == 0 {
						p.play("compact")
					}
				}
				p.play("compact")
			}
			edit("fk")
			p.part()
			edit("f")
			forked, _ := p.contents()
			p.changeSides()
			edit("k")
			want, _ := p.contents()
			maps.DeleteFunc(want, func(key, _ string) bool { return key[0] == 'f' })
			maps.DeleteFunc(forked, func(key, _ string) bool { return key[0] != 'f' })
			maps.Copy(want, forked)
			for key, n := range sums {
				want[key] = fmt.Sprintf(`{"n":%d}`, n)
			}
			p.play("carry-over --from " + p.forked + " --base " + p.image)
			got, listed := p.contents()
			for key := range maps.Keys(want) {
				if got[key] != want[key] {
					t.Errorf("%s is %s, want %s", key, got[key], want[key])
				}
			}
			if len(got) != len(want) || len(listed) > 0 {
				t.Errorf("it has %d documents of %d, and lists %+v", len(got), len(want), listed)
			}
		})
	}
}

func TestACounterThatTheKeptSideRefusesStopsNoOther(t *testing.T) {
	p := newParting(t)
	p.play(`put full {"n":0}`, `put whole {"n":12.0}`)
	p.part()
	p.play(`increment full {"n":5000000000000000000}`, `increment whole {"n":1}`, "compact")
	p.changeSides()
	p.play(`increment full {"n":6000000000000000000}`, "compact", "carry-over --from "+p.forked+" --base "+p.image)
	p.has(map[string]string{"full": `{"n":6000000000000000000}`, "whole": `{"n":13}`}, `full {"n":5000000000000000000}`)
}

func TestIncrementsThatAreRetriedOnBothSidesOfAForkCountOnce(t *testing.T) {
	p := newParting(t)
	alpha, beta := p.depot, p.depot.Join("beta")
	quarantineIncrements := func(keys ...string) {
		for _, key := range keys {
			p.play("put " + key + " {}")
		}
		nodetest.Converge(t, alpha, beta)
		beta.Stop()
		for _, key := range keys {
			p.play("delete " + key)
		}
		alpha.Stop()
		beta.Start()
		for _, key := range keys {
			shell{T: t, flags: "--url " + beta.URL}.run("increment "+key+` {"n":5}`, exitOK)
		}
		beta.Stop() // so that its later increments are another writer's
		alpha.Start()
		beta.Start()
		nodetest.Converge(t, alpha, beta)
	}
	quarantineIncrements("both", "forked")
	p.part()
	quarantineIncrements("own")
	p.play("quarantine retry --all", "compact")
	beta.Stop()
	p.changeSides()
	p.play("quarantine retry --prefix both", "members remove beta --force", "compact", "carry-over --from "+p.forked, "quarantine retry --all")
	p.has(map[string]string{"both": `{"n":5}`, "forked": `{"n":5}`, "own": `{"n":5}`}, "both/n 5", `forked {"n":5}`)
}

func TestIncrementsThatCancelOutAreStillWrites(t *testing.T) {
	p := newParting(t)
	p.play(`increment back {"n":34}`, `increment deleted {"n":34}`)
	p.sum()
	p.part()
	p.play(`increment back {"n":-5}`, `delete deleted`)
	p.sum()
	p.play(`increment back {"n":5}`)
	p.changeSides()
	p.play(`increment deleted {"n":2}`, `increment deleted {"n":-2}`)
	p.sum()
	p.play("carry-over --from " + p.forked + " --base " + p.image)
	p.has(map[string]string{"back": `{"n":34}`, "deleted": `{"n":34}`}, "deleted ")
}

func TestTheBaseSettlesACounterThatTheForkedSideLeftAlone(t *testing.T) {
	p := newParting(t)
	p.play(`increment k {"n":100}`)
	p.part()
	p.play(`put other {}`)
	p.sum()
	p.changeSides()
	p.play(`increment k {"n":3}`)
	p.sum()
	p.run("carry-over --from "+p.forked, exitOK, "--base")
	p.play("carry-over --from " + p.forked + " --base " + p.image)
	p.has(map[string]string{"k": `{"n":103}`, "other": "{}"})
}

func TestAForkedDeadlineTakesNothingOfTheKeptSides(t *testing.T) {
	p := newParting(t)
	p.play(`put k {}`)
	p.part()
	p.play(`patch k {} --ttl 1h`, "compact")
	p.changeSides()
	p.play(`patch k {"paid":true}`, "compact", "carry-over --from "+p.forked)
	p.has(map[string]string{"k": `{"paid":true}`}, "k {}")
}

func TestEqualValuesThatWereSetAsideAreEachListed(t *testing.T) {
	p := newParting(t)
	p.part()
	for i := range 3 {
		p.play(`increment k {"n":1} --ttl 1ms`)
		nodetest.Eventually(t, "it has lapsed", func() bool {
			p.play("compact")
			return strings.Count(p.run("quarantine --json --reason lapsed", exitOK), `"final":true`) == i+1
		})
	}
	forked := p.depot.URL
	p.depot = nodetest.Found(t)
	p.flags = "--url " + p.depot.URL
	p.changeSides()
	p.play("compact", "carry-over --from "+forked)
	p.has(map[string]string{}, `k {"n":1}`, `k {"n":1}`, `k {"n":1}`)
	page, err := p.depot.Client.ScanPage(t.Context(), api.Query{Prefix: fork.ListedPrefix, Limit: 1})
	p.must(err)
	p.play("delete "+page.Docs[0].Key, "carry-over --from "+forked)
	p.has(map[string]string{}, `k {"n":1}`, `k {"n":1}`)
}

func TestWhatBothSidesTookAwayIsListedIfTheBaseShowsIt(t *testing.T) {
	p := newParting(t)
	p.play(`put job {}`, `put seats {"a":1,"b":1}`, `put untouched {}`, `put zone {}`)
	p.part()
	take := []string{"delete job --if-match *", `patch seats {"a":null}`, "delete zone", "compact"}
	p.play(take...)
	p.changeSides()
	p.play(take...)
	for range 2 {
		p.play("carry-over --from " + p.forked + " --base " + p.image)
		p.has(map[string]string{"seats": `{"b":1}`, "untouched": "{}"}, "job ", `seats {"b":1}`, "zone ")
	}
}

func TestATokenThatTheForkedSideReplacedIsNamed(t *testing.T) {
	p := newParting(t)
	p.play("token new gate --role write")
	p.part()
	p.play("token revoke gate", "token new gate --role write", "compact")
	p.changeSides()
	p.play("compact")
	if steps := p.run("carry-over --json --from "+p.forked, exitOK); !strings.Contains(steps, `"by-hand"`) || !strings.Contains(steps, `"revoked"`) {
		t.Errorf("it printed %s", steps)
	}
}

func TestAKeyThatTheForkedSideUsedAgainIsListedIfTheKeptSideWroteToIt(t *testing.T) {
	p := newParting(t)
	p.play(`put berth {"ship":"Ada"}`)
	p.part()
	p.play("delete berth", `put berth {"ship":"Bea"}`, "compact")
	p.changeSides()
	p.play(`patch berth {"paid":true}`, "compact", "carry-over --from "+p.forked+" --base "+p.image)
	p.has(map[string]string{"berth": `{"paid":true,"ship":"Ada"}`}, `berth {"ship":"Bea"}`)
}

func TestIncrementsWaitWhileADepotOnNeitherSideMayBringThem(t *testing.T) {
	p := newParting(t)
	p.play(`increment count {"n":34}`, `increment settled {"n":1}`, "compact")
	p.part()
	p.play("members vouch alpha")
	late := p.depot.Join("late")
	nodetest.Converge(t, p.depot, late)
	p.play(`increment count {"n":5}`, `increment fresh {"n":5}`, `increment settled {"n":1}`, `put plain {}`)
	nodetest.Converge(t, p.depot, late)
	late.Stop()
	p.play("compact")
	p.changeSides()
	p.play("compact")

	carry := "carry-over --base " + p.image + " --from " + p.forked
	for range 2 {
		p.run(carry, exitOK, `either side: ["late"]`)
		p.has(map[string]string{"count": `{"n":34}`, "settled": `{"n":1}`, "plain": "{}"}, `count {"n":39}`, `fresh {"n":5}`, `settled {"n":2}`)
	}
	for doc, err := range p.depot.Client.Scan(p.Context(), fork.ListedPrefix) {
		if p.must(err); strings.Contains(string(doc.Doc), "settled") {
			p.play(`increment settled {"n":1}`, "delete "+doc.Key)
		}
	}
	p.play("members remove late --unlisted")
	for range 2 {
		p.run(carry, exitOK)
		p.has(map[string]string{"count": `{"n":39}`, "fresh": `{"n":5}`, "settled": `{"n":2}`, "plain": "{}"})
	}
}

func TestAnOlderCopyLeavesWaitingIncrementsToTheCopyThatHasThem(t *testing.T) {
	p, older := newParting(t), filepath.Join(t.TempDir(), "older")
	p.play(`increment count {"n":34}`, "compact")
	p.partWithAnAbsentDepot()
	p.play("put plain {}", "compact", "backup "+older, `increment count {"n":5}`)
	p.changeSides()
	p.play("compact")

	carry := "carry-over --base " + p.image + " --from "
	p.play(carry+p.forked, carry+older)
	p.has(map[string]string{"count": `{"n":34}`, "plain": "{}"}, `count {"n":39}`)
	p.play("members remove late --unlisted", carry+older, carry+p.forked)
	p.has(map[string]string{"count": `{"n":39}`, "plain": "{}"})
}
