# The homecoming on 600 nodes

**Status:** under way.

## Questions that one machine cannot answer

1. Does a homecoming end at all on 600 real nodes, and which step takes the time when neither bytes nor folds do? One machine runs 60 nodes, where a returner dials 8 folders and gossip is fresh.
2. With backlogs of the real size, a core for each node and links that are full, how near to the uplinks' limit does a candidate spread when only the folders have it? On one machine 60 nodes share 24 cores, and each is within two hops of every folder.
3. Do a split, a region, and flapping links with kills each end by a homecoming, with backlogs of the real size? Each takes 48 nodes, which is more than the cores to hand.
4. With all of that mended, do a return, a split, and flapping links with kills each end by one homecoming on 600 nodes?
