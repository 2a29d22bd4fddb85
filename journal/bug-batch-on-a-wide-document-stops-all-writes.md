# One batch of small patches to a wide document can stop every write at its depot for seconds, or be refused

**Status:** open

**Rank:** 2, crash or hang

**Exposed:** It takes a batch with hundreds of edits of a document that has thousands of fields, if they mix patches and increments, or have a `ttl`. It holds up the depot's other writes for some seconds, and past eight million fields in all it gets 413.

## How it showed

Behind a batch that added 1,000 members to a set of 60,000, a small write to another key waited 16 to 24 s.

## The cause

Every edit resolved the whole document twice, under the lock that writers need, and nothing bounded that work.

## The fix

A batch's patches of one wide document are combined into one edit, and so are its increments, wherever that does just what they would do in turn. That includes those with `"if_match": "*"`. Consecutive `HSET`s of one key in a `MULTI` share a step too. The small write now waits under 0.1 s.
What cannot be combined has a bound of eight million entries resolved, and then gets 413. A bound of two million, with no combining, had been tried, and refused ordinary batches.

## What it cost

A batch that cannot be combined can still hold other writes up for some seconds: 5 to 9 s was measured on a heavily loaded machine. Past the bound it is refused, where it used to succeed slowly. That takes, say, 1,000 patches and increments in turn on a document of over 8,000 fields.

## The test

`TestABatchOfSmallEditsResolvesAWideDocumentOnce` and `TestCombinedEditsDoWhatTheyWouldInTurn` in `internal/storage/store`, and `TestATransactionOfManySetsReadsAWideHashOnce` in `internal/server/resp`. The reproduction is `lab/bugs/testdata/batch-on-a-wide-document-stops-all-writes`.

## The review

The cause is bounded, and not gone. A batch that added 100 members to a set of 60,000, and counted each, held all writers for 6 s and then got 413. It used to succeed. The reproduction now ends with that batch.
What is left to try is to resolve only the fields that an edit names, and to keep the document's size and version up to date by difference. Combining also had [two faults of its own](bug-combined-batch-answers-with-another-version.md).
