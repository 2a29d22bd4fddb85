# 295. Signatures that come by slow links

**Status:** built. It changes no frame. Measured only in simulation.

**Summary:** long queues on some links ended the quorum lease of a whole swarm. Signatures from a slow link now wait, to see if quicker links can prove the round.

## The problem, and how we knew

With 200 of 600 depots cut off and the uplinks overfull, the other 400 all went `offline` within three seconds, and stayed so for 78. Then they twice regained the lease and lost it together.
That suggested that rounds were being proved, but with word that seemed older than `maxLease`.

A signature is dated a whole round trip back at each hop, and a bitmap has the date of its oldest. If a link has a queue in one direction, word comes at once in the other, and is dated ten seconds ago.
It then ages every bitmap that it reaches. A round that takes 4 s can so seem to have taken 34. We did not record the real links' queues, so this is a cause that gives the same signs, and is not proved to be that run's.

## The rule

A link's signatures wait until the round is as old as that link's last round trip, less 2 s and less the quickest link's, and for two periods at most. Proofs and round numbers never wait.
No date is made later, so a node that is cut off still knows it within `maxLease`.

Each row is three simulated minutes on `leo`. The ages are those of the last word from a majority, as median and most.

| Voters, and those left | Queue, one way | Time with no lease, before | After | Age before, s | After |
|---|---|--:|--:|--:|--:|
| 600, 400 | 10 s on about a quarter of the links | 78% | none | 34, 51 | 4, 15 |
| 120, 80 | 10 s on half | 76% | none | 33, 45 | 4, 17 |
| 120, 80 | 12 s on all links of 12 nodes | 1% | none | 14, 28 | 3, 17 |
| 120, 80 | 6 s on all links of 25 nodes | none | none | 9, 16 | 10, 19 |
| 120, 80 | 3 s on all | 3% | 1% | 24, 31 | 24, 32 |
| 12, 8 | 10 s on all links of three nodes | none | none | 11, 22 | 13, 25 |

Where the majority needs the slow links, its word is up to 3 s older than it was.

## What failed, and what is left

- The first rule took no account of the quickest link. With 3 s on every link, all waited for nothing, and the lease was missing for 59% of the time.
- A date for each signature would be exact, but would make the bitmap eight times the size.
- Queues of over 3 s on *every* link still end the lease of a large swarm. Heartbeats would have to pass the other frames.
