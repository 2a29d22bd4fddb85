# The return on 600 nodes, after the collapse

2027-01-10

**Status:** not yet run.

**Summary:** the questions that only 600 nodes can answer.

## The question

This was written before the runs.

[The last run](910-the-return-on-600-and-1000-nodes.md) of `scatter` collapsed, and had no audit. Since then two dear mechanisms [are off](961-where-a-stayers-core-went.md), a node that lags keeps its sources, live traffic costs less, and a failed table [no longer sends all runs row by row](1020-runs-that-went-row-by-row.md).
Each was measured on at most a few dozen nodes. One machine cannot show:

1. whether 600 real writers now carry `scatter` through its return, with every request answered and **a clean audit**;
2. how long that return takes, and which step holds it (269 s, and 186 before that; the limit is 32, and the target 60);
3. whether all can fold the compaction that follows it, with 600 writing (187 s, and then never; the target is 60);
4. whether `freight` has lost its slow third (68 s on 600; the limit is 10, and the target 20);
5. if there is time, how soon `freight` is level when it heals late, and a third of the returning nodes are killed (the target is 10 s after the last restart).
