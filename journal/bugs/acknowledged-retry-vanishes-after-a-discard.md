# An acknowledged retry vanished if another depot discarded the entry and an epoch passed

**Status:** fixed

**Rank:** 1, lost data

**Exposed:** It could happen if operators at two depots that were out of touch retried and discarded the same quarantine entry.

## How it showed

A cut-off depot retried an entry and showed the document. The majority discarded the entry and compacted. After the return the document was gone, and nothing was listed. Without the epoch the retry stood.

## The cause

A retry fell whenever the snapshot no longer had its entry, and a retry that falls is taken for a repeat and is not listed. But absence does not say whether the entry was retried, discarded, or replaced by its own writer. The discard of an orphan also claimed its entry, and so ousted a retry even with no epoch.

## The fix

A retry now falls only on evidence. A snapshot keeps the `Settle` of every retry, so a repeat meets the first however late it comes. Any other retry stands, as it would without the epoch.
An entry that was an orphan, or a lost claim that was not final, may have landed after all. Its retry stands only if the snapshot shows that the entry was discarded, so those discards leave a mark too. A discard claims nothing any more, and a retry no longer falls with a conditional delete that it merely followed.

Listing every retry that falls was considered. It would list each true repeat, and retrying that would count its increments twice.
The model no longer lets a discard, or a write that replaced the values, make a retry void.
A race of two retries and a discard is left, as [a bug of its own](longer-retry-falls-to-a-shorter-one.md).

A review found another remnant, which is [open](retry-falls-with-its-cause-beside-a-discard.md): the retry falls with the claim that had quarantined its entry. Retries of a claim that lost to two rivals stood.

## What it cost

Space. A snapshot keeps for good one entry of about 40 bytes for each retry, and for each discarded lost claim or orphan that had increments. Of other such discards it keeps one for each key and writer. Their keys stay in the snapshot even when the document is gone, and such a document takes the fold's long way.
The formats of `Settle` and of a transaction's record changed.

## The test

`TestARetryStandsThoughItsEntryHasGone` in `internal/crdt`, and `TestTales` in `lab/sim`.
