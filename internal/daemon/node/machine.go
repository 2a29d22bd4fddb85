package node

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/replica/roster"
)

// measureEvery is how often the disk's free space is read.
const measureEvery = 30 * time.Second

// machine keeps what the node says of its release and its disk, so that the loop
// can have it without waiting for the file system.
type machine struct {
	release string
	disk    vfs.FS
	latest  atomic.Pointer[roster.Machine]
}

func newMachine(release string, disk vfs.FS) *machine {
	m := &machine{release: release, disk: disk}
	m.measure()
	return m
}

func (m *machine) describe() roster.Machine { return *m.latest.Load() }

func (m *machine) measure() {
	described := roster.Machine{Release: m.release}
	if space, err := m.disk.Space(); err == nil && space.TotalBytes > 0 {
		described.DiskBytes = space.TotalBytes
		described.DiskUsedPercent = int(100 - 100*space.FreeBytes/space.TotalBytes)
	}
	m.latest.Store(&described)
}

func (m *machine) run(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(measureEvery):
			m.measure()
		}
	}
}
