# A healthy depot can be stale for over 10 s beside another's thin uplink

**Status:** open

**Rank:** 3, broken promise

**Exposed:** It takes a small swarm in which one depot writes more than its uplink carries. About one such simulated history in 150 has it. Nothing is lost.

**Found by:** seed 44 of `TestHistoriesWithAThinUplink` at `e1a0227b`. The kind and rank are model-labelled.

## How it showed

Of three depots, one had the thin uplink. Another turned stale at 51 s, and could fold the third's cut only at 60 s. The epoch that followed kept it stale past the 10 s that are allowed.

In a later history, of six depots, one turned stale 6 s before the end, and was falling further behind. It raised `lagging`.

## The cause

Why it took 9 s to get that cut's changes is untraced.

In the later one, the thin depot offered a run for each of its changes, of 8 kB. The other neighbours had those changes sooner, as a stream, and so held no such run.
The stale depot waited for each run from the thin one, for 7 s or more, and then took that depot for its source again (`hold` in `relay/backfill.go`).
It would stream from the others meanwhile only beside a run of over 256 KiB (`relay/shortcut.go`). No fix has been tried. One would be to go by how long a run has taken, and not by its size.

## The test

`lab/bugs/testdata/healthy-depot-is-stale-beside-a-thin-uplink` plays histories until one fails, and is expected to fail.
