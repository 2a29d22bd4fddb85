# If the disk of the depot that leads a homecoming hangs, every returning depot stays stale, and its writes stay hidden, for five minutes

**Status:** fixed

**Rank:** 2, crash or hang

**Exposed:** It takes a rare combination. If the disk of the depot that leads a homecoming hangs while the swarm is quiet, it keeps pulsing, so every returner stays stale and its backlog hidden for 5 minutes though the other six depots are healthy (3 s if any other disk hangs).

**Found by:** a model testing failing links and disks on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promises: B8 and E12, the 60 s to converge. E18 (docs/networks.md#when-many-depots-return): "If a depot fails, others take over its part",
and if a homecoming "stands still for twice as long as the usual way would take, the backlogs are sent as usual". B10, no leader.
It is not the known stall: nobody is cut off, and the healthy depots that stayed are a majority by themselves.

What a user does: seven depots run with --homecoming-rows 1000. Two are cut off, change 80,000 fields each (160 kB packed), miss an
epoch, and come back on fast links. Nobody writes any more. The disk of one depot that stayed, the one that calls the homecoming,
stops answering (fsfreeze, which is how a dying or detached volume looks). The other six are healthy and in touch.

Expected: those six converge within 60 s. They take 3 s if the disk of any other depot hangs (--control).
Got: all say homecoming "folding" for 300 s (303 s to converge, with --whole). Meanwhile the two returners stay stale on the old epoch, get none of the swarm's
changes, and send none of theirs. Only then are the backlogs sent.

## The cause

Homecoming.tendJoin (internal/protocol/homecoming/join.go) counts a step of the join that is merely running as headway
(`if j.busy { j.headwayAt = now }`), and that step is stuck writing the seams. So the leader's loop goes on pulsing (tendLead, leader.go),
nobody outbids it, and tendOffer (returner.go) adds longestCall to every returner's limit while a call pulses. Nothing in
Replica.tendHomecoming (internal/replica/homecoming.go) asks whether the disk has hung. It takes more than one shard, and a quiet swarm:
if live changes reach that node its whole loop stops, so that it goes silent and is passed over.

Seen in 4 of 4 runs, and in none with --control. Also seen once without --homecoming-rows, on 36 depots of which 16 returned.
It needs root, loop devices and fsfreeze. It stops waiting after 75 s; --whole waits to the end.

## The fix

A step of the join counts as headway for ten seconds only. The call then fails as any does that stands still.

## The test

`TestAHomecomingGoesOnWithoutALeaderWhoseJobsHang`, in `internal/replica`.
`lab/bugs/testdata/one-hung-disk-holds-a-homecoming-for-five-minutes` stages it on real nodes.
