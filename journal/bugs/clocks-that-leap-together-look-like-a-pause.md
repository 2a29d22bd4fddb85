# When most clocks leap ahead together, a `ttl` can end early, or late

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** It takes most voters' clocks being set forward together, or all their machines being paused together. After a setting, a document reads as absent until its depot has put it off: for some seconds, or for good if that depot reboots meanwhile or stays away for an epoch. It is kept as lapsed. After a pause, holds last that much longer.

## The two histories

Three depots agree on the time, and C takes a booking for half an hour. A minute later every wall clock moves on by an hour, and no steady clock does.

1. They had been an hour slow since they booted, and were set. The booking is live.
2. They are virtual machines on one host, which paused them for an hour, and then set their clocks. The booking has expired.

Every clock, frame and disk is the same in both, whether C is in touch or cut off. With a reboot in place of the pause, the second is a power cut.

## What was done at first

The first is far likelier of running depots at different sites, so a depot [puts its deadlines off](../266-a-ttl-keeps-its-length.md). The second is far likelier across a reboot, so there it does not.

Until C has acted, the others answer as for the second. They could guess for it, but would then have to write to every other depot's documents, and race those depots' renewals. That would trade one history's wrong answer for the other's, and was not built.

## The fix

Every node that saw the leap errs late. It shows a document from before it for all of its `ttl`, and keeps the time of the epochs that it proposes short of that deadline. It writes nothing, so it races no renewal. See [journal 450](../450-a-grace-for-time-in-doubt.md).
[A node that did not see the leap](node-that-missed-a-leap-ends-a-ttl-early.md) still goes by the deadline as it was written.

## The test

`TestAHoldKeepsItsLengthWhenClocksAreSetWhileItsDepotIsAway` in `internal/replica`.
