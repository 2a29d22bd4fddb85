# Why the parent's difference doubled

2027-01-10

**Status:** found on the rig and on 15 real nodes, and the benchmark is mended. It has not been confirmed on 600 nodes.

**Summary:** returners fetched 124 and 131 MB where the rig gave 68. The excess was most likely the benchmark's: it made every depot's last value of a field race all the others, and an early compaction kept them all as conflicts.
The same rows now go in ten slices. A returner also no longer finishes a parent that the candidate has overtaken.

## How we found it

| Run on 600 nodes | An early compaction took the last stretch | The parent, MB |
|---|---|--:|
| [184](184-six-hundred-nodes-again.md) | no | 71 |
| [650](650-where-the-time-goes.md) | yes | 124 |
| [790](790-shared-keys-and-claims-on-600-nodes.md) | yes | 131 |

[Journal 240](240-why-the-difference-was-twice-the-rigs.md) left out replaced values wherever an epoch would follow. None was expected after the last half hour, so each depot sent all of its 58,000 last values within seconds.
They took a minute or more to spread, so few had seen any other. But at full size that overlay passes 500 MB, and the swarm compacts.

We played every write of 600 depots on the rig, kept those to one owner in 25 or 50, and multiplied up. We then folded some more minutes into the parent, with races of several lengths.

| What the parent has, beyond three hourly epochs | MB |
|---|--:|
| nothing | 68 |
| 15 minutes, in which writes within 2 s race, as in real time | 70 |
| 15 minutes, within 3 minutes | 82 |
| 15 minutes, all racing | 110 |
| 30 minutes, all racing | 147 |

Both runs lie between the last two rows. Every such loser is also listed and withdrawn by its depot, which may be the 50 MB of lists that journal 790 could not explain. We did not check that.

**Wrong guesses.** More epochs cost 2 MB, and their stamps are part of that. The node's count is of blocks that it needed, so it has no hedged ones. A range that fails and comes whole is 1.3 MB, so 45 of those would have done it. None failed on 15 real nodes, but we do not have the logs of the 600.

## The mend

Each depot's last value of a field, and its sum of a counter, goes in the tenth of the stretch in which it was last written. Each slice spreads before the next is played. `--slices 1` plays as before.

- The rows are the same, so the overlay is as large. Patches are more, since one document's fields may fall in different slices.
- It is still harsher than real time: by the third row above, up to 12 MB.
- On 15 real nodes whose low `--downlink` brought two early compactions, the parent was 478 kB in one slice and 398 in ten. That is one run each, in which only ten depots could race.
- It makes the return's figure better, so that figure must not be set beside earlier ones without saying so.

| Not chosen | Why |
|---|---|
| Leave out replaced values, as before an epoch | The overlay would be a quarter of its real size |
| Send the losers, let them spread, and then the winners | An early compaction comes among the losers |
| Have every fold drop beaten values | A real swarm has few, and each dropped value needs four disks first |

## What the uplinks carry before the join

A range costs a returner 68 for the parent and 42 for the candidate, or 70 in one step. So each MB of the parent that is sent while the uplinks would be idle takes 0.41 MB off what follows the join, and each that is sent after the join adds 0.59.

A returner therefore fetches the parent until the candidate is named, and turns at once. Bundles outweigh differences by 64 to 1 at the sender, so the hand-in still goes first. It used to finish a parent of which it had half.

We looked for something better to send early, and found nothing. On `scatter` a homecoming changes every range about equally. The oldest values would last best, but a part of a range has no hash to be checked by.
