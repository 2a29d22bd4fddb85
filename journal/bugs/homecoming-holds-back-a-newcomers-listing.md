# A newcomer that offers its first changes for a homecoming does not finish joining until that is over

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** It takes `--homecoming`, and a new or empty disk that joins while a homecoming is due, or with `--homecoming-rows` set very low. The depot serves meanwhile, and nothing is lost.

## How it showed

In history 3003, five depots on geostationary links had not all joined after 60 s, with no fault. Histories 7172, 8080 and 8236 are alike. The simulator calls a homecoming for a single row.
In 7373 four empty disks set off two in a row once the faults had ended, and the swarm just missed its 60 s to converge.

## The cause

A newcomer has never been current, so it passes for a returner as soon as it may serve. Once it has offered its backlog it holds back its runs. Its listing as a full member is among those changes, and it has joined only when a neighbour has that.
In 3003 one depot just missed a homecoming of 17 s, and then held its runs for 20 s more in its own.

## The fix

A depot now offers nothing until it has joined.

## The test

`TestANewcomerJoinsWithoutWaitingForAHomecoming` in `lab/sim`.
