# A depot whose clock is right takes the time of two slow neighbours, and is sure of it

**Status:** fixed

**Rank:** 2, lost data

**Exposed:** It takes two depots that lose their power together, and a third that is in touch with those and with nobody else.

## How it showed

A review of [the fix for slow depots that bear each other out](slow-depots-bear-each-other-out.md) looked at the third depot in that fix's test. It went by a time that was ten minutes slow, and called it sure. So its deadlines were too early, were not marked as unsure, and were never postponed.

## The cause

To be outvoted counted as having the time checked, whoever the neighbours were. And a node that had once been sure stayed so, however far its time was put back afterwards. That also caught a slow depot which took the right time from its first neighbour, and went back to its own on meeting its slow partner.

## The fix

The time that a node takes from its neighbours must be borne out in the same way as its own. If they put it back, and do not bear it out, the node is unsure again, and postpones its deadlines when it learns better.

Three depots that were all slow [could still believe each other](slow-depots-that-meet-no-right-clock-believe-each-other.md), which has been fixed since.

## What it cost

A depot with a fast clock and few neighbours may be unsure until it meets more. Its expired documents then stay in the snapshot for longer.

## The test

`TestADepotThatSlowOnesOutvoteIsNotSureOfTheirTime` in `internal/replica`.
