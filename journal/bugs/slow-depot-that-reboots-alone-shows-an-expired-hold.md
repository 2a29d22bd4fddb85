# A slow depot that reboots cut off shows an expired hold again

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** It took a slow clock that was not mended, a reboot while cut off, and an expired document that no epoch had taken. Nothing was lost.

**Found by:** a tester who attacked the fix for [two fast clocks of five](two-fast-clocks-of-five-destroy-live-documents.md), on real nodes.

## How it showed

A depot with a slow clock read a hold as absent, by its neighbours' time. It rebooted with no link, showed the hold as final, and accepted a renewal.

## The cause

A node that starts alone believes a wall clock that is past its epoch's time, even if that is behind its own record of how long it ran. That is older than the fix, and used to end with the next epoch. Now it outlasts any epoch whose time the slow clock has held back.

## The fix

The record already says when the node was last sure of the time. In a swarm of three voters or more, a node now never starts behind that, just as it never starts behind its epoch.

## What it cost

A depot that was sure of a fast time, and reboots alone with its clock mended, goes by the fast time until it meets a neighbour. It is stale meanwhile, and has its alarm.

## The test

`TestASlowDepotThatRebootsAloneShowsNoExpiredHold` in `internal/replica`.
