package replica

import (
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/tidewater-freight/tideline/api"
)

func TestFetchesThatWereOvertakenLeaveRoomForTheLast(t *testing.T) {
	t.Parallel()
	const docs, docBytes = 2000, 16_000
	swarm := newSwarmOf(t, 3)
	writer, away := swarm[0], swarm[2]
	for _, d := range swarm {
		d.node.Path.UplinkBytesPerSec = 0
	}
	random, noise := rand.NewChaCha8([32]byte{1}), make([]byte, docBytes)
	rewriteAll := func() {
		for i := range docs {
			_, _ = random.Read(noise)
			doc := fmt.Appendf(nil, `{"scan":%q}`, base64.StdEncoding.EncodeToString(noise))
			_, err := writer.Front().Write(t.Context(), []api.Edit{{Op: api.Put, Key: fmt.Sprint("scan/", i), Doc: doc}}, "")
			must(t, err)
		}
		awaitCurrent(swarm[:2]...)
		writer.compactNow()
	}
	away.world.Isolate(away.node)
	// A depot needs room for two snapshots, of 43 MB each, beside the reserve: it may finish an overtaken epoch. The broken fetches leave 32 MB each.
	away.disk.SetCapacity(away.disk.Used() + 13*docs*docBytes/4)
	for range 4 {
		rewriteAll()
		away.world.Heal()
		var earlier, latest int64 // a fetch that makes room starts its count again
		away.await("it has fetched most of the epoch", func() bool {
			if away.rejoin.Target() != writer.epoch {
				return false
			}
			fetched := away.rejoin.Progress().BytesFetched
			if fetched < latest {
				earlier += latest
			}
			latest = fetched
			return earlier+latest > docs*docBytes*3/4
		})
		away.world.Isolate(away.node)
	}
	rewriteAll()
	away.world.Heal()
	awaitCurrent(swarm...)
}
