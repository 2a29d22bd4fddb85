# A revoked depot still gets documents into the swarm through a leaf, if the leaf edits one of them or the depot makes a grant

**Status:** open

**Rank:** 2, security

**Exposed:** A stolen depot must be kept from hearing of its revocation, and still feed a leaf. If it is a home, one write in its own zone is then enough, and the leaf hands in all that it wrote.

**Found by:** a model trying, on real nodes, the gaps that fixes had left. The kind and rank are model-labelled.

## How it showed

A depot and its leaf were cut off, and the others revoked the depot. It wrote two documents, and the leaf edited one. The leaf then linked to a depot that had the revocation, and the swarm showed the other document too.
The same happened when the leaf wrote nothing, and the depot wrote once in its own zone. A2 says that only the writes already received stay. Each way showed in 2 of 2 runs.

## The cause

A leaf cannot pick one source's part out of a run, so it drops all or hands back all. It hands back all if they have a grant, or anything that its own writes need (`mayNeed`, `internal/replica/bans.go`).

## What could be done

Always dropping them was tried, and lost acknowledged writes ([journal 390](../390-a-leaf-and-a-revocation.md)). Listing them instead needs a new format, as for [a cut-off depot](cut-off-depot-passes-on-a-revoked-depots-writes.md).

## The test

`lab/bugs/testdata/revoked-depots-documents-get-in-through-a-leaf-that-edits-one`, on real nodes, is expected to fail. `--grant` stages the second way. With `--control` there is no edit and no grant, and the leaf drops the documents.
