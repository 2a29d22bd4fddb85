# The fleet calls an absent ship current for a moment when its hub restarts

**Status:** open

**Rank:** 3, wrong answer

**Exposed:** Only if the ship was last heard under 55 s before its hub is back. It lasted up to a second in a small swarm, and `last_heard` stays right.

## How it showed
On real nodes ([journal 940](../940-files-ships-and-the-fleet-from-outside.md)), a ship went from `away` to `current` and back while its hub restarted.

## The cause
A ship is away while its hub is. Once the hub is in touch, its old row, which says that the ship is linked, counts again until the new one comes. `Fleet.standingOf` doubts such a row only if it is older than a linked leaf's longest silence.

## The fix
None yet. A node that saw the hub go could doubt every row from before its return. The same standing decides when the table is saved and whom an epoch lists as absent, so that changes every simulated history with a leaf, and they must all be played again.

## The test
Its reproduction is a simulated swarm.
