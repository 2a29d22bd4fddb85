# 600 nodes again

2027-01-10

**Status:** the question, written before the runs.

## The question

Since [`507aa630`](650-where-the-time-goes.md), busy documents are kept as tables, one scheduler sends all bulk data, light backlogs leave during the fetch, and commits overlap.
One machine cannot show whether 600 real writers now carry `scatter` through a compaction and a return without collapse.
Nor can it show whether `freight` (28.0 s, with a limit of 10 and a target of 20) got faster or slower.
