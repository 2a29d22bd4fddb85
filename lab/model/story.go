package model

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

// Story tells the writes to one key, a line each, for someone who has to work out
// why a rule was broken. Each line says which earlier writes its depot lacked.
func (h *History) Story(key string) string {
	var story strings.Builder
	for _, e := range h.edits[key] {
		if e.write.retracted {
			continue
		}
		before := e.write.Before
		fmt.Fprintf(&story, "\t%v at %d ms on epoch %d", e, e.time()%1e6, before.Epoch)
		if h.lost.has(e.write) {
			story.WriteString(", LOST TO DAMAGE")
		}
		if len(e.write.edits) > 1 {
			fmt.Fprintf(&story, ", in a batch (conditional: %t) with", e.write.isClaim())
			for _, other := range e.write.edits {
				if other != e {
					fmt.Fprintf(&story, " %s#%d", other.Key, other.index)
				}
			}
		}
		fmt.Fprintf(&story, "; it found %s", cmp.Or(before.Keys[key].Doc, "nothing"))
		for _, other := range h.edits[key][:e.index] {
			switch then := e.outcomeThen(other); {
			case other.write.retracted:
			case !then.held:
				fmt.Fprintf(&story, ", lacked #%d", other.index)
			case then.fell && other.write.Before.Epoch+1 >= before.Epoch:
				fmt.Fprintf(&story, ", saw #%d lose", other.index)
			}
		}
		if at := slices.IndexFunc(h.epochs, func(epoch Epoch) bool { return epoch.Cut.Covers(e.write.ID) }); at >= 0 {
			fmt.Fprintf(&story, "; folded into epoch %d", at+1)
		}
		story.WriteString("\n")
	}
	return story.String()
}
