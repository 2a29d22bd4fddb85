# A returning depot said `current` before it had sent its backlog, so the runbook for replacing a disk lost the whole outage

**Status:** fixed

**Rank:** 1, lost data

**Exposed:** Anyone who replaced a disk, or retired a machine, straight after an outage.

## How it showed

`tideline status --wait` returned while 20,000 acknowledged writes were still on their way out. The rest of the runbook then lost all of them, with no alarm.

## The cause

`current` says only that a node has received everything. The count of what it had not sent was in the metrics alone, and nothing waited for it.

## The fix

The status has `unshared`, which `tideline status` prints as `only here`. It counts the node's own changes, other depots' that no neighbour holds, and superseded values. It names the lists that may have one copy.
It also says how old the oldest unshared change can be. `status --wait` goes by that age, since the count never falls to zero at a busy depot.
The runbooks for replacing, restoring and closing a depot all wait first, and are run as scripts with no pauses. A node that stops with unshared data says so in its log.

An epoch no longer counts as a second copy where it has a single voter, since no other depot need have it.

## What it cost

`status --wait` takes as long as the upload, and 200 ms more. It does not return at a sole voter while all the other depots are away. In a swarm of one it waits for nothing.

## The test

`TestStatusWaitsUntilNothingExistsOnlyThere` in `internal/cli`, and `TestANodeSaysSinceWhenItsChangesHaveBeenUnshared` in `internal/replica`.

A review saw both tests fail with the key lines undone. It found that the wait [still counted a disk that had gone, or had not synced](handover-counts-a-disk-that-has-gone.md), which is fixed too.
