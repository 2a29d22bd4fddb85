# A fleet of 3,000 sites

2027-01-10

**Status:** not yet run.

**Summary:** the questions that only 3,000 sites can answer.

## The question

This was written before the run.

[The fleet's benchmark](884-a-benchmark-of-a-fleet.md) has run only on one machine, with a small share of the sites. That cannot show:

1. whether 30 hubs carry 100 depots and 2,870 ships, with every request answered and a clean audit;
2. what a hub spends on so many leaves, in processor time and memory, and what a ship's link carries;
3. how long ships take to be level when many return at once, and what holds the last.
