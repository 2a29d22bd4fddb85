package node

import (
	"context"
	"log/slog"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// A depot may lose its power and its link together, and start again with its clock set back. It has
// nobody to ask then, so it notes the time of day in a small file. The format is in docs/formats/store.md.
const (
	timeFile        = "time"
	timeFileVersion = 1
	noteTimeEvery   = 20 * time.Second
)

// lastRan is zero if the file cannot be read. The node then has only its epoch's time to go by.
func lastRan(disk vfs.FS) time.Time {
	body, err := vfs.Load(disk, timeFile, timeFileVersion)
	if err != nil {
		return time.Time{}
	}
	return time.UnixMilli(epoch.ReadTime(wire.NewReader(string(body))))
}

func noteTime(disk vfs.FS, now time.Time) error {
	return vfs.Save(disk, timeFile, timeFileVersion, epoch.AppendTime(nil, now.UnixMilli()))
}

// keepTime notes the time until ctx ends, and once more then. A time that is in doubt must not replace a better one.
func (n *Node) keepTime(ctx context.Context, disk vfs.FS, log *slog.Logger) {
	ticker := time.NewTicker(noteTimeEvery)
	defer ticker.Stop()
	for running := true; running; {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			running = false
		}
		if now, known := n.replica.TimeKnown(); known {
			if err := noteTime(disk, now); err != nil {
				log.Debug("could not note the time of day", "error", err) // the store raises the alarm for a bad disk
			}
		}
	}
}
