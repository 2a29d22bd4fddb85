# One increment counts twice at a node that lost its disk, if its clock is put forward and it restarts before the repeat comes

**Status:** open

**Rank:** 2, wrong answer

**Exposed:** It takes a lost answer, a lost disk, a step of the clock and a second start, all within one call's retries.

**Found by:** a model mending [a bug of the same kind](client-counts-twice-at-a-new-disk-that-has-restarted.md). The kind and rank are model-labelled.

## How it showed

A new disk dated itself by a clock that was an hour slow. After the next start it took the repeat, where it should have answered `keys_lost`.

## The cause

`dateDisk` (`internal/daemon/node/keysfrom.go`) tells the disk's age by the machine's clock across a restart.

## What is left to try

No fix has been tried. The file could hold the node's running time on this disk, saved until that passes a key's lifetime.

## The test

`lab/bugs/testdata/client-counts-twice-at-a-new-disk-whose-clock-was-put-forward` stages it on nodes in one process. A test may not set the machine's clock, so it writes the date that a slow one would have.
