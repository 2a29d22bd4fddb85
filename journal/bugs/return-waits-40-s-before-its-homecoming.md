# A small swarm can wait over 40 s after its links heal before it offers its backlogs, and so miss the minute

**Status:** open

**Rank:** 3, crash or hang

**Exposed:** It has shown in one simulated history, of four depots. The history ends before its audit.

**Found by:** history 4540 at `889feeb3`. The kind and rank are model-labelled.

## How it showed

The faults ended at 44 s, and the links were up within a second. Two depots rescued a ballot at 48 s. Nothing more was logged until one depot went offline at 87 s.
All four then offered their backlogs, and the homecoming had not committed when the minute ended.

## The cause

It has not been traced, and no fix has been tried.

## The test

`lab/sim/testdata/open.txt` expects that history to fail. It needs a reproduction that does not depend on a seed.
