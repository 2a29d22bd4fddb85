# After a crash, verify passes a folder that has lost a whole file

**Status:** open

**Rank:** 3, wrong answer

**Exposed:** Only the folder of a node that was killed, or could not write as it stopped. The node finds the loss when it starts, and fetches the file again.

## How it showed
On real nodes ([journal 940](../940-files-ships-and-the-fleet-from-outside.md)), `verify` passed a keeper's folder from which a file had been deleted.

## The cause
`verify` reads the files that it finds, and compares them with a list that the node writes only as it stops.

## The fix
That list cured it for a node that has stopped in good order. For one that has not, the list must be kept as the node runs, and lose a name durably before its file is erased.

## The test
Its reproduction deletes the list, to leave the folder as a crash would.
