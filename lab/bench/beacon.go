package bench

import (
	"context"
	"encoding/json"
	"fmt"
	"math"
	"time"

	"github.com/tidewater-freight/tideline/api"
)

const beaconPrefix = "beacon/"

// A beacon is a document in which a depot keeps writing the time. A writer's
// changes arrive in order, so a node that shows a beacon also holds all that
// the depot had had acknowledged by then. One scan of the beacons thus tells a
// node how far it has caught up with everyone.
type beacon struct {
	At int64 `json:"at"` // Unix milliseconds
	// Role is in the same write as At, but is sent only when it changes.
	Role role `json:"role,omitempty"`
}

type role string

const (
	roleStayed role = "stayed"
	roleAway   role = "away"
	roleQuiet  role = "quiet" // it will write nothing more in this run
)

// Horizons that are not times.
const (
	horizonNone int64 = -1            // some depot has not been heard from in this run
	horizonAll  int64 = math.MaxInt32 // all depots are quiet, and all that they wrote is here
)

// shine writes this depot's beacon. Calls do not overlap.
func (l *Load) shine(ctx context.Context, last bool) {
	now, current := time.Now(), roleStayed
	if last {
		current = roleQuiet
	} else if l.cfg.Away {
		current = roleAway
	}
	b := beacon{At: now.UnixMilli()}
	if current != l.announced {
		b.Role = current
	}
	body, _ := json.Marshal(b) // cannot fail
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	key := fmt.Sprintf("%s%04d", beaconPrefix, l.bookmark.Depot)
	if err := l.write(ctx, api.Edit{Op: api.Patch, Key: key, Doc: body}); err != nil {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.refuse(now, err)
		return
	}
	l.announced = current
}

// observe takes a Sample, and notes the lag behind each depot that stayed.
func (l *Load) observe(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	began := time.Now()
	var beacons []beacon
	sample := Sample{Epoch: math.MaxInt64}
	status, err := l.node.Status(ctx)
	if err == nil {
		err = l.scan(ctx, beaconPrefix, func(page api.Page) {
			sample.Epoch = min(sample.Epoch, int64(page.Epoch.Number))
			for _, doc := range page.Docs {
				var b beacon
				if json.Unmarshal(doc.Doc, &b) == nil && b.At >= l.cfg.Start.UnixMilli() {
					beacons = append(beacons, b)
				}
			}
		})
	}
	now := time.Now()
	sample.Received, sample.Sent = l.cfg.Traffic()

	l.mu.Lock()
	defer l.mu.Unlock()
	if err != nil {
		l.refuse(began, err)
		return
	}
	sample.AtMs, sample.HorizonMs, sample.State = l.since(now), horizonAll, status.State
	for _, peer := range status.Neighbours {
		sample.PeerEpoch = max(sample.PeerEpoch, int64(peer.Epoch))
	}
	if status.Rejoin != nil {
		sample.Fetched = status.Rejoin.Bytes
	}
	for _, b := range beacons {
		at := time.UnixMilli(b.At)
		if b.Role != roleQuiet {
			sample.HorizonMs = min(sample.HorizonMs, l.since(at))
		}
		if b.Role == roleStayed && !l.cfg.Away {
			l.window(now).Lag.add(now.Sub(at))
		}
	}
	if len(beacons) < l.work.Depots {
		sample.HorizonMs = horizonNone
	}
	l.part.Run.Samples = append(l.part.Run.Samples, sample)
}

// Latest returns the newest Sample, which is zero before the first.
func (l *Load) Latest() Sample {
	l.mu.Lock()
	defer l.mu.Unlock()
	if samples := l.part.Run.Samples; len(samples) > 0 {
		return samples[len(samples)-1]
	}
	return Sample{}
}
