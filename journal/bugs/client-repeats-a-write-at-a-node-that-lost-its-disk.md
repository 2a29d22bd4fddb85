# One `tideline increment` counts twice, and a `put --if-absent` that was made says "Nothing was written"

**Status:** fixed

**Rank:** 1, wrong answer

**Exposed:** It takes an ordinary fault.

**Found by:** a model testing clients and connectors on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promises: G1, one call takes effect at most once; G2, a refusal below 500 means that nothing was written; G10, exit code 4 means so too,
and a write that a command retries takes effect once. None has an exception for a new disk. (S4 has one, for a repeat that a user chooses.)

What happens: a node dies after a write has reached another depot, and before it is answered (here it waits for --copies 3, with one
depot away). It comes straight back on an empty folder, as a container without a lasting volume does.

Expected: the client, which is told `joining` after an attempt with no answer, reports that the outcome is unknown.
Got: it goes on until the node has joined, and the node, which has no keys, takes the write as a new one.

With --control the node comes back on its own disk.

## The cause

client/client.go, call and passing. `joining` is retried even when inDoubt, though it says that the disk which knew the key has gone.

## The fix

A repeat says how long ago it was first sent, and a node that has started on an empty or copied disk since then answers `keys_lost`. To stop at `joining` would not do: a small node may join between two attempts.

## The test

`TestAWriteIsNotRepeatedAtANodeThatHasLostItsDiskSince`, in `client`.
`lab/bugs/testdata/client-repeats-a-write-at-a-node-that-lost-its-disk` stages it on real nodes.
