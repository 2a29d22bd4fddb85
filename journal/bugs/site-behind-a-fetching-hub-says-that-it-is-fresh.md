# Two depots of one site stay current, with fresh answers and no alarm, while their only hub passes them no change

**Status:** fixed

**Rank:** 1, wrong answer

**Exposed:** It takes an ordinary fault. While their only hub is fetching an epoch, two depots of one site (2 voters of 7) get no change from anyone, yet stay current and answer old values with stale false, lag 0 and no alarm, for the whole fetch.

**Found by:** a model testing copies, lists and retries on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promises: F3 and F4 (docs/api.md#views; docs/formats/rules-swarm.md#staleness: a node takes "up to 28 s" to notice that those it
hears are no majority, and "A hub that cannot store changes, or is 15 s behind, passes for a working one for 10 s more").

What a user does: runs two hubs and five depots behind NAT, of which two share a site and so can dial each other. One hub is
down while the swarm takes 25 MB and compacts. It starts again, on a link of 2 Mbit/s, and the other hub fails. A far depot then
overwrites a document.

Expected: within 28 s the site's depots show that write, or mark their answers stale, as the lone depots do.
Got: they answer with the old value and "stale": false for as long as the hub fetches (100 s here, an hour with a real
snapshot). They are 2 voters of 7, and no change passes between them and any other. Their state is current, lag_seconds is 0,
no node has an alarm, and status --wait succeeds there.

## The cause

the flow lease is meant to find this out, but internal/replica/catchup/lag.go, surveyGaps, marks a link as trailed only
from relay.Gaps, which covers neighbours on the same epoch. A hub on an older epoch trails nobody and is trailed by nobody, so
mesh.renewFlow (internal/protocol/mesh/flow.go) passes every voter's signature through it. Tracker.upToDate saves a lone depot,
which has no neighbour on its epoch. The two at the site are level with each other.

Seen in 4 runs of 4. With --control the hub has fetched the epoch before the other one fails.

## The fix

A node takes no word of a majority from a neighbour that has been on an older epoch for 10 s. So nodes that have a majority only together with one that is fetching are stale until it has done. It costs one pass over the neighbours every 200 ms.

## The test

`TestDepotsBehindANeighbourThatIsFetchingAnEpochAreStale` in `internal/replica` fails without the fix.
`lab/bugs/testdata/site-behind-a-fetching-hub-says-that-it-is-fresh` stages it on real nodes.
