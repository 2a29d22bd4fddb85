// Package crdt decides what a document is, given the changes that a node holds.
// Start reading here: everything else in Tideline stores or moves its entries.
//
// # Plain edits
//
// A document is a conflict-free replicated data type (CRDT): an observed-remove
// map whose fields are multi-value registers that show their latest value. A
// change is a delta of that state, as in Almeida, Shoker and Baquero, "Delta State
// Replicated Data Types" (2018). The delta is a list of entries, and an [Entry] is
// one writer's latest word on one field. Entries [Join] in any order, any grouping
// and any number of times with the same result, so a change is stored the moment
// it arrives, and nothing ever holds back a writer's stream.
//
// Ours differs from the paper in that nothing assumes causal delivery. An edit
// names the creation of the document that it edits, its incarnation. Until that
// creation arrives the edit is merely not shown. If the incarnation was deleted,
// the edit is quarantined instead of bringing half a document back.
//
// # Transactions
//
// A conditional write, or claim, cannot be merged: of two claims on one crane, one
// must lose. So it is a small transaction, as in Terry and others, "Managing Update
// Conflicts in Bayou" (1995). Its entries count only while it stands, and its
// [Verdict] is what replaying all transactions in one agreed order gives. [Replay]
// keeps those verdicts up to date. Where Bayou has a primary server commit the
// order, an epoch does so here. Two other kinds of write use the same machinery: see txn.go.
//
// # The steps
//
//   - [Change] turns a client's edits into entries that name what the writer saw.
//   - [Resolve] works out what a document's entries show, and what they quarantine.
//   - [Prune] and [State.Compact] drop dead entries without waiting for an epoch.
//   - [State.Fold] makes verdicts final and keeps only what the next snapshot needs.
//
// All of it is pure. No timer, memory limit or order of arrival affects a result.
//
// # The parts
//
// A file's name starts with its part. Read the parts in this order, each from the file named.
//
//	merge_entry.go     entries, spans, and what plain entries show (merge_state.go)
//	write.go           making entries from a client's edit
//	fold.go            what a snapshot keeps
//	counter.go         increments, running totals and sums
//	txn.go             what a transaction writes, and what it takes for granted
//	replay.go          judging transactions in order
//	quarantine.go      listing the writes that lost
//	retry.go           retrying and discarding those
//	deadline.go        expiry, takeovers, and deadlines set by wrong clocks
//	aside_withdraw.go  taking beaten values and released claims out of documents
//	cache_abridge.go   keeping a busy document cheap to read and write, with cache_crowd.go
//	damage_givenup.go  changes that a damaged disk lost, and that may yet turn up
//	format.go          which format's rules apply
//
// The parts share one package because each adds its rules to [Resolve], [Change.Edit] and [State.Fold].
package crdt
