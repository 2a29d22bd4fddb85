# Carry-over creates again, as a bare counter, a document that a client of the kept side deletes while it runs

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** It takes a rare combination. carry-over's increments go by its copy from the start, so an account that a kept-side client deletes during the run comes back as a bare {"balance": 5}, unlisted.

**Found by:** a model testing the operator's tools on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promises: BK9, "The kept side's clients may go on writing"; BK8, increments "are still added, unless the document is gone", and the forked side's
  document is then listed (docs/runbooks/fork.md#2-carry-its-writes-over).
What a user does: the forked side has added 5 to the balance of 3,000 accounts. While carry-over is working through them, a client deletes the last 20,
  at the very node that it writes to.
Expected: those stay deleted, and the forked side's are listed, as when the delete comes just before the command.
Got: they are back as {"balance": 5}, without their owner or their 100, and nothing is listed.

## The cause

internal/cli/fork/write.go, Carry.edits, looks at the live document, and sets a condition, only if the plan overwrites something. An increment
  goes by the copy that was taken at the start, however old that is by then, and creates a missing document. One that expires meanwhile fares the same.
Shown in 4 runs of 4. With --control the deletes come before the command, and stand.

## The fix

Before any write it reads the document again, and lists the key if that is no longer the same creation. Increments are made on condition that it still exists. It costs one more read for each counter.

## The test

`TestCarryingOverSparesWhatClientsWriteMeanwhile` in `internal/cli`.
`lab/bugs/testdata/carry-over-brings-back-a-document-deleted-meanwhile` stages it on real nodes.
