package cli

import "testing"

func TestAForkedSidesGrantsAreListed(t *testing.T) {
	p := newParting(t)
	p.play("home open alpha", "compact")
	p.part()
	p.play(`put @home/alpha/crane {"ship":"Ada"} --if-absent`, `put other {}`, "compact")
	p.changeSides()
	p.play("compact", "carry-over --from "+p.forked)
	p.has(map[string]string{"other": "{}"}, `@home/alpha/crane {"ship":"Ada"}`)
}
