# A depot that is behind hands in its own changes

**Status:** in use, from protocol 10.

**Summary:** a depot sent none of its own writes while it fetched an epoch. It now gives them to one neighbour that is ahead (`protocol/handin`). On 256 kbit/s, one write reached the hub 3 s after the link returned, where it had waited for the whole fetch. With a round trip of 600 ms that was 4.1 s, and later writes took 0.4 s.
A fetch that newer epochs keep overtaking now ends sooner, and ends even if the link keeps failing.

## The problem

The relay trades nothing across epochs. On real nodes a ship's one write took 731 s to leave, with its uplink idle. Where the swarm changed faster than a downlink of 256 kbit/s, a few writes had not left after 130 to 225 s, when four runs ended.
With the same link and load but no epochs they took under a second. Until then they are on one disk.

Nothing in the merge needs that wait. A change means the same on every later epoch, and the swap does not rewrite it.

## Options

| Option | For and against |
|---|---|
| Let the relay count a neighbour that is ahead as in step, for own writers | No new frames. But being in step is tested in some fifteen places, and decides staleness too. And the receiver asks, so the first write waits for round trips on a full downlink. Not built |
| Offer runs through `transfer` | It resumes after a lost link. But every block is asked for over that downlink, and each small write would be a run, which its takers cannot stream on. Not built |
| Wait for the manifest, which has the cut | It is fetched anyway, but takes seconds at full size, and says nothing of what was handed in before. It is used only beyond 256 epochs, when the taker cannot trace the giver's epoch |
| **Ask one neighbour what it holds, and push the rest** | Chosen. The question goes as soon as a neighbour is ahead, so a later write needs no round trip |

Small writes go one by one from the relay's tail into the taker's, so they stream on like any others. After a restart, or for a large backlog, they go as a run. A large run that its link does not outlast starts again, and at worst waits for the swap as before.

## When a backlog goes

A backlog is cheaper after the swap: a [sift](113-one-change-withdraws-a-backlog.md) leaves out its beaten values, its keys are [named by place](117-naming-keys-by-place.md), and eight neighbours share it.
"Go if the fetch would take longer than the backlog" looked right, and is not. In the main job a backlog is under a second of its uplink and a fetch is 10 to 35 s, so every returning depot would have gone early, unsifted.
So a backlog of over 4,096 changes or 256 KiB also needs 20 s behind and an estimate of 90 s more, or else two minutes behind. Until then it is not even read. These thresholds are reasoned from the measured returns, and were not tuned.

Nothing goes in the first two seconds, in which an ordinary rollout ends. A hand-in there would only move the writer's neighbours to a longer path.

A sift takes only values that never left the node. Reading a run for a hand-in does not count as leaving, since its size may yet keep it home. Queueing it does.
`?copies=` needed nothing: it already asks neighbours on any epoch. The unshared count goes by the taker's answers. Both come back behind the fetch's blocks: on that link the count lagged by up to 9 s, and one `?copies=2` ran out its five seconds and answered 202.

## A fetch that is overtaken

[The leeway](44-a-fetch-that-is-overtaken.md) doubled from 10 s. We took that for enough, and a first test with a fetch of 45 s passed unchanged. A harder one did not: all data rewritten for an epoch every 30 s, and 190 s to fetch it.

| Simulated, seconds to the first swap | Steady link | An outage of 10 s each minute |
|---|--:|--:|
| Before | 600 and 660 | none in 720 |
| Now | 330 and 330 | 420 and 390 |

The two figures are for documents of 40 and 4 kB. Later swaps came every 180 to 210 s. The first column's gain is from setting the leeway to twice what the abandoned fetch would have needed.
The second column needed two more things: a source keeps the old snapshot for a minute after a fetcher's link fails, and the fetcher gives new neighbours five seconds to say that they have it.
If the swarm outruns the downlink, and outages of over a minute come more often than a whole fetch takes, it still does not end. Its own writes leave all the same.

## The time left

`status` said "0.0 MB/s, 0s left" for a whole minute, because it counted ranges and that fetch had one. It now divides the bytes that are lacking by the rate of the last 15 s. On real nodes at 256 kbit/s it said 65 s with 60 to go, and was within 3 s after that.

## Whom to ask

At first the giver asked one neighbour, and waited 30 s for it. In the check against the promises (`handin`, seed 1080133) one return of four then handed nothing in for 46 s, until the link was widened.
The depot had been cut off for only 4 s, so its links had survived, and were suddenly thin. With more logging, first answers in such returns took 0.05, 0.14, 2.6 and 6.2 s at a round trip of 40 ms: an answer waits behind what its link has already taken.
The 46 s did not come again with that logging, so that this was its cause is an inference.

Moving on after a short wait would never end where all answers take 5 to 9 s. So the ask goes to the other neighbours too, from the next tick on, and the first answer wins. That is a frame each way for each neighbour, in a rollout where an answer takes over a tick.
It does not help if every link is held up. Sending without any answer would, but needs a guess at what the taker holds.

## Tests

`protocol/handin`'s own, and `handin_test.go` in `replica`. Every history of the simulator runs the protocol, and a long series must reach it.
Two tests of tokens had relied on a depot's changes being unable to leave it while it is behind. They now stage that with a link of protocol 9, and check what they did before.
