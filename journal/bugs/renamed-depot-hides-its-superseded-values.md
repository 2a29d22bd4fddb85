# A removed depot that returned under a new name set its own superseded values aside, and no node listed them any more

**Status:** fixed

**Rank:** 2, lost data

**Exposed:** A depot that was removed while it was away, and was brought back under a new name, if its list had no copy.

## How it showed

After the rename no node listed the value under either name. It lay in a folder that no command reads.

## The cause

A list with another owner's name was taken for part of a copied folder, and was renamed with only a line in the log.

## The fix

Nothing is set aside any more. Such a list becomes a copy of its owner's, and the swarm is told of it. If the roster says that the owner has been removed, the values also join this depot's list, so its reads go on showing them.

## What it cost

The values are listed under both names. A node on another depot's folder refuses to start if its disk is too full to make that copy.

## The test

`TestARenamedDepotKeepsItsSupersededValues` in `internal/daemon/node`.

At first a node that was current before it had read of the old name's removal left the list as a mere copy. It now waits for the roster, or for the owner's own answer.
