# A depot dropped its copy of another's superseded values by its own `--keep-superseded`, and the owner never sent them again

**Status:** fixed

**Rank:** 2, lost data

**Exposed:** A swarm whose depots had very different settings of `--keep-superseded`, or in which a depot was switched off for 60 days.

## How it showed

Three days after 100 values were copied, their owner's disk was replaced, and it got none of them back.

## The cause

The keeper deleted each record at twice its own setting, and went on saying that the copy was complete.

## The fix

Each visit says how long the owner keeps values. A copy goes only as a whole, with its progress first, once that time has passed since the last visit and either its owner has been removed or the swarm no longer names it.

## What it cost

The copy of a depot that is switched off stays until that depot returns or is removed.

## The test

`TestACopyOutlastsItsKeepersOwnValues` in `internal/daemon/superseded`.
