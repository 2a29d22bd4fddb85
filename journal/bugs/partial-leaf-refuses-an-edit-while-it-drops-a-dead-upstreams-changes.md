# A partial leaf refuses an edit with 503 `repairing`, and speaks of damage, while it drops a dead upstream's changes

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** It takes an edit of a document that only the dead upstream had, in the moment in which the leaf gives that up. The moment is longer on a busy disk. Nothing is lost: send it again.

**Found by:** CI. The kind and rank are model-labelled.

## How it showed

[Another bug's script](partial-leaf-still-refuses-a-dead-upstreams-document-that-it-keeps-editing.md) could not stage on a busy machine, since one of its edits was refused. B7 and L3 promise that a leaf takes writes.

## The cause

`Store.Without` refused a write that would rest on the changes that are going, so that none slipped in after it had looked for such writes.

## The fix

A client's write that would rest on them waits until the drop is over, and is then made on what is left. It is put off as one behind a slow write is, so a pipeline keeps its order and a hung disk ends the wait.
It waits with no lock and no reserved key, since the drop itself makes writes. The node's own writes to the swarm's keys are still refused and tried again, since the drop may be making them.

The drop now also waits for the group of writes that is under way as it ends. By the code, one of those could have had the old view, and have passed the check just after it was lifted. That was not staged.

## The cost

Such a write waits for one checkpoint of the leaf's new layer. Other writes, and depots, pay nothing new.

## The test

`TestAWriteThatRestsOnChangesThatAreGoingWaitsAndKeepsItsPlace` in `internal/storage/store` fails without the fix.
`lab/bugs/testdata/partial-leaf-refuses-an-edit-while-it-drops-a-dead-upstreams-changes` stages it on real nodes. The other script again needs a 200 for every edit.
