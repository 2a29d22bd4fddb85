package sink

import "github.com/tidewater-freight/tideline/api"

// The column pass, of a row or of a change that waits, also says which of its key's documents that is. The low 24 bits
// are the pass, and the rest are minus the document's birth. So an earlier release's rows read as having no birth.
const (
	passBits = 24
	passOf   = `(pass & 16777215)`
	birthOf  = `(-(pass >> 24))`
)

// birth is the low bits of the time of a document's creation, or zero if the node did not give that.
func birth(change api.Change) int64 {
	if change.Created.IsZero() {
		return 0
	}
	return change.Created.UnixMilli() & (1<<(62-passBits) - 1)
}

func mark(change api.Change, pass int64) int64 { return pass - birth(change)<<passBits }
