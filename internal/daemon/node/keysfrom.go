package node

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"math"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/storage/receipt"
)

const (
	keysFromFile    = "keys-from"
	keysFromVersion = 1
)

// diskAge is the least time that has passed since the node last started on an empty or copied disk. The time of day
// may be set, so it counts only running time and the machine's uptime. Its file goes once no key can be that old.
type diskAge struct {
	disk   vfs.FS
	uptime func() (boot uint64, up time.Duration) // may be nil
	log    *slog.Logger
	since  time.Time // zero if it is older than that
}

func (a *diskAge) machine() (boot uint64, up time.Duration) {
	if a.uptime == nil {
		return 0, 0
	}
	return a.uptime()
}

// load takes an age that is in doubt for zero.
func (a *diskAge) load(isNew bool) {
	body, err := vfs.Load(a.disk, keysFromFile, keysFromVersion)
	if !isNew && errors.Is(err, fs.ErrNotExist) {
		return
	}
	r := wire.NewReader(string(body))
	age := max(time.Since(time.UnixMilli(r.Varint())), 0) // the previous release wrote only this date
	var bootThen uint64
	upThen := time.Duration(math.MaxInt64)
	if r.Len() > 0 {
		age, bootThen, upThen = time.Duration(r.Varint()), r.Uint64(), time.Duration(r.Varint())
	}
	switch boot, up := a.machine(); {
	case isNew || err != nil || r.Done() != nil:
		age = 0
	case boot == bootThen: // another may be of another machine, which was up all along
		age += max(up-upThen, 0)
	}
	a.since = time.Now().Add(-age)
	a.save()
}

func (a *diskAge) save() {
	var err error
	if age := time.Since(a.since); age >= receipt.Lifetime {
		err = vfs.Discard(a.disk, keysFromFile)
	} else {
		boot, up := a.machine()
		body := wire.AppendVarint(wire.AppendVarint(nil, time.Now().Add(-age).UnixMilli()), int64(age))
		err = vfs.Save(a.disk, keysFromFile, keysFromVersion, wire.AppendVarint(wire.AppendUint64(body, boot), int64(up)))
	}
	if err != nil {
		a.log.Warn("cannot note how new this disk is", "error", err)
	}
}

// outgrow waits until the disk is older than any key.
func (a *diskAge) outgrow(ctx context.Context) {
	if a.since.IsZero() {
		return
	}
	select {
	case <-ctx.Done():
	case <-time.After(receipt.Lifetime - time.Since(a.since)):
		a.save()
	}
}

// HasKeysFrom reports whether the node is on the disk that took its writes, and their idempotency keys, so long ago.
func (n *Node) HasKeysFrom(ago time.Duration) bool {
	return n.age.since.IsZero() || ago < time.Since(n.age.since)
}
