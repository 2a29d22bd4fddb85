# Restoring a depot from a backup brings back its superseded values that were since discarded, retried or written over

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** Any depot that was restored from a backup, or put back to an old disk, after some of its superseded values had been settled.

**Found by:** a tester of the operator's tools, on real nodes

## How it showed

A depot's superseded values were settled after the nightly backup, and the depot was then restored by the runbook, with no fault. All of them were listed again. A retry by filter wrote them over newer values, and brought a deleted document back.

## The cause

The depot took the backup's values into its list, and from its keepers it only ever fetched more. A keeper deleted a settled value from its copy and kept no trace of it, so nothing said that the value had gone.

## The fix

A copy keeps the record that a value has left, as the owner's list does, and that record travels wherever values do: to a new keeper, into a backup, and back to the owner. It takes away only the value that the same change wrote. So nothing is dropped merely because a copy lacks it.

A depot compares its list with every keeper of each earlier edition, even if it lacks no value, and takes over what operators discarded there while it was down (`superseded/earlier.go`). It remembers the keepers that are away, and asks them when they return.
Until those in touch have been asked, an operator's request for the list waits and `status --wait` does not return. An operator's discard now goes to the keepers within seconds, where it waited for up to a minute. `status --wait` also waits until one keeper has heard of all that has left the list.

Where no disk in touch knows that a value was settled, it is listed again, which is the safe side. That is so while all the keepers are away, if the backup is over 30 days old, or if the value was written over in the last minute of a disk that was then lost. Those cases are [an open bug](settled-superseded-value-is-listed-again.md).

## What it cost

About 100 bytes in each copy and backup for each settled value, for 30 days. Two more questions to each keeper when a list takes a new edition, and the list once more from a keeper that is ahead of the backup. The requests between depots have a new `op`, `settle`.

## The test

`TestARestoreLeavesSettledValuesSettled` and the three after it, in `internal/daemon/node/settled_test.go`.
