package node

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-freight/tideline/lab/memfs"
)

func TestADisksAgeDoesNotGoByTheTimeOfDay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := memfs.New(1)
		start := func(isNew bool, boot uint64, up time.Duration) *Node {
			time.Sleep(time.Hour) // as it seems to a clock that has been put forward
			n := &Node{age: diskAge{disk: disk, log: slog.Default(), uptime: func() (uint64, time.Duration) { return boot, up }}}
			n.age.load(isNew)
			return n
		}
		start(true, 1, time.Minute)
		for boot := range uint64(2) {
			if n := start(false, 1+boot, time.Minute+5*time.Second); !n.HasKeysFrom(4*time.Second) || n.HasKeysFrom(6*time.Second) {
				t.Errorf("after %d reboots, a disk of 5 s is taken to be %v old", boot, time.Since(n.age.since))
			}
		}
		start(false, 3, 0).age.outgrow(t.Context())
		if !start(false, 4, 0).HasKeysFrom(10 * time.Minute) {
			t.Error("a disk that has run for a key's lifetime is still new")
		}
	})
}
