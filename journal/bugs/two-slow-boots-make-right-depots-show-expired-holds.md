# After two depots boot with equally slow clocks, holds show past their deadlines, at depots with right clocks too

**Status:** open

**Rank:** 3, wrong answer

**Exposed:** It takes two depots that boot 2 to 30 s slow together during an outage, and meet before they are corrected. Holds that were running then last longer by as much, and none ends early.

**Found by:** a model testing the fixes to clocks on real nodes. The kind and rank are model-labelled.

## How it showed

Promises: T1, B8, E12. Five seconds after a deadline, all five depots and a leaf showed the hold, and a claim got 412.

## The cause

Each of the two had seen the other's clock show its time, so both took their correction for [a leap of the swarm's time](one-slow-boot-makes-depots-show-expired-holds-and-spreads-to-right-clocks.md).
Before 9c69ae77 only they, and depots that rebooted later, had that grace. That commit has restarted depots and leaves take a grace over, so that they end no hold early, and so it spreads this one further.

## What has been tried

A leap counted only if most of the voters' clocks had shown the node's time. That passed the reproduction, and the tests of clocks in `internal/replica`.
It was left out because no node of a large swarm has most voters for neighbours. By reading, none would then note a real leap, and holds would end early, which is worse.

## What is left to try

That word could be passed on in heartbeats, as being sure of the time is. Or a leap could count only against the deadlines of writers that may have gone by the earlier time. A node would need to know which those are.

## The test

`lab/bugs/testdata/two-slow-boots-make-right-depots-show-expired-holds`, on real nodes, is expected to fail.
