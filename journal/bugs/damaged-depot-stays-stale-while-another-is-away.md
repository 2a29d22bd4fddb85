# A damaged depot can stay stale for over a minute while another is away, though it has all that its neighbours have

**Status:** fixed

**Rank:** 3, crash or hang

**Exposed:** It has shown in one simulated history, of four voters, where damage had taken some of that depot's writes. The history ends before its audit.

**Found by:** history 9413 at `889feeb3`. The kind and rank are model-labelled.

## How it showed

The faults ended with one depot away. The damaged depot lost both its links about 20 s later, and got them back.
After a minute the three had equal clocks, and the other two were current, but it was still `rejoining`.

## The cause

It was not stuck: its last changes came in the minute's last second. It had dropped its overlay, and was fetching hundreds of small runs over a geostationary path.

A source packs the next run of a long backlog before it is asked, but kept only one such *sequel* for each writer. Another neighbour, further on in the same backlog, took that over. The damaged depot then had to ask again, while its link stood idle.

## The fix

A writer now has a sequel for each chain of runs, up to one for each neighbour. Chains that meet become one.
With that switched on at the moment that its faults end, the history passes, but narrowly: in 57 s. Most of that is the simulator's runs of 256 bytes, and two lost links, on a geostationary path.

The cost: up to 4 MiB may be packed ahead for each such neighbour, within the same bound for the whole node. It was not timed.

## The test

`TestRunsArePackedAheadForEachOfTwoNeighboursThatAreFarApart`, in `internal/protocol/relay`.
