package lapsed

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
)

// An epoch that is folded in shards has a whole spool for each, with custodians of its own. A shard's folder
// does not know the epoch's hash, so it names the spool by the plan and the keys. Nobody has a spool of just its own values.

// The parts of a shard's [ID], in place of a hash.
const (
	shardMark      = "\x00\x00\x00shard"
	planAt, keysAt = 8, 24
)

// ShardID names the spool of some keys, in the fold of the epoch with a number.
func ShardID(number uint64, plan epoch.Plan, from, to string) ID {
	id := shardsOf(number, plan.ID())
	binary.BigEndian.PutUint64(id.Hash[keysAt:], xxh3.Hash(append(wire.AppendString(nil, from), to...)))
	return id
}

func shardsOf(number uint64, plan epoch.PlanID) ID {
	id := ID{Number: number}
	copy(id.Hash[copy(id.Hash[:], shardMark):], plan[:])
	return id
}

// keysOf tells one shard from another. It is zero for a fold that was not in shards.
func keysOf(id ID) uint64 {
	if string(id.Hash[:planAt]) != shardMark {
		return 0
	}
	return binary.BigEndian.Uint64(id.Hash[keysAt:]) | 1
}

// followedPlan reports whether a manifest has a shard's plan for that epoch.
func followedPlan(id ID, m *snapshot.Manifest) bool {
	return m.DropIn(id.Number).Plan == epoch.PlanID(id.Hash[planAt:keysAt])
}

// ShardFiles starts the names of the files of all the shards of an epoch.
func ShardFiles(m *snapshot.Manifest) string {
	id := shardsOf(m.Number, m.Plan().ID())
	return fmt.Sprintf("%s/%d-%x", Dir, id.Number, id.Hash[:keysAt])
}

// BeginShard returns the spool for one attempt to fold a shard. It is for any goroutine.
func (k *Keeper) BeginShard() *Spool {
	return &Spool{folder: k.folder, self: k.name, whole: true, buffers: map[string]*buffer{}, beaten: map[string]*beatenBlock{}}
}

// ShardFolded is told that a shard's spool has ended, who folds it, and who else will fold it later. It returns a test
// of whether the node may bear witness to the shard. Each call of that takes the next steps.
func (k *Keeper) ShardFolded(s *Spool, id ID, folders, keepers []string, took time.Duration) (isSafe func() bool) {
	k.stats.Spooled += uint64(s.size)
	delete(k.duties, id) // it may be about an earlier spool
	w := &witness{id: id, ended: k.host.Now(), took: took, folders: folders, awaitsKeepers: len(keepers) > 0}
	team := slices.Concat(folders, keepers) // the last are the first to be sent it
	return func() bool {
		if s.file == nil {
			return true
		}
		k.dutyOf(id).folders = team
		return k.isOnEnoughDisks(w)
	}
}
