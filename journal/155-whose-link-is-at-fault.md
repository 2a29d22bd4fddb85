# 155. A node is stale for lagging behind a majority, and not behind one depot

**Status:** in use.

**Summary:** Staleness has one owner, `replica/catchup`. It times each gap on each link, so the lag is true. A gap that most neighbours share is the holder's fault: it raises an alarm that names the holder, and makes nobody stale while a majority keeps up without that depot.

## The problem

Two faults on real nodes pulled opposite ways.

- A depot on 256 kbit/s lacked a hold that was behind three photos. It went stale after 15 s, and then said fresh again, with a lag of 0.2 s, when the hold was 31 s old.
  The relay kept one mark for each writer, which moved once it was reached. So the lag fell to nothing with each photo, although the hold was just as old.
- A depot wrote 30 kB/s over 128 kbit/s. Its healthy neighbours marked 88 to 100% of their answers stale, and made one timed epoch in 180 s where four were due. It said `current` itself, and nobody had an alarm.
  Any one writer that lagged ended "caught up", and a node that is not caught up proposes nothing.

To mend the first alone would have made the second 100%.

Besides, the decision was spread over some forty methods of `Replica`, the relay and the mesh.

## The decision

**The move.** `catchup.Tracker` is told plain facts, and returns a verdict. Three flags of the proof became four named states. 150 simulated histories had the same hashes before and after.

**A true lag.** For each writer and neighbour there is a list of marks: "these changes have waited since then". It has at most 32, and joins the closest two, so it errs only on the long side, by under an eighth.
It is kept by the depot's name, so a link that flaps does not reset it.

**Whose fault.** A change that cannot leave its depot is like one at a depot that is cut off, which has never made anybody stale. So a node is behind only if *most* of its neighbours have held something for 15 s, or hold a long gap.
It stays so until that wait is under 10 s. A node that has just started gives even a lone holder 5 s. Such a holder is named in an alarm after 30 s.

Counting neighbours is not enough, since two ships behind one thin link are level with each other. So a node takes no [flow](bugs/depots-behind-a-lagging-neighbour-say-fresh.md) from a neighbour that it has trailed for 10 s, and is stale if there is no majority without those.
That replaced the flow's rule that a node which lags signs for nobody who lags. With it, three healthy nodes that all waited for one ship were no majority.

**Timed epochs.** The healthy nodes are now ready to propose. The thin one is not, once its own changes have waited 10 s, since its clock would be the cut.

**A shortcut.** The first form still left healthy nodes stale. One of them had 47 changes of a backlog that the others were getting as a run of 5 MB, so they trailed it for the whole 100 s. A node now streams such a short gap beside the run (`relay/shortcut.go`).
It does so only beside a run of over 256 KiB. Beside any run, a burst of 240 kB on 64 kbit/s missed its minute in 4 of 71 seeds, against 1 with no shortcut. The cause of that was not found.

| On real nodes | Before | After |
|---|--:|--:|
| The hold behind photos: oldest at which the ship said fresh without it, s | 31 | 15 |
| Healthy nodes' answers that are stale, % | 88 to 100 | 0 |
| Nodes whose alarm names the thin depot, of 4 | 0 | 4 |

## Options that lost, on paper

- **Mark the thin depot stale.** Its view lacks nothing. And a hub whose two ships have thin downlinks looks just the same from the hub, and would be stale while it alone had everything.
- **Go stale first, and excuse the holder later.** Every thin ship's return would make the swarm stale for 15 s, and then fresh with the same gap, which is the first fault over again.
- **Use only the flow.** It takes 4 to 12 s to run out. And a node that returns would have none at the moment that it has caught up, and would need another round of questions.
- **Report only the lag behind the majority.** `lag_seconds` is documented as the wait for any change, and stays so. The list of members has the other figure, so that it points at the right depot.

## What is left

- With one neighbour, a node cannot tell which end is thin. It is stale, unless it is a majority by itself.
- If the links to most depots are thin and the writer's is not, those are the majority. They are fresh, give their true lag, and name the writer.
- [On geostationary paths a thin link can still slow the others](bugs/thin-link-slows-a-geostationary-swarm.md).

## The tests

`TestHistoriesWithAThinUplink` and `TestHistoriesWithAThinDownlink` in `lab/sim`, and `lag_test.go` in `internal/replica`.
The first case of `TestDepotsBehindALaggingNeighbourAreStale` required the second fault: that depots be stale for a backlog which had not left its writer. It now requires that all are fresh until it has, and as before from then on.
