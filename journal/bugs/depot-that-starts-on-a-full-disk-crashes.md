# A depot that started on a full disk crashed, if its swarm had ever removed a member

**Status:** fixed

**Rank:** 2, crash or hang

**Exposed:** It took a start on a disk that takes no writes, and then a removed member on the roster, or a neighbour that asked for a copy.

**Found by:** the simulator, in history 5833 at `0ff9444`.

## How it showed

The node should have served reads. It panicked as it read its roster.

## The cause

A store that is opened on such a disk has no log yet, and `Store.Sync` assumed one. [The fix for vanishing removals](acknowledged-removal-vanishes-with-its-remover.md) began to sync before acting on a removal, which a start does too. A question about copies could already reach the same line.

## The fix

With no log, `Sync` returns the disk's failure.

## What it cost

Nothing.

## The test

`TestADepotThatKnowsOfARemovalStartsOnAFullDisk` in `internal/replica`.
