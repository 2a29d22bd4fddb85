package replica

import "time"

// These are the replica's timers. The numbers in brackets are those of the journal
// entries that set them.
const (
	// firstLeeway is how long a fetch may go on after one before it was overtaken by a newer epoch [44].
	firstLeeway = 10 * time.Second
	// sweepEvery spaces the searches for snapshots that nobody needs.
	sweepEvery = 30 * time.Second
	// makeRoomEvery takes its place while a fetch lacks room.
	makeRoomEvery = 2 * time.Second
	// settleRepair is how long peers must have had nothing more to give, before a store
	// that lost changes to damage lets clients in without knowing that it has them all.
	settleRepair = 2 * time.Second
	// An overlay brings the next epoch forward if it would take this long to cross a
	// depot's downlink: largeOverlay at any time, and stormOverlay when many depots begin
	// to return. The second is about what a compaction takes [57].
	largeOverlay = 40 * time.Second
	stormOverlay = 10 * time.Second
	// In a storm it must also take as long as stormFolds of the node's last fold, which
	// would now have to share the processor, and then be voted on and fetched [79].
	stormFolds = 4
	// rollCallEvery is how long a [finding] is good for.
	rollCallEvery = time.Second
	// markEvery spaces the renewals of the folder's [mark] while changes come.
	markEvery = 10 * time.Second
	// spreadWithin is how long the answer to a removal or a revocation waits for a second disk.
	spreadWithin = 10 * time.Second
	// stuckAfter is how long a node may be unable to store changes, before those behind it are cut off.
	stuckAfter = 10 * time.Second
)
