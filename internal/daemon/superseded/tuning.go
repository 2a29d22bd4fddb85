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

	// defaultKeepers puts a list on four disks: a majority of up to seven. Each costs its owner's uplink the whole list.
	defaultKeepers = 3
	// defaultCopyEvery is how often a keeper hears of the values that have left the list. New values go at once.
	defaultCopyEvery = time.Minute
	// leastPatience is the least time for which a depot may fail or be away before another takes over its part.
	leastPatience = 5 * time.Second
	// reviewEvery is how soon a node notices that a depot has gone. A round that failed is tried again after retryAfter.
	reviewEvery, retryAfter = 2 * time.Second, time.Second
	// askAgainAfter spaces the questions to a depot that lacks a list. It speaks up by itself when it has it.
	askAgainAfter = 10 * time.Second
	// standIns is how many depots are in line to keep the list of one that has gone or is away.
	standIns = 3
	// lookEvery is how often a withdrawal looks whether its values have been copied.
	lookEvery = 50 * time.Millisecond
	// assessWithin keeps a disk that hangs from holding up the node's status.
	assessWithin = time.Second

	// bufferBytes halves what a million values cost to list, against the usual 4 MiB. See journal 113.
	bufferBytes = 16 << 20

	// pageBytes is about how much one request or answer carries, before it is compressed.
	pageBytes = 256 << 10
	// A piece is one frame, which live changes wait behind. It is sized to add pieceTime to a round trip.
	leastPieceBytes, maxPieceBytes = 4 << 10, 128 << 10
	pieceTime                      = time.Second
	// A piece of probeBytes is so short that it times the round trip alone.
	probeBytes = 1 << 10
	// maxOpenBytes bounds the long messages that a node has under way for others.
	maxOpenBytes = 16 << 20
	// maxNoticeBytes bounds one owner's notices, which every depot stores. It is some 500 with short keys.
	maxNoticeBytes = 128 << 10
	// maxExamined bounds the records that one page or one commit looks at.
	maxExamined = 10_000
)
