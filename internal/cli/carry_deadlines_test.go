package cli

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/client"
	"github.com/tidewater-freight/tideline/internal/cli/fork"
	"github.com/tidewater-freight/tideline/lab/nodetest"
)

// lapse ends a document, waits until an epoch has taken its value, and returns the id of that.
func (p *parting) lapse(key string) (id string) {
	p.play("patch " + key + " {} --ttl 1ms")
	nodetest.Eventually(p.T, "it has lapsed", func() bool {
		p.play("compact")
		for e, err := range p.depot.Client.QuarantineWhere(p.Context(), client.QuarantineFilter{Reason: api.ReasonLapsed}) {
			if err == nil && e.Final && e.Key == key {
				id = e.ID
			}
		}
		return id != ""
	})
	return id
}

func TestALapsedCounterThatBothSidesRetryCountsOnce(t *testing.T) {
	p := newParting(t)
	p.play(`increment tally {"n":7}`)
	retry := "quarantine retry " + p.lapse("tally")
	p.play("put tally {}")
	p.part()
	p.play(retry, "compact")
	p.changeSides()
	p.play(retry, "compact", "carry-over --from "+p.forked+" --base "+p.image)
	p.has(map[string]string{"tally": `{"n":7}`}, "tally/n 7")
}

func TestTheForkedIncrementsOfALapsedCounterAreListed(t *testing.T) {
	p := newParting(t)
	p.play(`put total {"n":10}`, `put shared {"n":1}`)
	p.sum() // so that the increments are another writer's
	p.play(`increment shared {"n":1}`)
	p.lapse("shared")
	p.part()
	p.play(`increment total {"n":100}`)
	p.lapse("total")
	p.changeSides()
	p.play("compact", "carry-over --from "+p.forked)
	if _, listed := p.contents(); len(listed) != 1 || !slices.ContainsFunc(listed["total"], func(l fork.Listed) bool { return string(l.Value) == `{"n":110}` }) {
		t.Errorf("it lists %+v", listed)
	}
}

func TestAZonesLapsedHoldsAreListed(t *testing.T) {
	p := newParting(t)
	p.part()
	p.play("compact", "home open alpha")
	keys := []string{"@home/alpha/1", "@home/alpha/2", "@home/alpha/3"}
	for _, key := range keys {
		p.play("put " + key + ` {"ship":"Ada"} --ttl 1ms`)
		nodetest.Eventually(t, "it has lapsed", func() bool { return strings.Contains(p.run("quarantine --json --reason lapsed", exitOK), key) })
	}
	p.changeSides()
	p.play("compact", "carry-over --from "+p.forked)
	if _, listed := p.contents(); !slices.Equal(slices.Sorted(maps.Keys(listed)), keys) {
		t.Errorf("it lists %+v", listed)
	}
}

func TestEqualIncrementsOfALapsedCounterAreListed(t *testing.T) {
	p := newParting(t)
	p.play(`put set {"n":10}`, `increment unset {"n":10}`)
	p.sum()
	p.part()
	raise := func() {
		p.play(`increment set {"n":1}`, `increment unset {"n":1}`)
		p.sum()
		p.lapse("set")
		p.lapse("unset")
	}
	raise()
	p.changeSides()
	raise()
	p.play("carry-over --from " + p.forked)
	p.has(map[string]string{}, `set {"n":11}`, `unset {"n":11}`)
}

func TestWhatExpiredOnTheForkedSideLapsesOnTheKeptOne(t *testing.T) {
	p := newParting(t)
	p.play(`put manifest {"cargo":"cod"}`)
	p.part()
	p.lapse("manifest")
	p.changeSides()
	p.play("compact", "carry-over --from "+p.forked+" --base "+p.image)
	nodetest.Eventually(t, "it has lapsed", func() bool { return strings.Contains(p.run("quarantine --json --reason lapsed", exitOK), "cod") })
	p.has(map[string]string{})
}

func TestALapsedCounterThatOnlyTheForkedSideHadIsCarriedOver(t *testing.T) {
	p := newParting(t)
	p.part()
	p.play(`increment tally {"n":7}`)
	p.play(`increment tally {"n":100}`, "quarantine retry "+p.lapse("tally"))
	p.changeSides()
	p.play("compact", "carry-over --from "+p.forked)
	p.has(map[string]string{"tally": `{"n":107}`})
}

func TestAZonesForkedDeadlinesAreListed(t *testing.T) {
	p := newParting(t)
	p.play("home open alpha", `put @home/alpha/renewed {} --ttl 1h`, `put @home/alpha/kept {} --ttl 1h`, `put @home/alpha/untouched {} --ttl 1h`)
	p.part()
	p.play("compact", `patch @home/alpha/renewed {} --ttl 10h`, `patch @home/alpha/kept {} --ttl never`)
	p.changeSides()
	p.play("compact", "carry-over --from "+p.forked)
	_, listed := p.contents()
	renewed, kept := listed["@home/alpha/renewed"], listed["@home/alpha/kept"]
	if len(listed) != 2 || len(renewed) != 1 || renewed[0].Expires == 0 || len(kept) != 1 || kept[0].Expires != 0 {
		t.Errorf("it lists %+v", listed)
	}
}

func TestAKeyThatTheForkedSideUsedAgainAfterAnExpiryIsListed(t *testing.T) {
	p := newParting(t)
	p.play(`put manifest {"cargo":"cod"}`, `put berth {"ship":"Ada"} --ttl 1h`)
	p.part()
	p.lapse("manifest")
	p.play(`put manifest {"cargo":"salt"}`, "delete berth", `put berth {"ship":"Bea"}`)
	p.changeSides()
	p.play("patch berth {} --ttl 10h", "compact", "carry-over --from "+p.forked+" --base "+p.image)
	p.has(map[string]string{"manifest": `{"cargo":"cod"}`, "berth": `{"ship":"Ada"} expires`}, `berth {"ship":"Bea"}`, `manifest {"cargo":"salt"}`)
}

func TestWhatExpiredOnBothSidesIsNotListedAsDeleted(t *testing.T) {
	p := newParting(t)
	p.play(`put hold {"ship":"Ada"}`)
	p.part()
	p.lapse("hold")
	p.changeSides()
	p.lapse("hold")
	p.play("carry-over --from " + p.forked + " --base " + p.image)
	p.has(map[string]string{})
}
