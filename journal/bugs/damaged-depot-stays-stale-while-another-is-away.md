# A damaged depot can stay stale for over a minute while another is away, though it has all that its neighbours have

**Status:** open

**Rank:** 3, crash or hang

**Exposed:** It has shown in one simulated history, of four voters, where damage had taken some of that depot's writes. The history ends before its audit.

**Found by:** history 9413 at `889feeb3`. The kind and rank are model-labelled.

## How it showed

The faults ended with one depot away. The damaged depot lost both its links about 20 s later, and got them back.
After a minute the three had equal clocks, and the other two were current, but it was still `rejoining`.

## The cause

It has not been traced, and no fix has been tried.

## The test

`lab/sim/testdata/open.txt` expects that history to fail. It needs a reproduction that does not depend on a seed.
