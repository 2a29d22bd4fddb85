package cli

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/tidewater-freight/tideline/internal/cli/fork"
	"github.com/tidewater-freight/tideline/lab/nodetest"
)

// branch returns a backup of the forked side as it now is, with some writes that the side itself never gets, as a leaf at sea would have.
func (p *parting) branch(commands ...string) (backup string) {
	before, backup := p.TempDir(), filepath.Join(p.TempDir(), "branch")
	p.depot.Stop()
	p.must(os.CopyFS(before, os.DirFS(p.depot.DataDir())))
	p.depot.Start()
	p.play(append(commands, "backup "+backup)...)
	p.depot.Stop()
	p.must(os.RemoveAll(p.depot.DataDir()))
	p.must(os.CopyFS(p.depot.DataDir(), os.DirFS(before)))
	p.depot.Start()
	return backup
}

func (p *parting) partWithAnAbsentDepot() {
	p.part()
	p.play("members vouch alpha")
	late := p.depot.Join("late")
	nodetest.Converge(p.T, p.depot, late)
	late.Stop()
}

func (p *parting) carryOver(copies ...string) {
	for _, from := range copies {
		p.play("carry-over --base " + p.image + " --from " + from)
	}
}

func (p *parting) settleAll() {
	for doc, err := range p.depot.Client.Scan(p.Context(), fork.ListedPrefix) {
		p.must(err)
		p.play("delete " + doc.Key)
	}
}

func TestACopyThatLaggedSpeaksOnlyForItsOwnWrites(t *testing.T) {
	p := newParting(t)
	p.play(`put dock {"state":"free"}`, `put changed {"v":0}`, `put old {}`, "compact")
	p.part()
	p.play("members vouch alpha", `put cancelled {}`, `put amended {"v":1}`, `put dropped {}`, "compact", `patch dock {"state":"taken"}`)
	leaf := p.branch(`put own {}`, `patch amended {"v":2}`, "delete dropped", "delete old")
	p.play("delete cancelled", "delete amended", `patch dock {"state":"free"}`, `put booked {}`, `patch changed {"v":1}`)
	p.changeSides()
	p.play("compact")

	want := map[string]string{"dock": `{"state":"free"}`, "changed": `{"v":1}`, "booked": "{}", "dropped": "{}", "own": "{}"}
	p.carryOver(p.forked, leaf)
	p.has(want, `amended {"v":2}`, "dropped ")
	p.settleAll()
	p.carryOver(p.forked, leaf)
	p.has(want)
}

func TestACopyThatNeverHadADocumentDoesNotCallItDeleted(t *testing.T) {
	p := newParting(t)
	p.part()
	p.play("members vouch alpha", "put shared {}", "compact")
	leaf := p.branch(`put own {}`)
	p.play("members vouch alpha", "put later {}", "compact")
	p.changeSides()
	p.play("compact")
	p.carryOver(leaf, p.forked)
	p.has(map[string]string{"shared": "{}", "own": "{}", "later": "{}"})
}

func TestEqualIncrementsOfSeveralCopiesAreEachAddedOrListed(t *testing.T) {
	p := newParting(t)
	p.play(`increment yard {"n":34}`, "compact")
	p.part()
	p.play("members vouch alpha", "put plain {}", "compact")
	first, second := p.branch(`increment yard {"n":1}`), p.branch(`increment yard {"n":1}`)
	p.play(`increment yard {"n":1}`)
	p.changeSides()
	p.play("compact")
	for range 2 {
		p.carryOver(p.forked, first, second)
		p.has(map[string]string{"yard": `{"n":35}`, "plain": "{}"}, `yard {"n":35}`, `yard {"n":35}`)
	}
}

func TestAConflictOnAKeyThatWasCarriedOverIsListedOnce(t *testing.T) {
	p, earlier := newParting(t), filepath.Join(t.TempDir(), "earlier")
	p.play(`put dock {"ship":"none"}`, "compact")
	p.part()
	p.play("members vouch alpha", "put plain {}", "compact")
	late := p.depot.Join("late")
	nodetest.Converge(t, p.depot, late)
	p.depot.Stop()
	shell{T: t, flags: "--url " + late.URL}.run(`patch dock {"ship":"Ada"}`, exitOK)
	late.Stop()
	p.depot.Start()
	p.play(`patch dock {"ship":"Bea"}`, "backup "+earlier)
	late.Start()
	nodetest.Converge(t, p.depot, late)
	late.Stop()
	p.changeSides()
	p.play("compact")

	want := map[string]string{"dock": `{"ship":"Bea"}`, "plain": "{}"}
	p.carryOver(earlier, p.forked)
	p.has(want, `dock/ship "Ada"`)
	p.settleAll()
	p.carryOver(p.forked)
	p.has(want)
}

func TestALaterCopyTakesThePlaceOfWaitingIncrements(t *testing.T) {
	p, first, second := newParting(t), filepath.Join(t.TempDir(), "first"), filepath.Join(t.TempDir(), "second")
	p.play(`increment count {"n":34}`, "compact")
	p.partWithAnAbsentDepot()
	p.play("put plain {}", "compact", `increment count {"n":5}`, "backup "+first, `increment count {"n":2}`, "backup "+second, `increment count {"n":1}`)
	p.changeSides()
	p.play("compact")

	p.carryOver(first, second)
	p.has(map[string]string{"count": `{"n":34}`, "plain": "{}"}, `count {"n":41}`)
	p.play("members remove late --unlisted")
	p.carryOver(p.forked, second, first, p.forked)
	p.has(map[string]string{"count": `{"n":42}`, "plain": "{}"})
}

func TestAWriteThatRestoresTheKeptSidesValueIsNotUndoneByALaterCopy(t *testing.T) {
	p := newParting(t)
	p.play(`put box {"hold":1}`, `put crane {"state":"up"}`, `put remade {"a":0}`, "compact")
	p.part()
	p.play("members vouch alpha", "put plain {}", "compact", `patch box {"hold":null}`, `patch crane {"state":"down"}`, `patch crane {"state":"up"}`, "delete remade")
	leaf := p.branch(`patch box {"deck":2}`, `patch crane {"ship":"Ada"}`, `increment remade {"n":1}`)
	p.play(`patch box {"hold":1}`, `put remade {"a":0}`)
	p.changeSides()
	p.play("compact")
	for range 2 {
		p.carryOver(p.forked, leaf)
		p.has(map[string]string{"box": `{"hold":1}`, "crane": `{"ship":"Ada","state":"up"}`, "remade": `{"a":0}`, "plain": "{}"}, `box {"deck":2}`, `remade {"n":1}`)
	}
}

func TestASumThatEqualsAnEarlierCopysIncrementIsListed(t *testing.T) {
	p := newParting(t)
	p.play(`increment yard {"n":34}`, "compact")
	p.part()
	p.play("members vouch alpha", "put plain {}", "compact")
	leaf := p.branch(`increment yard {"n":1}`)
	p.play(`increment yard {"n":1}`)
	p.sum()
	p.changeSides()
	p.play("compact")
	for range 2 {
		p.carryOver(leaf, p.forked)
		p.has(map[string]string{"yard": `{"n":35}`, "plain": "{}"}, `yard {"n":35}`)
	}
}
