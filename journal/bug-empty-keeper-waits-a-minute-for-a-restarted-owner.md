# A depot with a new disk stays stale for a minute, if it keeps the superseded values of one that has just restarted

**Status:** open

**Rank:** 3, broken promise

**Exposed:** It takes an owner that restarts while one of its keepers is away, and another keeper with an empty disk, as after a refounding. That depot answers, marked stale, and is current after about a minute. Nothing is lost.

**Found by:** a tester's lead.

## How it showed

On real nodes it was `fetching superseded values` for 61 s. With nobody else restarted or away, it was current in 2 s.

## The cause

An owner that has restarted may be an old copy, so it sends its list to nobody until all its keepers have said how much they have, or it has waited a minute for them. A keeper fetches from a fellow only while the owner is out of touch.

## What is left to try

No fix has been tried. The keeper could fetch from a fellow whenever the owner has sent nothing for some seconds. The owner's pages and the fellow's could then arrive together, which nothing allows for today.

## The test

`lab/bugs/testdata/empty-keeper-waits-a-minute-for-a-restarted-owner`, on real nodes, is expected to fail.
