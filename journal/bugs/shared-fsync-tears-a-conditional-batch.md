# A batch with a condition was torn if it shared an fsync with the write that created its document

**Status:** fixed

**Rank:** 2, broken promise

**Exposed:** It was rare, and most likely at a busy depot that was catching up.

## How it showed

The batch's claim on a crane stood, while its edit of a booking lost with that booking's creation.

## The cause

A write was made by verdicts that lacked the node's latest transactions: those of its own group, or all that came during a peer's judgement. So a creation that could never fall passed for one that could, and the batch did not defend it.

## The fix

Each write is judged on a fork of the replay as it is staged (`stage.rehearse`), so the next one in the group sees exact verdicts. The other case went with [the rival batches](rival-batches-both-show-in-part.md).

The swarm's simulator has one thread, and still commits one write at a time. Random histories of three real stores, played with shared fsyncs and without, stand in for it.

## What it cost

Each local transaction is judged twice.

## The test

`TestABatchStandsWholeHoweverItIsCommitted` and `TestWritesThatShareAnFsyncDoWhatTheyWouldAlone`, in `internal/storage/store`.
