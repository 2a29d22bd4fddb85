package superseded

import "time"

// Journal 86 has the reasons for these.
const (
	// DefaultKeepFor is how long a value stays listed.
	DefaultKeepFor = 30 * 24 * time.Hour
	// ageStep is the unit in which running time is counted. It is counted on the steady
	// clock, so that a wrong wall clock makes no value leave.
	ageStep = time.Hour

	// respoolEvery is how often the values that have left the list are taken out of the spool.
	respoolEvery = 24 * time.Hour

	// defaultCopyEvery leaves room for several failed visits in the ten minutes within which a copy is promised.
	defaultCopyEvery = time.Minute
	// keeperPatience is how many visits in a row may fail before another keeper is chosen.
	keeperPatience = 3

	// bufferBytes halves what a million values cost to list, against the usual 4 MiB. See journal 113.
	bufferBytes = 16 << 20

	// pageBytes is about how much one request or answer carries, before it is compressed.
	pageBytes = 256 << 10
	// maxExamined bounds the records that one page or one commit looks at.
	maxExamined = 10_000
)
