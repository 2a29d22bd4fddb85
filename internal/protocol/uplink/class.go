package uplink

// Class is a kind of bulk data.
type Class uint8

// The classes, from the most pressing to the least.
const (
	Bundles Class = iota // a homecoming's requests and answers, for which the whole swarm waits
	Answers              // long questions and answers, for which a client waits
	HandIn               // a node's own changes, of which it may have the only copy
	CatchUp              // changes for a neighbour that is far behind the live stream
	Epochs               // snapshots and their differences
	Spools               // the values that a fold drops, on their way to those who keep them
	Runs                 // backlogs
	Updates              // for leaves
	Lists                // copies of the values that are kept aside
	Files                // which no document waits for
)

// weights says how a contested uplink is divided. Each queue with something to send gets a part in proportion to its
// class's weight, so none starves. Journal 32 has the ratio of epochs to runs, and journal 670 the others.
var weights = [...]float64{
	Bundles: 256,
	Answers: 64,
	HandIn:  64,
	CatchUp: 16,
	Epochs:  4,
	Spools:  4,
	Runs:    1,
	Updates: 0.25,
	Lists:   0.25,
	Files:   1.0 / 64,
}
