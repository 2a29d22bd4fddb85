# A depot that is restored from the backup of a depot which has since been closed takes that one's superseded values for its own, and drops them

**Status:** fixed

**Rank:** 1, lost data

**Exposed:** It takes only plain use. A standing depot restored from the backup of a depot that has since been closed lists that one's superseded values under its own name, and its clients' writes or a discard of its own list destroy them.

**Found by:** a model testing copies, lists and retries on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promises: K1, a superseded value stays unless it is discarded, or "a client of that depot" writes the field (docs/promises.md#superseded-values);
  Q11, the filter `node` selects exactly that depot's entries (docs/api.md#writes-that-lost); BK3, any depot may start from any depot's backup.
What a user does: the nightly backup is taken at depot3. depot3 is closed, by docs/runbooks/new-depot.md#closing-one. depot1, which has been a
  member all along, is then restored from that backup, by docs/runbooks/backup.md#restore-a-depot. Its client patches one field.
Expected: depot1's list stays empty, and depot3's keeps its five values.
Got: `--reason superseded --node depot1` lists all five, with "node": "depot1", and so do depot1's reads. The patch takes one off depot3's
  list for good. `tideline quarantine discard --reason superseded --node depot1` destroys the other four.

## The cause

internal/protocol/aside/upkeep.go, Aside.inherit. If the folder's former owner has been removed, it takes this node for that depot under a
  new name, and makes it the heir of all its lists. It does not ask whether this name was a member beside the other.
Shown in 4 runs of 4. With --control the backup is taken at depot2, and both lists are right.

## The fix

A depot inherits only if its name has made no change on any other folder. To deny it to every restored folder would not do, since a removed depot's backup may be started under its new name.

## The test

`TestADepotThatIsRestoredFromAClosedOnesBackupLeavesItItsList` in `internal/daemon/node` fails without the fix.
`lab/bugs/testdata/restored-depot-takes-over-a-closed-depots-lists` stages it on real nodes.
