# Nine depots behind one NAT keep to a hub whose disk is full, and never dial the healthy one, so no change crosses again

**Status:** fixed

**Rank:** 2, crash or hang

**Exposed:** It takes a rare combination. Nine depots behind one NAT never redial a hub after a 15 s break of that path, so when the other hub's disk fills no write passes between them and the healthy hub, while they are current with no alarm.

**Found by:** a model testing failing links and disks on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promises: V9 (docs/networks.md#when-a-hub-fails: "If there are other hubs, its depots move to them within seconds"; a depot
behind NAT needs only one node that it can dial) and E12.

What a user does: runs two hubs, and nine depots on one private network, each with both hubs as --peer. The way from that site to
one hub fails for 15 s, and is mended. Later the other hub's disk fills.

Expected: the site links to the healthy hub, and writes pass between them within a minute.
Got: no depot of the site ever dials it. The site's writes do not reach it, nor its writes the site, for as long as the full hub
runs. The healthy hub is offline, and the site's depots are current, with no alarm.

## The cause

depots that can dial one another count as hubs, so each has its eight neighbours within the site, and Mesh.fill
(internal/protocol/mesh/dial.go) dials nobody. Mesh.probe dials only the missing, and the healthy hub is not missing, since the
full one still passes on gossip of it.

Seen in 3 runs of 3. With --control the way to the healthy hub never fails.

## The fix

A node that has a majority probes a hub that says it is offline, as it does a missing one: about once a second, over the whole swarm.

## The test

`TestAHubThatSaysItIsOfflineIsDialledThoughWordOfItComes`, in `internal/protocol/mesh`.
`lab/bugs/testdata/large-site-never-leaves-a-hub-whose-disk-is-full` stages it on real nodes.
