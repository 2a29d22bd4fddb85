# A depot that is restored during the upgrade from 450e2491 never passes `status --wait`

**Status:** fixed

**Rank:** 3, crash or hang

**Exposed:** It took an upgraded depot that was restored from an old backup, while a depot with superseded values had yet to be upgraded. The node served, and lost nothing.

**Found by:** a model testing upgrades on real nodes. The kind and rank are model-labelled.

## How it showed

The command waited for "the superseded lists of depot2" until that depot was upgraded, in 5 of 5 runs. An alarm said that depot2 might have the only copy, though two old depots had the list.

## The cause

A list from an old backup always counted as one that no other disk had. Only another upgraded depot could then give it a second copy.

## The fix

Another depot's list from a backup is carried over as a keeper's copy is, if the swarm's settings show a copy that goes as far. It then counts as safe once an old depot says that it still has that. On that word, a segment of it that went with the lost disk raises no alarm either.
It costs one read of the settings at the first start. An empty disk still has the alarm until that list's owner is upgraded, since it does lack the values.

## The test

`lab/bugs/testdata/upgraded-depot-that-is-restored-mid-upgrade-never-passes-status-wait` stages it on real nodes. It needs the old program, so there is no test beside the code.
