package node

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"log/slog"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/vfs"
)

const (
	keysFromFile    = "keys-from"
	keysFromVersion = 1
)

// dateDisk returns when the node last started on an empty or copied disk, or zero if it never has. A date in doubt is renewed.
func dateDisk(disk vfs.FS, isNew bool, log *slog.Logger) time.Time {
	now := time.Now()
	body, err := vfs.Load(disk, keysFromFile, keysFromVersion)
	if !isNew && errors.Is(err, fs.ErrNotExist) {
		return time.Time{}
	}
	if millis, n := binary.Varint(body); !isNew && err == nil && n > 0 && millis <= now.UnixMilli() {
		return now.Add(time.UnixMilli(millis).Sub(now)) // on the steady clock from here on
	}
	if err := vfs.Save(disk, keysFromFile, keysFromVersion, binary.AppendVarint(nil, now.UnixMilli())); err != nil {
		log.Warn("cannot note that this disk is new", "error", err)
	}
	return now
}

// HasKeysFrom reports whether the node is on the disk that took its writes, and their idempotency keys, so long ago.
func (n *Node) HasKeysFrom(ago time.Duration) bool {
	return n.keysFrom.IsZero() || ago < time.Since(n.keysFrom)
}
