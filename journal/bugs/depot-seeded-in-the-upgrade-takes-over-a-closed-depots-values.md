# A new depot that is seeded from the backup of a depot on `450e2491` takes over that one's superseded values once it is closed, and its clients' writes destroy them

**Status:** fixed

**Rank:** 2, lost data

**Exposed:** It takes plain use during the upgrade from `450e2491`: open a depot from the backup of one that is still on that release, and then close the old one without upgrading it.

**Found by:** a model testing lists and upgrades on real nodes. The kind and rank are model-labelled.

## How it showed

The two depots ran side by side. Once the old one was removed, the new one listed its five superseded values as its own, and a patch there destroyed one. That breaks K1, Q11 and BK3. It showed in 4 runs of 4.

## The cause

A folder that came from another depot makes this one its heir when it is removed, unless that depot has answered since. `Aside.inherit` counted only the answer to a probe, which `450e2491` never gives.

## The fix

The node also asks that depot for one value in the old release's own protocol, every 5 s and at `status --wait`, until it has answered (`Aside.CheckFormerOwner`).

To go by the roster's `in_touch` was rejected. A depot that is renamed and started at once may still find its old name in touch, and would then not inherit its own values.

## What it cost

One small request, to one depot, however many there are.

## The test

`TestAFolderIsNoLongerThatOfAnOldDepotWhichAnswers` in `internal/protocol/aside`. `lab/bugs/testdata/depot-seeded-in-the-upgrade-takes-over-a-closed-depots-values` stages it on real nodes.
