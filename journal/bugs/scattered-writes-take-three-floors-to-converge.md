# When depots write one another's keys, a large return can take over 60 s, though the links need less

**Status:** open

**Rank:** 1, broken promise

**Exposed:** Swarms in which many depots write the same documents during an outage miss the 60 s to converge, though nothing is lost.

## How it showed

With a third of 12 depots away for three hours on the workload `scatter`, and writes stopped at the heal, the digests were equal after 84 s. The net change needed 28.

## The cause

Each returning depot sends its own last value of each field, so the bytes grow with the number of those depots and not with the net change. None may leave until its depot has fetched the epoch.
At full size a sift also ran for 35 s, and was then thrown away for its size.

## The fix

A homecoming now merges the backlogs by key range before they spread, as [entry 115](../115-where-scatter-goes.md) proposed. That is not enough: 600 nodes took 167 s, where the links need 32.
[Entry 1070](../1070-the-return-on-600-nodes-after-the-collapse.md#what-stands-in-the-way) has what stands in the way.

## What it cost

Nothing yet.

## The test

The reproduction, which is expected to fail. Its small version counts bytes in a simulated swarm.
