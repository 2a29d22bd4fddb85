# One increment counts twice at a node that lost its disk, if its clock is put forward and it restarts before the repeat comes

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** It takes a lost answer, a lost disk, a step of the clock and a second start, all within one call's retries.

**Found by:** a model mending [a bug of the same kind](client-counts-twice-at-a-new-disk-that-has-restarted.md). The kind and rank are model-labelled.

## How it showed

A new disk dated itself by a clock that was an hour slow. After the next start it took the repeat, where it should have answered `keys_lost`.

## The cause

`dateDisk` told the disk's age by the machine's clock across a restart.

## The fix

The age goes by the machine's uptime, and its file is removed once it passes a key's lifetime. A reboot adds nothing, nor does any restart on a system that tells no uptime.
So in a disk's first ten minutes, a repeat that spans one of those may get `keys_lost` needlessly.

## The test

`TestADisksAgeDoesNotGoByTheTimeOfDay`, in `internal/daemon/node`. It replaces the reproduction, which wrote a date into a file that no longer has one.
