# A depot that has yet to be upgraded can show an offline, upgraded depot's superseded values as they were at its upgrade

**Status:** open

**Rank:** 2, wrong answer

**Exposed:** An operator who, during the upgrade from 450e2491, asks a depot on that release for the superseded values of an upgraded depot that is offline, or takes a backup there. Values that have been settled since can be listed, and newer ones are missing. Nothing is lost: ask an upgraded depot.

## The cause

While an owner is away, the old release reads any whole copy of its list, and nearest first. An old keeper's copy stops at the owner's upgrade, and the swarm's settings still call that whole. The old release knows nothing of marks or segments.
Its backup reads the same copies. [Journal 179](179-lists-while-two-releases-run.md) has what does work across the releases.

## What would remove it

An upgraded owner could raise its edition's serial number in the settings once its list changes. Old keepers' copies would then be short, and be refused. But those depots would raise alarms of a lost copy, and fetch the list again at each change. That was not tried.

It could instead announce a second edition that only it keeps. The old release would then have no whole copy, and refuse the list while the owner is away. That was written and taken out: an old depot must be able to list and settle an absent, upgraded depot's values, as `TestListsAreWholeAtEveryDepotThroughAnUpgrade` requires.

So a fix needs two parts. Each value that is settled must be posted as a notice, which the old release already leaves out. And the second edition must be announced only when notices cannot tell the change: values were added, or the notices are full.
It ends when the last depot is upgraded.

## The test

`lab/bugs/testdata/old-release-shows-an-upgraded-depots-earlier-list`, which is expected to fail.
