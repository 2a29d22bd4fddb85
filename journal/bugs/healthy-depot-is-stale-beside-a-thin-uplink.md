# A healthy depot can be stale for over 10 s beside another's thin uplink

**Status:** open

**Rank:** 3, broken promise

**Exposed:** It takes a small swarm in which one depot writes more than its uplink carries. About one such simulated history in 150 has it. Nothing is lost.

**Found by:** seed 44 of `TestHistoriesWithAThinUplink` at `e1a0227b`. The kind and rank are model-labelled.

## How it showed

Of three depots, one had the thin uplink. Another turned stale at 51 s, and could fold the third's cut only at 60 s. The epoch that followed kept it stale past the 10 s that are allowed.

## The cause

Why it took 9 s to get that cut's changes is untraced. No fix has been tried.

## The test

`lab/bugs/testdata/healthy-depot-is-stale-beside-a-thin-uplink` plays histories until one fails, and is expected to fail.
