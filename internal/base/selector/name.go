package selector

import "strings"

var stepEscapes = strings.NewReplacer(`\`, `\\`, `.`, `\.`)

// String is the inverse of [ParsePath].
func (p Path) String() string {
	steps := make([]string, len(p))
	for i, step := range p {
		if steps[i] = stepEscapes.Replace(step); strings.HasPrefix(step, "$") {
			steps[i] = `\` + steps[i]
		}
	}
	return strings.Join(steps, ".")
}
