# Long outages, and links that are shared

**Status:** in use. [Journal 870](870-nothing-begins-again.md) goes on to restarts and epochs.

**Summary:** both ends of a run or a parcel keep it through any outage. A leaf's window shrinks only when a probe shows that the queue is its own. `--downlink` paces requests.

All figures are of real nodes on imitation links, one run each, on a machine that was shared.

## A backlog that never arrived

A depot with 4.1 MB of writes had a link of 1 Mbit/s that worked for 25 s in every 95. After three spells it had sent 7.6 MB, and no write had arrived. A run shows nothing until it is whole, and both ends dropped it after a minute.

| Option | For and against |
|---|---|
| Shorter runs | A run must end with a layer of the overlay, and each part would send the busy keys again. Not built |
| Wait longer for an unfinished run | The minute is what stops a run that nobody can finish from being awaited, and from going round the swarm for ever |
| **Put its pieces aside** | Chosen. The run ends as before, and a *remnant* that is offered to nobody keeps its pieces. It is taken up only when a neighbour has a piece that it lacks, so it cannot go round |

The holder keeps the run for the neighbours that had begun on it. The writes now arrive in the second spell, for 4.4 MB sent.
A depot's hand-in resumes as a leaf's did, and moves to whichever neighbour has kept most. The half hour for which a leaf's transfers were kept is now a week.

The test of a first fetch found something else: a crash lost two verified ranges of three, since the builder recorded them only in batches of bytes. It now does so every 5 s too.

**Still repeated:** after a restart, a run that had not arrived, and the ranges that had come in part. One such range was 2 MB. After a new epoch, once, a run that named its keys by place. The first two need the pieces on disk.

On a downlink of 10 kB/s that the node has not been told of, a fetch of 40 s takes either 42 to 44 s or 54 to 56, as it did before. We took the slower runs to try a second source, which sends a window twice, as the test's comment said. That was wrong: a count of their blocks showed no repeat. They are the runs in which the simulator draws blocks of 100 bytes, and the headers then take 12 s.
`TestANewEpochDoesNotWasteAPieceThatIsHalfFetched` allowed all runs 56.4 s. So those passed by 1%, while one with large blocks could have started again, for 13 s more, and passed too. It now allows 10 s beyond what the bytes and their headers need: 50.3 s with large blocks, and 62.8 with small.

## A leaf beside a download

One download on a link of 1 Mbit/s left a leaf 3 kB/s, and 96 s behind. The window was the rate times the least round trip. The other flow's queue lowered the rate, which lowered the window, which lowered the rate.

A falling rate now calls for a probe, which goes alone. If that is slow too, the queue is not ours, and the window grows to cover it. One probe is believed, where three were needed, because the piece after a lost one finds the link empty and puts it right.
The leaf was at worst 17 s behind, and then 7.

Believing the probe was not enough in a model with a queue that swings between 2.5 and 5 s: the window took 47 to 50% of its share. It gets two more round trips while the link is shared. The price is a longer queue for one interval between probes, after a path has become longer.

## A fetch that filled the modem

A new depot with `--downlink 1Mbit`, on a link of 2, took 1.7 Mbit/s and kept a queue of 1.2 s. Each link's window is of 2.5 round trips, and nothing added them up.
Requests now pass one token bucket. It takes 1.0 Mbit/s, with no queue. Without `--downlink` the queue is as it was.

## A depot next door

A site's second depot took 10 MB of a snapshot of 12 by satellite, because `--uplink` held the first to the dish's speed. Pacing requests would have made that worse. So a local peer is now paced in neither direction.
The round trip alone cannot tell, since a proxy in the modem makes every peer seem near. Nor can the address, since a VPN makes every peer private. A link is local if it is both, while some other peer is distant.
The price: a peer that is 2 ms away over the same uplink, on a private address, is not held to it.
