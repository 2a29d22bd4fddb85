# A revoked depot still gets documents into the swarm through a leaf, if the leaf edits one of them or the depot makes a grant

**Status:** fixed

**Rank:** 2, security

**Exposed:** A stolen depot must be kept from hearing of its revocation, and still feed a leaf. If it is a home, one write in its own zone is then enough, and the leaf hands in all that it wrote.

**Found by:** a model trying, on real nodes, the gaps that fixes had left. The kind and rank are model-labelled.

## How it showed

A depot and its leaf were cut off, and the others revoked the depot. It wrote two documents, and the leaf edited one. The leaf then linked to a depot that had the revocation, and the swarm showed the other document too.
The same happened when the leaf wrote nothing, and the depot wrote once in its own zone. A2 says that only the writes already received stay. Each way showed in 2 of 2 runs.

## The cause

A leaf cannot pick one source's part out of a run, so it drops all or hands back all. It hands back all if they have a grant, or anything that its own writes need (`mayNeed`, `internal/replica/bans.go`).

## What was tried

Always dropping them was tried, and lost acknowledged writes ([journal 390](../390-a-leaf-and-a-revocation.md)).

## The fix

If the source's certificate has been revoked, the leaf asks its new upstream for an epoch, which lists its edits as orphans. It then drops the rest. It also notes on disk the grants that it has acknowledged itself, and drops any others.
A depot that was only removed has probably lost its disk, so what the leaf needs of that is handed back as before. [So is everything, if the leaf has acknowledged one of the grants](revoked-home-gets-documents-in-through-a-leaf-that-it-has-granted-a-claim.md).

## What it cost

One epoch for each such leaf. A full leaf saves two more small files before it answers a write to another's zone, which was counted and not timed.
If a depot loses its disk and is revoked, its last grants to others are no longer saved by its leaf.

## The test

`TestALeafHandsInARevokedDepotsWritesOnlyWithAGrantThatItHasAcknowledged` in `lab/leafsim`.
`lab/bugs/testdata/revoked-depots-documents-get-in-through-a-leaf-that-edits-one` stages it on real nodes. `--grant` stages the second way. With `--control` there is no edit and no grant, and the leaf drops the documents.
