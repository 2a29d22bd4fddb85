# One large write could take a hub's depots offline, or never leave a depot on a thin uplink

**Status:** fixed

**Rank:** 1, crash or hang

**Exposed:** Any node whose uplink has under about 300 kbit/s for each neighbour, once a client stores a document of some hundred kilobytes.

## How it showed

A depot stored a photograph of 240 kB behind a hub with 5 Mbit/s. A minute later 23 of the hub's 30 depots lacked it and were stale, and the hub had lost a link 283 times. There was no alarm.

## The cause

The write went to every neighbour at once, as one frame, with the heartbeats queued behind it. A link counted as heard only when a whole frame had come, so each receiver dropped its link after four seconds.
It then dialled again, and asked for the same write from its first byte.

## The fix

- Any byte that arrives is a sign of life. The transport notes it beneath TLS, since on a thin link one record can take longer than the limit. This removes the cause, whatever the frame and whichever protocol sent it.
- A node that has been told its `--uplink` streams a write only if that takes under two seconds for all its neighbours together. A larger one goes as a run, in small blocks that the neighbours share, so heartbeats keep flowing.
- If a depot has had neighbours for two minutes and none has taken any of its waiting writes, it raises an alarm.

Lowering the size of a live frame alone was tried first. It only moves the threshold.

## What it cost

No format changed. With `--uplink 3Mbit` and eight neighbours, a write over 94 kB now waits a round trip more, as a run.
A node that is not told its uplink still sends the whole write to each neighbour, and often twice, since they ask again while it is on its way. In simulation, 240 kB to eight neighbours took 36 s at 256 kbit/s and 171 s at 64 kbit/s. Before, it never arrived.

## The test

`TestALargeWriteLeavesOverAThinUplink`, `TestADepotThatKnowsItsThinUplinkLetsItsNeighboursShareALargeWrite` and `TestWritesThatDoNotLeaveRaiseAnAlarm` in `internal/replica`, and `TestPartOfAFrameEndsALinksQuiet` in `internal/daemon/transport`.
On real nodes the reproduction now takes 10 s behind the hub, and 2 s on the thin uplink.

## The review

On real nodes at 64 kbit/s, with no `--uplink`, the write still took 300 s and 59 links. Eight streams lose so many packets there that TCP pauses for longer than a link may be silent, so the frame began again each time. A backlog of small writes did the same, even with `--uplink`.
Now what was on its way when a link fell goes again in frames of 16 KiB, or as a run. Batches and heavy gaps are sized by the uplink too. `TestWritesLeaveThoughNoLinkOutlastsALargeFrame` in `internal/replica` shows it. After any lost link, an unconfirmed write over 16 KiB so waits a round trip more.
The same trials found [a flood of handshakes](thin-uplink-drowns-in-handshakes.md), [the same fault in superseded values](superseded-values-never-cross-a-thin-uplink.md), and [a further delay](thin-uplink-sends-a-large-write-many-times-over.md). Bytes alone cannot keep a node fresh: only a heartbeat renews its lease, and that is dated by its echo.
