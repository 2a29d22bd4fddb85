# A depot with a new disk, on a healthy link, refuses every client until a third depot's backlog has crossed a thin uplink

**Status:** fixed

**Rank:** 1, crash or hang

**Exposed:** It takes an ordinary fault. If any depot restarted in an outage and is sending its backlog over a thin uplink, a depot with a new disk and a healthy link answers 503 joining until all of that backlog has crossed (0.6 s without the restart), with no join_blocked alarm.

**Found by:** a model testing failing links and disks on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promises: F6 (docs/promises.md#the-five-promises; docs/formats/rules-swarm.md#an-empty-or-old-disk: it is joining until it has all
that a caught-up neighbour has, and all of its own depot's writes that any neighbour knows of), F5, and F8 (a blocked join raises
an alarm after 30 s).

What a user does: one depot of five restarts during an outage, takes 8 MB of writes, and returns on an uplink of 256 kbit/s.
Another depot's disk is then replaced by the runbook.

Expected: that depot serves within seconds, as its three healthy neighbours are current and hold all that it ever wrote.
Got: it has all that they have, but answers 503 joining while the backlog crosses (it needs over four minutes; 70 s were
watched). It does not raise join_blocked. Its only alarm is peer_writes_late, whose text says that it "is not stale".

## The cause

internal/replica/catchup/goals.go, Tracker.mayLackOwn, takes any writer whose name has not arrived for one that may be this
depot's. A restart makes a new writer, whose name travels in that same backlog, so nobody else knows it until the whole run
has come. Tracker.joinAlarm (join.go) has no case for this.

Seen in 3 runs of 3. With --control the depot with the backlog does not restart.

## The fix

Whoever holds a writer's changes knows its depot. So a joining node, and each neighbour that it asks, now asks whose the nameless writers on offer are, and leaves out those of other depots. That is two new frames in protocol 11, sent only during a join.

If the holder runs an older program, the node still waits, and raises `join_blocked`.

## The test

`TestAnotherDepotsBacklogKeepsNoNewDiskShut`, in `internal/replica`, with the backlog one and two hops away.
`lab/bugs/testdata/another-depots-backlog-keeps-a-new-disk-shut` stages it on real nodes.
