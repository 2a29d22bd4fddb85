# A homecoming of many small shards, on few and slow depots, can outlast the minute

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** It takes a homecoming in a swarm so small that each depot folds some dozens of shards. A real shard has up to a million rows, so this has shown only with the simulator's sizes. The returning depots stay stale for longer. Nothing is lost.

**Found by:** history 2720 at `281df16b`.

## How it showed

Five depots, whose every job took up to 300 ms, had one homecoming of 27 shards and then one of 19. Those took 28 and 24 s, and the last swap came just after the minute. Nothing stood still.

In history 4259 a homecoming of 21 shards took 42 s, of which 28 followed the draft, and had not committed when the minute ended. It was called only 17 s after the faults ended. That wait is untraced, and the history was not played past the minute.

In history 6217 one of 34 shards took 51 s, and committed under 2 s before the minute ended. In history 110 at `889feeb3`, one of 33 shards took 50 s, and in 7584 one of 25 took 45 s.

## The cause

A folder answered one question in each job, and its core was idle between jobs. A shard gets several: a survey, its fold, and those of its seams. With five folders or fewer, each has every shard.

## The fix

While its answers take less than a tick each, a folder takes up the questions of many shards in one job, and ends that after a tick's work. A slow answer puts it back to one a job.
The return that took over 60 s takes 13.5, and 10.5 in one shard. Histories 110, 7584 and 8092 at `66b71402` pass, with this change and [that to sequels](damaged-depot-stays-stale-while-another-is-away.md) switched on at the moment that their faults end.

The cost: quick answers may wait for one slow one that shares their job.

## The test

`TestManySmallShardsAreFoldedWithinTheMinute`, in `lab/sim`.
