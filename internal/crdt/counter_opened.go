package crdt

// A writer closes its running totals as a compaction begins. One that is cut off or crashes before then leaves them open, and
// each stays in the snapshot and in its differences. Where every depot adds to every counter, those were a quarter of a difference.
//
// So a writer in touch also closes them once it has a great many. That costs a second total in each counter that it
// then adds to again, which is why it must have come to at least as many new ones. See journal 242.

// ManyTotals is four times what a depot opens in an hour of freight. With fewer, a counter that all add to gets dear to read.
const ManyTotals = 4096

// Opened counts the running totals that a writer has begun.
type Opened struct {
	First int // in counters that had none of that writer's
	Again int // in the others
}

// Plus adds two counts.
func (o Opened) Plus(more Opened) Opened { return Opened{o.First + more.First, o.Again + more.Again} }

// WorthClosing reports whether so many, begun since the writer's last [Close], call for the next. Many is [ManyTotals] at full size.
func (o Opened) WorthClosing(many int) bool { return o.First >= max(many, o.Again) }

// Opened is what the write adds to that count.
func (c *Change) Opened() Opened { return c.opened }

// countOpened notes a new total, whose place among the entries is at.
func (ed *editor) countOpened(shard *Entry, at int) {
	before := &Entry{}
	if at > 0 {
		before = &ed.entries[at-1]
	}
	if before.Kind == Shard && before.Writer == shard.Writer && CompareField(before, shard) == 0 {
		ed.change.opened.Again++
	} else {
		ed.change.opened.First++
	}
}
