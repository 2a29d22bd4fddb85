# 771. Saving a put's values before the swap

**Status:** built. [Some cases are left](bugs/put-that-races-a-delete-is-not-always-completed.md).

A node [completes a put that raced a delete](620-completing-a-put.md) from its old view, which lasted only as long as the process. A restart just after the swap lost those values. A node that puts now works them out before it adopts the epoch, and saves them in a small file.

## The options

Only the last was built. The others were ruled out by reading the store.

| Option | Why not |
|---|---|
| Open the old snapshot again after the restart | The old view is also the overlay between the two cuts, which may have been deleted. The snapshot alone could give values that had been replaced |
| Restart on the old epoch until the search has ended | A node that has told others of an epoch must not fall back from it, and flushes would have to wait |
| Save the old documents' entries | They mean nothing without that view's verdicts and cuts |
| **Save the restatements themselves** | The search runs twice, and once on the way to the swap |

The search needs the view as it will be. That is the new snapshot with the changes beyond its cut, and the old verdicts. The node checks each restatement against its real view when it writes it.

## What was nearly wrong

- The overlay still has changes that the new cut covers. With an old Create among them, a document that the epoch has forgotten seems to stand, and the search passes it over. So they are filtered out first.
- The saved values are used only after a restart. The held view is later, and knows of a put that came during the adoption.
- The file has deleted values. So it goes once the search after the swap has been written, and so does a temporary one that a crash has left.

## What it costs

A node that has made or found such a put since its start reads its changes beyond the cut, and the snapshot's unsettled documents, before each swap. The same search after the swap took 99 to 149 ms for 30,000 changes (journal 620). It was not timed here.
Other nodes pay nothing, and no node writes the file unless a put has raced a delete.
