# A depot that has yet to be upgraded can show an offline, upgraded depot's superseded values as they were at its upgrade

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** An operator who, during the upgrade from 450e2491, asks a depot on that release for the superseded values of an upgraded depot that is offline, or takes a backup there. Values that have been settled since can be listed, and newer ones are missing. Nothing is lost: ask an upgraded depot.

## The cause

While an owner is away, the old release reads any whole copy of its list, and nearest first. An old keeper's copy stops at the owner's upgrade, and the swarm's settings still call that whole. The old release knows nothing of marks or segments.
Its backup reads the same copies. [Journal 179](../179-lists-while-two-releases-run.md) has what does work across the releases.

## What was tried

An upgraded owner could raise its edition's serial number in the settings once its list changes. Old keepers' copies would then be short, and be refused. But those depots would raise alarms of a lost copy, and fetch the list again at each change. That was not tried.

It could instead announce a second edition that only it keeps. The old release would then have no whole copy, and refuse the list while the owner is away. That was written and taken out: an old depot must be able to list and settle an absent, upgraded depot's values, as `TestListsAreWholeAtEveryDepotThroughAnUpgrade` requires.

## The fix

It has two parts. While any member runs the old release, each value that is settled is posted as a notice, which that release already leaves out. A discard or retry posts its own. For a write over a value, the owner looks at its marks every 5 s, much as the old release told its keepers a moment later. It folds no mark until then.

The second edition is announced only when notices cannot tell the change: before a value is added, or when the notices are full, at about 500. An old depot then refuses the list while its owner is away, and its backup says that it lacks some.

A backup from an old depot has no segments. So this release refuses an upgraded depot's list if it opens such a backup alone. Take backups at an upgraded depot.

## The test

`TestAnOldDepotShowsAnAbsentUpgradedDepotsListAsItIsOrNotAtAll` in `e2e`, with the real 450e2491.
