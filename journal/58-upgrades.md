# Upgrading one depot at a time

2027-01-05

**Status:** in use. No release has yet followed another by it.

**Summary:** every depot used to have to restart together, which a fleet with ships at sea cannot do. Now two neighbours use the newest protocol that both speak, and a new
snapshot format starts at an epoch that is agreed only after every member can build it.

## The hard part

Links and local files are the easy part: two ends can negotiate, and a node can read its own old files. But every node folds each epoch for itself, and all must get the same hash.
So the format of a snapshot is something that the whole swarm must agree on, like the cut.

| Who decides when a format starts | Verdict |
|---|---|
| The proposer, by its own release | No. The first upgraded depot would strand all the others |
| An operator, by a command, as with CockroachDB's cluster version | It keeps the way back open for as long as they like. But it is a step to forget, and they would have to check 600 depots first |
| A quorum of voters | No. The depots that are away are the ones that matter. They would return unable to read the newest epoch, and their writes could not leave them |
| **The lowest format that any member lists on the roster,** as etcd picks its cluster version | Chosen. A depot that is away holds the swarm back, which costs only the benefit of the new format |

The price of deciding automatically is that the way back closes by itself, one epoch after the last depot is upgraded. An operator who wants to keep it open can leave one depot on the old release.

## The test, and what it does not show

Five real nodes are upgraded one at a time under load, with a compaction after each. One is away throughout, and returns on the old release, four epochs behind, with 5,000 writes that nobody else has.
It is then upgraded while cut off again, and misses the epoch in which the format changes. Every acknowledged write is accounted for on every node.
The old release must then refuse the converted folder without harming it, and an empty disk on the old release must say what is wrong. It would otherwise have taken the newer manifest for bad data, and blamed each source in turn.

There is no earlier release that speaks these formats, so the second build is this one with both version numbers raised. That tests negotiation, agreement and refusal. It does not test a conversion between two
formats that really differ, since there is none to test yet. [The rules for one](../docs/formats/upgrades.md) are written down, and the test takes a real predecessor when there is one.

Data from before 0.2.0 is carried over by an export and an import. We followed [the runbook](../docs/runbooks/upgrade.md#from-a-build-before-020) by hand, from `d43f095` to `0364104`, on four nodes
with 20,005 documents, a token file, a conflict and a lost claim. The documents included counters, a value of 1 MB, and numbers that no float can hold. The new swarm's export was the same, byte for byte.
One depot stayed behind on the old build, and its late write was carried over afterwards.
