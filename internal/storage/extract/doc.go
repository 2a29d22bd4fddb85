// Package extract keeps a partial leaf's copy of the keys in its share. A [Source] at the upstream turns
// views into parts, and the leaf's [Holder] applies them in order. Carrying them is the caller's job.
//
// Verdicts and folds depend on keys outside the share, so the leaf is told the first and sent the result of the second.
// Its view has three layers:
//
//   - The extract is an epoch's entries for its keys, in a snapshot that the leaf builds for itself.
//   - The told layer is what other writers have done to those keys since, with the verdicts on that.
//   - Its own changes are in its store's log and overlay, as on any node. Nothing here ever touches them.
//
// An update comes from one view of the upstream's, and shows whole once it is durable. It is one of two things:
//
//   - News adds to the told layer.
//   - A refill replaces that layer, and the extract too if need be, by a difference that is checked against
//     the upstream's hash. It is the one cure for all that news cannot say: a new epoch, other prefixes, damage,
//     a sift of rows that were sent, or an upstream that lacks some.
//
// The leaf's clock means "every row of my keys, up to here". So news names only the writers that have such rows, or that those name.
//
// No part has a byte of any key, path or value outside the share. docs/formats/extracts.md gives the bytes.
package extract

// The first byte of a part.
const (
	partNews   = 1 + iota
	partBegin  // of a refill. News for its told layer follows, and then any pieces
	partPiece  // of the difference between two extracts
	partCommit // ends a refill
	partLive   // news that is coded by what came before it
	// These need a position of [fullVersion].
	partMeeting // starts any other: see meeting.go
	partRows    // see rows.go
	partSpare   // see held.go
)

// version starts a position, and each of the leaf's files.
const version = 1

// fullVersion starts a position from protocol 12 on.
const fullVersion = 2

// maxPartBytes bounds what any column of a part may unpack to. The largest write fits.
const maxPartBytes = 1 << 30
