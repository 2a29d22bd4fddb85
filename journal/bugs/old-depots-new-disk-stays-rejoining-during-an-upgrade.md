# Half way through an upgrade, a depot on the old release whose disk is replaced stays `rejoining`, with every depot in touch

**Status:** fixed

**Rank:** 1, crash or hang

**Exposed:** It takes an ordinary fault. Once a depot with superseded values is upgraded, a 450e2491 depot whose disk is replaced by the runbook stays rejoining (fetching superseded values) with an alarm, and status --wait does not return (watched for four minutes), though all are in touch.

**Found by:** a model testing the operator's tools on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promises: F5 (docs/operating.md#what-a-nodes-state-means): a node that is in touch with a majority and has caught up is `current`. K4 and
docs/runbooks/lost-disk.md#it-is-gone-or-is-to-be-replaced: a new disk fetches back the lists that it kept for others, and `status --wait` returns. U1.

What a user does: depot0 has superseded values, and is the first to be upgraded. depot1, still on 450e2491, gets a new disk by the runbook.
Expected: `status --wait` returns within seconds. Got: depot1 stays "rejoining (fetching superseded values)", its status says stale, an alarm says
that others "may have the only copy", and `status --wait` times out. It serves documents meanwhile. Neither the alarm nor a runbook says to upgrade it.

With --control depot0 is not upgraded. Shown in 3 runs of 3, one with --slowly, which waits four minutes.

## The cause

in 450e2491 only an owner refills a keeper's copy while that owner is in touch. The upgraded owner never sends one (internal/daemon/oldlist/peers.go
asks no `keep`), yet it leaves depot1's field in the swarm's `keepers` settings, and answers `check` as a whole holder (answer.go, serve). So depot1
goes on waiting (450e2491: superseded/standing.go, Standing.lacks).

## The fix

An upgraded owner asks its old keepers every 5 s how far their copies go, and strikes off one that has lost its copy. Old depots then refuse that list while its owner is away, where they might have read another keeper's copy.

## The test

`TestAnOldKeepersNewDiskDoesNotWaitForAnUpgradedOwner` in `e2e`.
`lab/bugs/testdata/old-depots-new-disk-stays-rejoining-during-an-upgrade` stages it on real nodes.
