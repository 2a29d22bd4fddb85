# A depot on a new disk raises `join_blocked` in any fetch of over 30 s, though nothing blocks it

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** Any depot that has ever written, and whose disk is replaced, if its epoch takes over 30 s to fetch.

**Found by:** a model trying slow links on real nodes. The kind and rank are model-labelled.

## How it showed

A snapshot of 7 MB took a minute at 1 Mbit/s. From 30 s on, the alarm said that the node waited for writes that another depot knew of, and advised a restart with `--join-without-majority`.

## The cause

The node does lack its own earlier writes until it has the epoch, and the alarm counted from the start of the join.

## The fix

Only time in which the node is not on its way to an epoch counts, and the alarm is silent while it is. That time adds up, so frequent epochs cannot hide a join that is really blocked.
To ask only for a manifest would have raised the alarm for a moment after a long fetch, while the writes beyond the cut came, and throughout the fetch of a restored disk.

## The test

`TestAnEmptyDiskRaisesNoAlarmWhileItsFetchGoesWell` in `internal/replica`.
