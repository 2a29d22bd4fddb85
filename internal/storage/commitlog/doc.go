// Package commitlog keeps the files that make a node's changes durable, and reads them back after a crash or damage.
// It knows nothing of documents. Package store decides when each step is taken, and holds the locks.
//
//	record.go      the unit of every log
//	segment.go     the log: all changes since the last checkpoint, and a mirror of the node's own
//	ownlog.go      the node's own changes, from a checkpoint until an epoch holds them
//	superblock.go  which epoch the disk follows, and whether it lacks anything
//	inventory.go   which files there should be. It is saved with the superblock
//	recover.go     replaying them all, and finding what is missing
//	loss.go        own changes of which damage has taken every copy
//
// Files change in one order: a new one is made durable, [Files.Save] lists it, and only then does
// [Files.Sweep] delete those that it replaces. docs/formats/store.md has the bytes.
//
// Its crash and damage tests are those of package store, which drive it as a node does.
package commitlog
