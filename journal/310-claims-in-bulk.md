# 310. Checking claims in bulk, key by key

**Status:** bulks and the intake have been replaced by [the flat judge](730-the-flat-judge.md). Runs that are full of claims still share one judgement.

**Summary:** a long judgement now presumes that ordinary claims stand, and checks them key by key. A restart, a fold, and a returning depot's first runs take a third to two fifths less processor time.
A live claim, and one that comes late, cost what they did.

## The problem

When depots return under `contend`, the others hold up to 200,000 undecided claims. Each returning depot needs them all, which took 8 to 10 s of its core. A restart took 7 to 8.

Turn by turn, a claim opened its own record, those that it builds on, and each of its keys, all at random. Two fifths of the time was in the ledger's map, and most of that was waiting for memory.
Runs made it worse. They came 32 writers at a time, but a claim on a free key builds on another depot's release. So nearly all were put to sleep, and woken by the last few runs.

## What changed

1. **Bulks** (`crdt/replay_bulk.go`). If a sample of claims leaves its keys [quiet](255-quiet-keys-and-grouped-lists.md), the next are presumed to stand. Their parts are checked in the order of their keys, by the same rules.
   One that fails is played at its turn, as if a rival had come late. Bulks grow while few fail. A claim that is played again also leaves its quiet keys alone, where it used to fetch their past.
2. **The intake** (`crdt/replay_intake.go`). New transactions stay out of the map until they have their turns, and are then stored once, in order.
3. **Runs that are full of claims share one judgement,** though each 32 still make a table. That is only at a node where hundreds of claims lack a change.
   Elsewhere it takes 15,000 at a time, not 50,000. At 140 µs each, live changes should then wait 2 s for late claims, and not 7.
4. Bulks have twice the room, and the cache of the snapshot's documents counts an absent key as a quarter of one. With 96,000 keys it had been emptied by each pass.

These are processor µs for each of the 200,000 claims of `BenchmarkClaimsOf600Depots`. The builds ran side by side, on a core each of a busy machine.

| | Live | As runs, 50 at a time | At a restart | In a fold |
|---|--:|--:|--:|--:|
| Before | 53, 47, 47 | 61, 55, 56 | 38, 42, 36 | 47, 41, 37 |
| 1 and 2 | 48, 48, 45 | 49, 46, 44 | 30, 27, 26 | 27, 28, 25 |
| and 4 | 44, 43, 51 | 43, 43, 45 | 27, 23, 22 | 26, 26, 22 |

An earlier pair of the first two builds showed much less: 38 and 33 against **39** and 28 at a restart, and 54 and 49 against **61** and 47 as runs.
In single runs that were not paired, change 1 took a restart from 38 to 31, and change 2 from there to between 22 and 27.

| Before change 4 | Before | After |
|---|--:|--:|
| A returning depot's tail of 190,000, with change 3 (`BenchmarkStormOfClaims`), s | 7.4, 7.8, 10.1 | 5.0, 5.3, 6.8 |
| Then 7,787 late claims, s | 1.8, 2.3, 3.0 | 2.0, 2.4, 3.1 |
| 115,308 late claims, s | 18.9, 18.4 | 20.3, 18.7 |
| `BenchmarkShardOfClaims`, µs | 48, 44 | 47, 41 |
| `BenchmarkReplayAfterASplit`, µs | 28, 38 | 29, 32 |
| `BenchmarkReplayOfPlainWrites`, µs | 4.3, 4.6 | 3.6, 3.7 |
| Statements for each of the rig's claims, which nearly all collide | 25,475 | 26,773 |

While it judges that tail, a returning depot holds about 120 MiB more than it does afterwards. The benchmarks' depots never race, so real ones will gain less.

## A region's homecoming

Eight of 24 real-size depots returned together, on a quiet machine with 32 cores and with writes running. Each had a ninth of three hours' bookings, so this says little of 600.

    tideline-lab bench rejoin --workload contend --outage together --depots 24 --scale 0.04 --link-scale 1 --hours 1 --moment 0.02 --age 0 \
      --bookings-every 3 --folded-bookings-every 100 --margin 2s --seed 3101 --serve=--homecoming --serve=--homecoming-rows=500000

At `f1ad9b75` that took 8.4, 8.7 and 8.5 s, and at `814984f9` 7.5, 8.6 and 8.0. All six went by a homecoming, with clean audits. Other changes lie between those builds too.

## Wrong guesses, and the options that were not taken

| | |
|---|---|
| That the order of keys alone would halve the cost | It took off a fifth at a restart, and little for runs. The transactions were still visited at random |
| Begin a bulk with no sample | The rig's colliding claims took 19% more statements |
| Huge pages for the heap | No gain, in one pair |
| One table for all 400 runs | It holds a block of each, of up to 2 MB |
| Compact at 50,000 undecided claims | A ballot among 600 took 10 to 27 s, so one would be open half of the time. Depots that returned then would judge two tails. Not built |
| Rouse only the recent part of a key | By estimate it saves a second in a return. Not built |

## How far from the limit

A claim has 2.2 keys and builds on one or two others. Half a dozen fetches from memory and one decoding are 1 to 2 µs, so the hardware allows 5 for the judge alone.
This design does not: with a sixtieth of the keys and claims, which need few fetches, a restart cost 21 to 30 µs before these changes. The rest is spread thinly over encoding, searching and the rules.
A judge of plain structures for ordinary claims might reach the target, but would state the rules twice. Storing a claim's rows from a run takes another 5 to 9 µs, whatever the judge does.

## Checks

`TestClaimsThatAreCheckedInBulkGetTheVerdictsOfTheLongWay` has races, deadlines, plain deletes and an epoch. Of four faults that we planted it found three, and the fourth has a test of its own.
The simulator's depots have so little memory that they begin a bulk within three claims, and its reference never does.

## What is left

- A restart with 200,000 claims takes 4.4 to 5.4 s of one core, so its 5 s are only just met there. It grows with the claims, and a region that has been cut off for hours still needs minutes.
- Live claims are judged on the loop, and take a seventh of every core at 3,000 a second.
- A returning depot takes no live changes while it judges the tail. A single run is never divided, however many claims it has.
