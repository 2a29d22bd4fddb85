package zonesim

import (
	"testing"

	"github.com/tidewater-freight/tideline/api"
)

func TestAWriteThatBrokeARuleIsNeverGrantedLater(t *testing.T) {
	s, a, b, c := opened(t)
	s.must(a.r.Rules().Put(ctx, "ships", api.RuleSpec{Prefix: "@home/a/", Require: []byte(`{"ship":{"$type":"string"}}`)}))
	b.expect(api.CodeRuleBroken, "first", patch(crane, `{"bay":4}`))
	b.expect("", "", lasting(put(crane, `{"ship":"Ada"}`), "1m"))
	c.expect(api.CodeRuleBroken, "first", patch(crane, `{"bay":4}`))
	_, err := a.move("a", c)
	s.must(err)
	b.expect(api.CodePreconditionFailed, "first", patch(crane, `{"bay":4}`))
	c.shows(crane, `{"ship":"Ada"}`)

	// The home's own upkeep is under no rule.
	s.must(c.r.Rules().Put(ctx, "ships", api.RuleSpec{CreateOnly: true}))
	b.expect(api.CodeRuleBroken, "", release(crane))
	s.await("the hold expires", func() bool { return b.get(crane).Doc == nil })
}
