# A leaf counts a removed depot as the second copy of a write, so the loss of the leaf's one disk loses that write

**Status:** fixed

**Rank:** 1, lost data

**Exposed:** It takes an ordinary fault. After its upstream has been removed, a leaf answers ?copies=2 with 200 and shows nothing unshared, though only that depot has the write and can pass nothing on; once it is switched off, losing the leaf's disk loses the write.

**Found by:** a model testing copies, lists and retries on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promise: A2, docs/security.md#between-depots: a removed depot has its links closed. docs/api.md#waiting-for-copies: with
  ?copies=2 the answer is 200 once two depots have the write, which protects against a lost disk.
What a user does: removes a depot that is a ship's upstream. A moment later a client aboard writes with ?copies=2. The removed depot is
  switched off, and the ship's disk is lost.
Expected: 200 only once a depot of the swarm has the write, or else 202. Got: 200 with copies 2, and nothing unshared in the ship's
  status, though only the removed depot has it. That depot knows of its removal, and can pass nothing on. The write is gone.

Control: the depot is not removed.
Shown in 3 of 3 runs.

## The cause

a removed depot keeps its leaves' links (internal/replica/members.go, rosterChanged, looks only at the far end), takes their
  changes (internal/replica/upstream.go, feeding.Accepts) and answers their questions about copies. It is not current, so it sends
  no update, and the leaf never hears of the removal from it. A leaf with a second upstream moves on after 10 s; one with no other never does.

## The fix

A depot that knows of its removal does not answer as a copy, and a node that knows of it does not count that depot.

## The test

`TestADepotThatKnowsOfItsRemovalIsNoCopy` in `internal/replica` fails without the fix.
`lab/bugs/testdata/leaf-counts-a-removed-depot-as-a-copy` stages it on real nodes.
