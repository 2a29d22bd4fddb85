# Tideline-After and ?copies= do not wait for the version that a conditional write was made on, so a stock of 7 reads as -3

**Status:** fixed

**Rank:** 1, wrong answer

**Exposed:** It takes only plain use. Tideline-After and ?copies=3 do not wait for the version that an If-Match write matched, so at a depot on a thin downlink a stock of 7 reads -3, and a ship is cleared with its inspection failed, not stale.

**Found by:** a model testing copies, lists and retries on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promises: S3 (docs/api.md#reading-your-write-at-another-depot: the node waits until it shows the write whole) and D11
(docs/formats/rules-api.md#writing: both wait for all the changes by others that the write's outcome rests on).

What a user does: a stock is 0. One depot sends some scans, and then sets it to 10. At a second, a client reads 10, and takes 3
with If-Match and ?copies=3. It then reads, with Tideline-After, at a third, whose thin downlink is still busy with the scans.

Expected: 7, or 503. And 202, since only two depots have the 10 that the write's condition named.
Got: 200 with copies 3. The read gives -3, a value that the condition was there to rule out. A conditional patch likewise shows
on an older document than it matched: a ship is "cleared" to sail with the inspection "failed".

## The cause

internal/crdt/write_rests.go, fieldOutcome.restsOn, names another writer's value, reset or increments only for a field
that the edit left alone. An increment counts as written, and State.RestsOn takes no account of a condition.

Seen in 3 runs of 3. With --control the third depot's link is healthy.

## The fix

A step that goes by its document rests on all that this showed (`crdt.State.ShowsBy`): one that matches a version, or a retry. An increment also rests on the set or removal that it counts from, but not on others' increments, of which a busy counter has 600.
It costs such a write one more pass over the document's entries, and a longer `change`. That was not timed.

## The test

`TestAReceiptNamesAllThatItsOutcomeRestsOn` in `internal/storage/store` now has conditional writes, and fails without the fix.
`lab/bugs/testdata/after-shows-a-conditional-increment-without-its-base` stages it on real nodes.
