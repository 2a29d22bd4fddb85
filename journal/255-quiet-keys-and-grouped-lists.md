# 255. Quiet keys, and lists in groups

**Status:** replaced by [the flat judge](730-the-flat-judge.md).

**Summary:** a key on which nothing has raced keeps one list in the replay's ledger, where it kept a dozen. And all that the ledger knows of one key, or one transaction, is one value of its map.
With 600 writers a claim now costs a quarter to a sixth of what it did. Where every key is long and contested it costs as much as before, or up to two fifths more.

## The problem

[Entry 207](207-the-ledger-s-map.md) measured a few writers on a twentieth of the keys. `BenchmarkClaimsOf600Depots` has the real 96,000 keys, and 200,000 claims, which is about when a swarm compacts early.
There a live claim cost 210 to 290 µs. At 3,000 a second that is most of every depot's core, and a returning depot had to take in the tail with what was left.

Nearly all of it was waiting for memory. A booking looked in some fifty places in a dozen trees. Each frame is judged on a fork, so each of its writes also copied a leaf of 4 KiB and the branches above.

## What was changed

1. **Groups** (`spill.Grouped`). A subject's items are one value, which stays open for as long as the work lasts. A fork stores its groups only once it has taken its parent's place, and so copies no leaf. A list that outgrows its group goes back to the tree.
2. **Quiet keys** (`crdt/replay_quiet.go`). Most lists exist so that something which comes late can find the verdicts that it changes. They are filled in only when that first happens to a key. The rules that give a verdict are the same code on either sort.
3. **A long judgement goes eight turns at a time,** giving them places and verdicts while their groups are open. It no longer gathers sets of keys that its caller throws away.
4. **A quiet key's past is put away** (`crdt/replay_quiet_past.go`), in a list that grows only at its end.

These are processor µs for each claim, for the whole store and not just its judge. The builds ran side by side on a busy machine, and the same build varied by half.

| | Live | As runs | At a restart | In a fold |
|---|--:|--:|--:|--:|
| Before | 290, 293 | 241, 311 | 148, 174 | 206, 264 |
| 1 and 3 | 79, 50 | 131, 123 | 81, 53 | 122, 121 |
| All | 53, 49, 73 | 64, 57, 69 | 40, 36, 50 | 47, 44, 62 |

Change 3 was first made with 32 turns and half a megabyte of open groups. Its final form took runs from 66 to 32 and a restart from 49 to 36, in one quieter pair.
Change 4 shows only with no epoch for hours. Over the million claims that an eighth of the keys get in three, a live one rose from 70 to 174 µs without it, and from 42 to 123 with it. Either way scratch files take about 750 bytes for each.

| What got worse | Before | After |
|---|--:|--:|
| `BenchmarkReplayAfterASplit`, µs. Its 1,000 keys are all contested, and their lists too long for a group | 33, 31 | 40, 44, 34 |
| `BenchmarkReplayOfPlainWrites`, µs | 3.5, 3.7 | 4.9, 5.4, 4.4 |
| Statements for each of the rig's claims, which nearly all collide | 22,030 | 25,437 |

## Wrong guesses, and the options that were not taken

| | |
|---|---|
| That groups alone would give ten times | They gave two to five. A claim still opened seven, and each search missed the cache ten times |
| That a long judgement should keep many groups open | Storing one then searched again through memory that had gone cold |
| Keep unrivalled claims outside the ledger, and take in a whole group of keys at its first race | By estimate over half the traffic is in bays that have a race in each epoch. For single keys it is a sixth |
| A second judge, of plain structures, for simple claims | It might reach 7 µs. But it would state the rules twice, and need forks and scratch files of its own |
| Judge an own write once | It is judged in rehearsal and again when it shows, five times a second. That is a five-thousandth of a core |

## Checks

The simulator's reference, and every audit in package `crdt`, judge with no short cuts (`Replay.TheLongWay`), and the depots must agree. `TestKeysThatHaveLongBeenQuietAreJudgedAsIfTheyNeverWere` rouses keys that have a past.

## What is left

- A key with a deadline, or a plain delete, is never quiet. So leases gain only from changes 1 and 3.
- **A restart still judges everything before it answers:** 7 to 10 s for 200,000 claims, and minutes for a large region that has been cut off for hours.
  It could judge just the [group](256-verdicts-by-groups.md) that a request needs, and the rest meanwhile. But views would have to share those judgements, or each read of a busy group would repeat one.
