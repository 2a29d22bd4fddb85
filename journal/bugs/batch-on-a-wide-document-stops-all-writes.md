# One batch of small patches to a wide document can stop every write at its depot for seconds, or be refused

**Status:** fixed

**Rank:** 2, crash or hang

**Exposed:** It took a batch with hundreds of edits of documents that have thousands of fields.

## How it showed

Behind a batch that added 1,000 members to a set of 60,000, a small write to another key waited 16 to 24 s.

## The cause

Every edit resolved its whole document, under the lock that all writers need.

## The fix

A write that has resolved 32 MiB of entries, which takes some tenths of a second, leaves the queue. It is drafted again on its client's goroutine with no lock, and comes back only to be logged (`store/aside.go`). Its keys are reserved meanwhile, so this node's other writes to them wait, and all others go on.
Entries name their change, so the draft leaves some change numbers free for the writes that overtake it, and starts again with eight times as many if they run out. A pipeline of small writes goes to the back of the queue after the same amount of work.

A batch's patches and increments of one wide document are also combined into one edit, wherever that does just what they would do in turn. So the usual such batch is quick too.

A bound on the work was tried first, at two million entries and then at eight. It refused batches that used to succeed, and is gone.

## What it cost

A slow write does its first part twice, and more if it is overtaken. One that was overtaken leaves change numbers unused: about a thousand, or up to eight times as many as overtook it. Figures that count changes [leave them out](skipped-change-numbers-are-counted-as-writes.md).
One write is drafted aside at a time. Other slow writes wait for it, as do withdrawals and the closing of totals before a compaction.
Edits that cannot be combined, such as those with a `ttl`, still cost their own client as much as they would one by one: 20 to 100 ms each on 60,000 fields.
On three real nodes, small writes beside such batches waited at most 0.3 s. Logging and showing a write still takes the lock: 1.9 s for the largest batch, of two million fields.

## The test

In `internal/storage/store`: `TestASlowWriteHoldsUpOnlyTheWritesToItsKeys` and the others in `aside_test.go`, `TestPatchesAndIncrementsInTurnResolveAWideDocumentOnce`, and `TestCombiningChangesNoOutcomeOfAHistory`.

## The review

A review of the first fix, which only combined and bounded, found that 100 patches and 100 increments in turn held all writers for 6 s and then got 413. The reproduction now ends with that batch. Combining also had [two faults of its own](combined-batch-answers-with-another-version.md).

A review of drafting aside played random histories in which every batch skips numbers, while its depot writes, hears peers and changes its epoch (`TestWhatHappensDuringASlowWriteMightAsWellHappenBeforeOrAfterIt`). The skipped numbers changed no outcome.
But a draft could outlast [its clock](slow-write-keeps-a-corrected-clock.md), [its document](slow-write-edits-a-document-that-has-gone.md), [its condition](slow-claim-is-told-that-its-condition-holds.md) and [its store](store-closes-beneath-a-slow-write.md), and [held up rebuttals](rebuttal-waits-for-a-slow-write.md).
Of 2,000 histories with combining, four differed from their plain twins, and only in the quarantine: by an entry's reason, or by a removal that was not listed.
