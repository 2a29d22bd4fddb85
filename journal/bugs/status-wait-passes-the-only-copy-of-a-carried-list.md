# During an upgrade, `status --wait` passes a disk that has the only copy of its superseded values, and replacing it loses them

**Status:** fixed

**Rank:** 1, lost data

**Exposed:** It takes an ordinary fault. While any member is on 450e2491, an upgraded depot counts its carried superseded list as copied even after its only old keeper is closed: no alarm, unshared 0, status --wait exits 0, and replacing its disk by the runbook loses every value.

**Found by:** a model testing copies, lists and retries on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promises: D16 (docs/runbooks/lost-disk.md#it-is-gone-or-is-to-be-replaced): once `status --wait` returns, all that the node had is on another disk, so
destroying its disk loses nothing. K4: a list is copied again if a copy goes, with an alarm until then. U5: no superseded value is lost while both releases run.

What a user does: on 450e2491, depot0 loses 20 races while depot2 is away, so its list is copied to depot1 alone. depot0 is upgraded, and depot2 returns.
depot1 is closed by the runbook (`status --wait`, `members remove`). Then depot0's disk is replaced by the runbook, and depot2 is upgraded.
Expected: depot0 has an alarm, counts the values as unshared, and `status --wait` does not return there, as when an upgraded depot has new values of its own.
Got: no alarm, `unshared` all zero, and exit 0. All 20 values are then gone from every disk.

With --control depot0 stays on the old release until its disk is replaced. Shown in 3 runs of 3, one with --slowly, which waits 75 s after the closing.

## The cause

internal/protocol/aside/assessment.go, assess: `case a.isAlone(), e.stage == carried && upgrading` takes a carried segment for copied for as long as
any member is on the old release, without asking whether any old keeper still has its copy, or is still a member. Nothing makes a new copy at an old depot.

## The fix

A carried list counts as copied only while a keeper on the old release says that it has it (`oldlist.Peers.CheckCopies`). That is asked every 5 s, and afresh for `status --wait`. If all those keepers have been removed there is an alarm.
So `status --wait` at the only upgraded depot now waits while its old keepers are away.

## How it ended

Only a swarm in which `450e2491` ran beside a later program could meet it. That is no longer offered ([630](../630-one-release-beside-this.md)), so its reproduction has gone.
