# A value that a homecoming dropped can be in no list for 30 minutes, though its depot is back

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** Only with `--homecoming`, if a depot misses the epoch that folded its backlog, and the document expires or is deleted before it catches up.

The scenario `outage` showed it as a breach of P79 (seed 2080801 at de2028e3, with `--homecoming --homecoming-rows 1`). A depot handed in its bundle and was cut off again. One of its values had been beaten, and the document then expired.
The depot came back several epochs later, and at rest the value was neither superseded nor lapsed.

A depot finds its dropped values by comparing its own changes with the snapshot that it adopts (`listDropped`). If the document has ended, nothing tells a value that was dropped from one that was deleted, so it lists neither.
Since it skipped an epoch, it does not say that its list is complete, and the custodians add the value after 30 minutes. That is from the code and the simulator: the run on real nodes did not wait so long.

## The fix

The manifest has [a tally of each depot's dropped values](../260-both-sides-beaten-values.md). If the values of the ended documents are just what the depot lacks of that, it lists them. Otherwise it says that it has missed some, and the custodians stand in at once.

The tests are `TestCustodiansListAtOnceWhatADepotCannotFind` in `internal/replica`, and `TestADepotListsWhatWasDroppedFromAnEndedDocumentOrSaysThatItCannot` in `internal/storage/store`.
