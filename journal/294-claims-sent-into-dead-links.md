# 294. A storm of claims that should have stayed at home

**Status:** built. It changes no verdict and no frame. It has not been run on 600 depots.

**Summary:** `contend` on 600 depots had not converged 130 s after the heal. Each returning depot brought about 4,700 claims where we expected 20, since all that it made in the four seconds after the cut counted as sent.
A busy depot now stops sending when it hears nobody. The loop also judges for less long at a stretch. What a late claim costs is unchanged.

## The problem, and how we knew

Every core was in `Replay.playBefore`, and nodes went `offline`. We guessed that each run brought a few old claims, and had the tail of 190,000 replayed behind them. That was wrong.
`BenchmarkStormOfClaims` gives one store that tail, and then the runs of 200 depots. Each row is one run, on one core of a busy machine.

| Writes that each depot brings | Runs at once | Claims | Plays for each | Processor seconds |
|--:|--:|--:|--:|--:|
| 45 | 1 | 7,787 | 3.8 | 2.4 |
| 700 | 1 | 115,308 | 2.1 | 15.6 |
| 700 | 32 | 115,308 | 2.0 | 17.7 |
| 6,000 | 1 | 983,235 | 2.3 | 158 |

So the backlog had to be large. One returning depot's metrics agreed. It had taken 52,710 writes, which make about 42,200 transactions, and had [spent](206-spent-claims-stay-home.md) only 37,523. And 6,136 of its writes came before it knew that it was stale.
The benchmark plays the outage as fast as a node will go, from the moment of the cut. Twenty played minutes thus pass before a silent link is given up.

Few of those changes were streamed. They waited for the uplink, and after `burstPatience`, which is 4 s, the relay packed a run of them all for neighbours that were about to be dropped.
What has been packed may have left, so no sift can take it back. That holds for beaten values too.

A real depot makes five writes a second, and would have sent twenty. The size of this storm came from the benchmark's played hours, but any depot that is cut off while it is busy does the same.

## What changed

| Change | Its own gain |
|---|---|
| Once every neighbour has been silent for 250 ms (750 with fewer than four), a node sends 64 more of its own changes, and then serves nothing until it hears one | Of 4,201 claims in the six seconds after a cut, the others judged 2,813, and now 13. That is 12 simulated depots |
| The loop ticks after 100 ms of applying runs | It applied 15 slow runs without a tick, and now at most two |
| Once the loop has waited half a second for a judgement, it refuses further frames at once | Each frame used to wait for half a second more |
| It judges at most 8,000 turns itself, not 20,000. A late claim is three turns and 140 µs, so those took a second | Not measured alone |

On six real nodes, sharing two cores, a returning depot held 1,068 to 1,193 undecided claims before, and 464 to 746 after, in two runs of each. Those counts include the claims from before the cut.
They converged in 2.0 and 1.8 s, with clean audits. Such nodes play too slowly to show the storm.

## Options that were not taken

| | |
|---|---|
| Judge many runs at once | It gains nothing: see the table |
| Have the benchmark wait until the links are given up | It would be closer to a real depot, but easier, and would hide this fault |
| Make the tail final as a storm begins | Those epochs took 6 to 23 s. A returning depot takes in the tail in 8 s of its core |
| Stop sending at the first silence, however little is written | A node that is only deaf would keep its last writes to itself |

## What is left

- A late claim costs 135 to 160 µs, and a live one 35 to 45. A quarter of the first is rousing quiet keys. **A million claims that really must travel still take minutes as runs.**
- Nobody proposes an epoch while a backlog spreads, so live claims grow dearer meanwhile: 245 µs after the last row.
- An uplink that has shown itself wide streams all that is written in the first 250 ms.
