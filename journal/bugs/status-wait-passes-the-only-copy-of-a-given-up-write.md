# `status --wait` returns at a depot that holds the only copy of a write, and replacing its disk then destroys that write

**Status:** fixed

**Rank:** 2, lost data

**Exposed:** It takes a rare combination. For some seconds after it returns with a write that damage took elsewhere, a depot has it only in a .given-up file, yet unshared is 0 and status --wait exits 0, so replacing its disk loses the write.

**Found by:** a model testing copies, lists and retries on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promises: D16, once `status --wait` returns, all that the node had is on another disk [docs/runbooks/lost-disk.md#it-is-gone-or-is-to-be-replaced];
D15, `unshared` counts every write that no other depot has; D10, a given-up write that turns up is listed as `recovered`.

What a user does: a write is confirmed with ?copies=2. Damage takes it from both files of its depot while the neighbour that has it is away, so the swarm gives it up.
The neighbour returns. The operator runs `status --wait` there, as the runbook says, and takes its disk out.

Expected: the command waits until the write is listed at another depot.
Got: it exits 0 at once, with nothing `unshared`, and the write is then in no read or list.

With --control the operator first waits 20 s. Shown in 3 runs of 3.

## The cause

internal/replica/losses/givenup.go, listGivenUp, waits its turn by the depot's place in the roster (12 s for the sixth). Meanwhile the write
is only in a `.given-up` file (storage/store/repair_givenup.go, saveOverruled), which nothing counts as unshared.

## The fix

The changes in such files count under `unshared.relayed`, and no handover is confirmed while there are any.

## The test

`TestWritesThatAreReadOnlyAfterTheyWereGivenUpAreListed` in `internal/storage/store` checks the count, across a restart.
`lab/bugs/testdata/status-wait-passes-the-only-copy-of-a-given-up-write` stages it on real nodes.
