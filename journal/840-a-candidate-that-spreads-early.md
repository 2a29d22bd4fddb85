# A candidate that spreads while it is confirmed

2027-01-10

**Status:** in use once a swarm is in format 11. [Journal 910](910-the-return-on-600-and-1000-nodes.md) has its run on 600 nodes, and [journal 950](950-old-against-new-on-one-machine.md) times the final design among 36.

**Summary:** the join now goes by each shard's first answer, and the hash is proposed once a second folder agrees and four disks have what was dropped. Three depots fold a shard at first, so shards are smaller, and a fourth follows.
Among 36 depots the join comes 7.6 s after the call, where it came after 8.5, and the return takes 19.1 s, where it took 20.5. With hubs it gains nothing. **Our first design made the whole return slower,** since it sent the fourth disk the dropped values.

## The problem

[On 600 nodes](790-shared-keys-and-claims-on-600-nodes.md) nobody could fetch the candidate until 52 s after the heal.

| Until | Seconds | What held it |
|---|--:|---|
| the offers; the call | 2.2; 5.8 | a reading of each backlog, and then a ballot |
| the last seal | 13.8 | a second reading, and packing |
| the draft | 26.0 | five copies of each slice, beside the parent's difference |
| every shard's first copy | 39.4 | 650,000 rows in a shard, on a core that was half taken |
| every shard's fourth | 47.5 | the fourth slowest of five machines, in the worst of 80 shards |
| the join | 51.9 | the leader's further questions |

A hash needs two folds that agree, and four disks. But the candidate takes 25 s or more to spread, and to fetch it commits a node to nothing.

## What changed

| | Gain on 600 nodes, by arithmetic |
|---|--:|
| The join takes each shard's first answer. If two later contradict it, the leader joins again, and takes only what two say | 8 s |
| Three folders and 133 shards, in place of five and 80. The first keeper then borrows the slices, and folds as the fourth | 5 s of folding, and 3 of handing in |
| A depot weighs its backlog while it is cut off, and reads the rows to seal while the call is on its way | 1 s, and 1 to 2 |
| Depots say what they have. Shards go by cores. One with half the usual uplink, or a loop half as busy again, neither leads nor folds if others can | the worst shard |
| A shard that takes three times as long as half of them did gets another folder | the same |
| A hub folds first the shards in whose teams it comes first, so each has one answer after a quarter of the work | none there |

That puts the join at about 32 s, **which misses our aim of 25.** None was timed by itself. The steps below show a gain in the hand-in and in the join, and **none in the seal,** whose rows were few.

A survey is never taken on one folder's word, since other shards are folded by it, and would then agree on a wrong answer.

## The first design: send the fourth disk the spool

These are `scatter` among 36 depots, of which 12 were away for an hour, with `--scale 0.06 --link-scale 0.2 --condense --age 1 --hours 1 --moment 0.15 --margin 3s --seed 8401 --serve=--homecoming-rows=100000`.
The runs alternated on one machine of 32 cores, and all were saturated. Its host withheld much of it in the last two of `67edd6c2`. All twelve audits were clean.

| Seconds | `f0d669fe` | `67edd6c2` | With `--hubs 4`: `f0d669fe` | `67edd6c2` |
|---|---|---|---|---|
| from the call to the last seal | 1.5, 1.1, 1.0 | 0.7, 1.3, 1.5 | 1.1, 0.6, 1.0 | 0.9, 0.7, 1.1 |
| from there to the draft | 4.3, 4.5, 5.3 | 3.0, 2.6, 3.7 | 1.6, 1.7, 2.0 | 1.4, 1.8, 1.4 |
| from there to the join | 3.5, 2.7, 2.8 | 2.0, 2.4, 2.3 | 2.2, 2.0, 2.4 | 1.4, 1.6, 2.2 |
| from the join until it was confirmed | | **13.2, 13.7, 13.4** | | **5.9, 5.5, 7.0** |
| **The whole return** | 22.0, 21.9, 22.1 | **23.0, 25.5, 25.6** | 9.9, 11.0, 10.8 | **12.5, 12.0, 14.8** |

We had guessed that a spool is half the size of its slices. From the bytes that were sent it is about three times their size. It also goes a chunk at a time, from one uplink, after a wait as long as the fold.
The simulator could not show that, since its spools fit in one chunk. So the fourth disk now gets the slices, and folds. A spool is sent only if the keepers fail too.

## The final design

Fifteen depots shared four cores of a machine whose load was between 60 and 200, with `--scale 0.01 --link-scale 0.1 --age 0`. So these show the order of the steps, and little else. `52fcaa9d` also has [cheaper differences](831-differences-that-use-the-tail.md) than `f0d669fe`.

| Seconds, with `--hubs 5` | `f0d669fe` | `52fcaa9d` |
|---|---|---|
| from the draft to the join | 3.6, 3.3, 2.2 | 1.2, 2.2 |
| from the join until it was confirmed | | 0.1, 0.0 |
| The whole return | 11.5, 10.9; the third was stopped in its audit, at about 8 | 6.4, 9.7; the third was not run |

In one run without hubs, the shards were confirmed before the join had ended.

## What else went wrong

- **Confirming competes with the spread.** On downlinks of 3 kB/s the leader's questions timed out behind differences, and it gave up a candidate that was arriving. Others' fetches now count as headway, and a folder that could not be reached is tried again.
- **Three hubs can fail together,** and take a shard's slices with them. In a call of under 15 depots all five of a team get the slices. In a larger one that ends the homecoming, and runs follow.
- A returner behind NAT whose three hubs died as it handed in was left out of the cut. That was so before too. It now tells the leader by way of the folders.

## What still stands in the way

| | Seconds on 600 nodes | Why it stays |
|---|--:|---|
| The draft waits for the last bundle | 3.7 from the 90% | A fold needs its cut. To draft from bundles that are only sealed would gain about 1.5 s, and one returner's death would then need a new ballot |
| The call waits for a quorum of promises | about 3 | An earlier call could hold the returners off a ballot that needs their promises |
| The join's further rounds | 4.4 | Ranges have no names until there is a manifest |

A depot still finds its own dropped values, and does not take them from the spools. On 600 nodes each did that in under 4 s, and all agreed with the fold. To fetch them would take a link to each of 133 shards.
