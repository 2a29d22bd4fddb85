# At a depot whose disk hangs in its syncs, a request to compact is still not answered, though `disk_failed` is raised

**Status:** fixed

**Rank:** 1, crash or hang

**Exposed:** It takes an ordinary fault.

**Found by:** a model testing the fixes to hung disks, ballots and erasure on real nodes. The kind and rank are model-labelled.

## How it showed

Takes: an ordinary fault; a disk that hangs while the page cache still takes appends.
Promise: E5, a compaction answers 200 or 503.
Expected: an answer soon after the alarm. Got: none in 60 s, nor in 150. If nobody writes meanwhile there is no alarm either.

With --control the disk does not hang. It needs strace.

## The cause

the fix of hung-disk-hangs-requests-for-other-depots-zones is incomplete. watchDisk (internal/daemon/node/hung.go) shuts the gate only
if the loop stands still. Here it turns, since syncs are jobs, and the request waits for those (expireAfterDecision, internal/protocol/compact/requests.go).

## The fix

While the store knows its disk to be hung, the loop refuses every request to compact, as `disk_failed`. The saving of a vote is now timed like the log, so a voter finds that out though nobody writes.
A depot with no vote, where nobody writes, still answers only once its fold has had its five minutes.

The cost is one look at the unfinished calls in each tick. It was not measured.

## The test

`TestARequestToCompactIsRefusedOnceTheDiskHasHung`, in `internal/replica`.
`lab/bugs/testdata/compaction-still-hangs-on-a-hung-disk` stages it on real nodes.
