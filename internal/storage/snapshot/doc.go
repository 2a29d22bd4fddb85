// Package snapshot stores epochs: immutable, sorted sets of documents, each
// named by the hash of its content. The formats are in docs/formats/snapshot.md.
//
// A snapshot is a Merkle tree of three levels, whose nodes end where the keys' own
// hashes say, as in a Prolly tree (Noms and Dolt). So equal content gives an equal
// tree, however it came about. Documents lie in key order in blocks. Blocks make up
// ranges, the unit of transfer, and the [Manifest] lists the ranges' hashes.
//
// Unlike a Prolly tree's leaf, a block is split by how often its bytes change,
// because an hour of writes touches nearly every block:
//
//   - Its cells are the short fields that have been edited. Most changes touch only these.
//   - Its hot part has a record for each document: the key, metadata and short values.
//   - Its cold parts have the long values. Records point to them, as in WiscKey
//     (Lu and others, 2016), and a fourth part has their hashes.
//
// A [Shelf] stores all of one disk's snapshots, which share the parts that they have in common.
//
// An epoch comes about in one of two ways, which give the same bytes:
// [Shelf.Fold] merges changes into its parent, and a [Builder] applies
// differences to an ancestor of any age. Differences need no tombstones,
// because a fold stamps what it changes with its epoch's number.
//
// Guarantees:
//   - A snapshot is durable before it is returned, and a crash at any moment
//     leaves every snapshot either whole or absent.
//   - Every read is checked. Bad bytes on disk are [vfs.ErrDamaged], and bad
//     bytes from a peer are [ErrMismatch].
//   - From format 9 on, a difference since epoch 0 has no value, path or phrase that the epoch has dropped.
//   - The package starts no goroutines and reads no clock. Long loops check
//     their context about every millisecond.
//
// The caller must close every Snapshot and Builder, and call [Shelf.Keep] from
// time to time: nothing else frees disk space.
package snapshot

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/vfs"
)

// ErrMismatch means that bytes from a peer do not lead to the hash they should.
var ErrMismatch = errors.New("does not match the epoch's hash")

// Options are a shelf's sizes. A zero field takes its default.
type Options struct {
	// Layout is used by [Shelf.Import] alone. Later epochs inherit it through
	// the manifest, so nodes with different options still agree on hashes.
	Layout Layout

	PackBytes  int // at this size a pack file is finished
	SyncBytes  int // the most left unsynced in a pack, so that the log's fsync never waits long
	BatchBytes int // a builder records its progress after writing this much
	MoveBytes  int // the most that one fold copies in order to free packs, and again to tidy cold parts
	CacheBytes int // uncompressed records and cells kept for point reads
	// ReplayBytes is the memory for undecided transactions, beyond which they go to scratch files.
	ReplayBytes int
	// PurgeWithin is the running time in which every pack that holds something dropped is emptied.
	PurgeWithin time.Duration
	// Scratch, if not nil, is how those files reach the disk.
	Scratch vfs.FS
}

func (o Options) withDefaults() Options {
	return Options{
		Layout:    o.Layout.withDefaults(),
		PackBytes: cmp.Or(o.PackBytes, 32<<20), ReplayBytes: cmp.Or(o.ReplayBytes, 96<<20),
		SyncBytes:   cmp.Or(o.SyncBytes, 4<<20),
		BatchBytes:  cmp.Or(o.BatchBytes, 16<<20),
		MoveBytes:   cmp.Or(o.MoveBytes, 256<<20),
		PurgeWithin: cmp.Or(o.PurgeWithin, 20*time.Hour),
		CacheBytes:  cmp.Or(o.CacheBytes, 32<<20),
	}
}

// checkBytes is about a millisecond of decompressing, hashing or compressing.
const checkBytes = 256 << 10

// pacer ends a long loop soon after its context does. A nil pacer never does.
type pacer struct {
	ctx   context.Context
	spent int
}

func (p *pacer) spend(bytes int) error {
	if p == nil {
		return nil
	}
	p.spent += bytes
	if p.spent >= checkBytes {
		p.spent = 0
		return p.ctx.Err()
	}
	return nil
}
