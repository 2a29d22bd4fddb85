# 156. One owner for the time of day

**Status:** in use.

**Summary:** `replica/walltime` gives one reading: the time, how far it is trusted, and what it was compared with. It runs on the loop, so the simulator plays it. A time that a majority has borne out is kept against a minority of fast clocks.

## The problem

The time was decided in `replica`, and remembered and acted on by a goroutine in `daemon/node`. The simulator never ran that half: no history had ever saved the record or postponed a deadline.
The two halves spoke through seven predicates, each of which read the clocks again, so callers had to ask them in a certain order. Nine known issues were about clocks.

## The decision

**One reading.** All that the node believes is one value, which is replaced whole. A reading has a trust (doubted, unchecked or sure) and a source (nobody, memory or neighbours).

**On the loop.** Following the clock takes no disk. Saving the record and postponing are jobs, and 64 postponements go to the store in one call, where 64 goroutines made them. The file is as it was, at version 5. The reader of version 4 has gone.

**A sure time is kept.** "Sure" has always meant "not slow, by word that goes back to a majority". Yet each second a node took the median of its neighbours afresh, so [two fast clocks of five](bugs/two-fast-clocks-of-five-free-a-live-hold.md) moved it an hour ahead once two right depots were away.
A sure time now gives way to a later one only for one of these:

| Reason | It is for |
|---|---|
| Most of all the voters are ahead | A small swarm, or a star, whose slow clocks have been mended |
| A neighbour that is sure is ahead | A virtual machine that was paused |
| An epoch's time is ahead | A large mesh that has been mended, where no node sees most voters |

A fast clock is not slow either. So one that has rebooted could become sure, and then overrule the rest. It may not while a sure neighbour is behind it, unless most voters agree with it.

An earlier attempt at this failed twice. It gave the vote the time that each node goes by, and so made a slow time bear itself out; the vote still gets raw clocks. And it had no way out for a large mesh, which is now the epoch.

**Small errors.** A reading of a neighbour's clock now comes with its own bound, which is half of the round trip that brought it. A node is corrected once most clocks show it to be off by a second more than that. The tolerance was 6 s on every link.

## Options that lost, on paper

- **Give way once no clock in reach dissents.** That frees a mended mesh without an epoch. But a fast depot whose only neighbour is the other fast one sees the same, and would pass the fast time on.
- **A new flag for "most voters agree with me, both ways".** In a large swarm only a ballot's sample of nine could set it. Two wrong clocks in that sample, which changes only with restarts, would keep the whole swarm unsure.
- **Fold the outvoted changes and a lone depot's into the unsure ones.** That would delete about 150 lines. But the three lists are in the stored file, and each has its own rule for a reboot, with a fixed bug behind it.

## What it cost

It did not end smaller: about 1,180 lines, against 1,130, with the three fixes. The predicates and the second reader went, and the named states and their comments came.

Package `lab/model` knows only clients' writes. Once a key's deadline has been postponed, that key is judged only against the reference and by the last audit. One deadline was postponed in 200 of the usual histories.

The loop now waits for the store's commit when the time leaps or is first checked, which is one sync at most.

## The tests

`wrongclocks_test.go` in `internal/replica`, and `TestHistoriesWithWrongClocks` and `TestAClockThatStoodStillThroughAPowerCutShortensNoLease` in `lab/sim`. The tests of clocks on real nodes, in `internal/daemon/node`, are unchanged.
