# Two depots that retry by filter at once can leave a field with its older value

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** It takes retries by filter at two depots that are out of touch, and hold different entries for one field; the later value is listed as a conflict.

## How it showed

One depot had only a field's new value in quarantine, and another only the old one. The second retried later, and so the old value showed. The runbook says that a retry by filter leaves the latest.

## The cause

A retry in bulk gives way to the later values that it knows to have been retried. Two copies that did not see each other are ranked by the times of their retries.

## The fix

A read asks of each copy that was made in bulk what its retry asked: has a later value been retried in its place? If so, the copy loses to any rival, and is listed as a conflict (`outdatedCopies` in `crdt/retry_order.go`).
That holds between values, objects and increments alike, and a value that its successor had seen counts as the older, whatever the clocks said.

Giving the copy its original's timestamp was considered and dropped. It would also have changed how a retry fares against plain writes, and against increments that were retried singly.

## What it cost

Resolving a document that has had several retries, one of them in bulk, goes through its notes once more. No format changed.

## The test

`TestTwoRetriesInBulkShowTheLaterValue` in `internal/crdt`. `TestRetriesInBulkGiveWhatTheWritesWouldHave` now lets two operators retry one field, which failed 3 of its 150 stories before, and none of 6,000 after.
The reproduction is `lab/bugs/testdata/two-bulk-retries-show-the-older-value` (at `ad775b05`).
