package node

import (
	"context"
	"time"
)

// tellAlarmsEvery is how long a node's own alarms may wait to be told to the swarm.
const tellAlarmsEvery = 5 * time.Second

// tellAlarms keeps the swarm told of this node's alarms, until ctx ends. It
// goes by the whole status, since some are raised outside the replica.
func (n *Node) tellAlarms(ctx context.Context) {
	for ticks := time.Tick(tellAlarmsEvery); ctx.Err() == nil; {
		if s, err := n.Status(ctx, false); err == nil {
			_ = n.onLoop(ctx, func() { n.replica.TellAlarms(s.AlarmCodes) }) // it fails only once the node is stopping
		}
		select {
		case <-ticks:
		case <-ctx.Done():
		}
	}
}
