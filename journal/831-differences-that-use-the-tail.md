# Differences that use the tail

2027-01-10

**Status:** in use in format 11, up to 64 writers. It has run on 15 real nodes. **[On 600 it lost](961-where-a-stayers-core-went.md):** the search tripled a rebuild, and did not add the third that is measured here.

**Summary:** a node on the parent takes from its own overlay the values that it already holds. A homecoming's candidate then costs it 32 MB in place of 42, and an ordinary epoch of `scatter` 10 in place of 22. That adds about a third to its rebuild, so a node whose core is the limit does without.

## The problem

[On 600 nodes](790-shared-keys-and-claims-on-600-nodes.md) the candidate's spread held the return longest, and filled the uplinks. Half of its values were the stayers' own. In the next compaction 449 nodes fetched 24 MB, all of which they held as changes.

## The design

The *tail* is an epoch's changes, but for those that came in bundles. The manifest says which those are.

1. The sender sets apart each cell that is one plain value of the tail, in a last part of the difference.
2. A receiver that holds the whole tail asks for the piece without that part. It takes each such field's latest value from its overlay.
3. The range must match its hash, as ever. If it does not, the node asks for the full piece. If over one in four fails, it stops trying.

**The sender makes no guess.** It goes only by a cell's writer and number. So a returner can serve a stayer, by cutting bytes off what it was sent. A stayer passes on what it was sent, and makes only the last part for a returner.

## Figures

These are from the rig at seed 11, with 15 minutes of tail. Writes to one owner in 25 were kept, and multiplied up. The machine was busy, and times varied by a third.

| | Full, MB | Without the tail | Seconds to rebuild: full, without | To make: all, the last part |
|---|--:|--:|---|---|
| a homecoming's candidate | 41.9 | **31.9** | 6.8, 9.1 | 3.7, 1.1 |
| an ordinary epoch | 22.3 | **10.4** | 4.6, 6.5 | 2.9, 1.4 |

No range of those 88 failed. The mean uplink carries 35 MB of the candidate in place of 42, which is 5 s. The rig's phase `rebuild-by-tail` repeats the second row.

On 15 real nodes at a hundredth of the size, a returner fetched 519 kB. A stayer that had folded one range of the ten fetched 343 for the other nine. With three hubs it was 509 and 355 for all ten. No range failed in either run, and both audits were clean.

## Options

| | Why not |
|---|---|
| Both ends guess, and the sender says what differs | It would also spare sums' times and counts: about 28 MB. But only a stayer that had read its whole tail could make a piece, so a third of the uplinks could not serve the other two |
| Code sums against the parent's | About 2.5 MB, for all. A returner that skipped the parent cannot make that form, and its own would spread in its place |
| Guess before the join, into a file | The join is now expected about 12 s after the call, and a stayer spends those on the parent's differences and its shard. So the core is no freer then. It would also take 100 MB of disk, and not serve an ordinary epoch |
| Name the tail by the call's clock | That is forgotten at the commit, when the slowest nodes are still fetching |
| Take writers that advanced in the parent for stayers | Wrong if the outage spanned only one compaction |
| Fold the tail, and fetch the rest | That fold takes 14 s |

## What stands in the way

- **The search costs 2 s,** of which two fifths is uncompressing the overlay. A node takes full pieces while it has over 1.5 s of them waiting to be built, so the swarm settles between its links and its cores.
- **The guess goes by time alone.** It fails where a value has replaced one with a later time, so one depot whose clock is minutes out can spoil every range. The cost is then a dozen pieces fetched twice, and those that were on their way.
- It also fails where a later write has been joined over the value. The fetch keeps one view for that reason, and holds back merges of the cut's tables.
- A node that lacks one change of the tail takes full pieces until that has come. After the commit it takes no more changes.
- A returner still needs all 42 MB.
