# A deleted document's key stays in new backups for good, if a write to it once lost a race and was restored

**Status:** open

**Rank:** 1, security

**Exposed:** It takes only plain use. If a quarantine entry of a document was ever retried, its key stays in every new backup for good after the document is deleted. Its fields' names go, from format 11.

**Found by:** a model testing access and erasure on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promise: A9, docs/security.md#what-stays-on-disk. The name of a field that has gone is in no new backup two epochs after its last
  use. Even a counter's or a claimed field's goes with its document, and a deleted key stays only for feeds and expired documents.
What a user does: an edit races a delete and is quarantined. An operator retries it, as the runbook says. Epochs later the
  document is deleted, as for a request to erase it. No counter, condition or ttl is used.
Expected: five epochs on, a new backup has neither the key nor the field's name. Got: it has both, and no request can remove them.
  (A discard in place of the retry can leave the key too.)

Control: the edit is made after the delete, so nothing is quarantined or retried.
Shown in 3 of 3 runs.

## The cause

a fold keeps a retry's Settle entry for good, even when its document has been deleted, and its notes spell out the path of
  every copied field. So do the farewells that the delete leaves (internal/crdt/retry.go, folder.settles, and
  retry_farewell.go, folder.keepFarewells; docs/formats/entries.md: "A fold keeps a Settle with flag 1 ... for good").

## What has been fixed

The names go. A fold of format 11 that leaves a key no field puts a hash in the place of each name in its notes and farewells (`internal/crdt/retry_names.go`). Only a late retry has any use for those, and it spells the names itself, so a reader puts them back. No answer changes.
Whoever can guess a name can still confirm it by its hash. A retried field's name also stays for as long as its document lives.

A document with no Settle pays one test of an empty list for each read, and a fold one look at its first entries. A key that has hashes pays one SHA-256 for each name in its later retries. None of that grows with the number of writers.

## What failed

A fold of format 11 forgot a key that had nothing left but farewells, and the Settles of retries which a delete had taken. A late retry whose entry had gone without trace then fell, so that it could not bring the document back.
That failed seven tests of `internal/crdt`, and was not kept. Three were of superseded and lapsed values, which the rule could have left out. But two faults are in the idea:

- Another depot's retry of the same entry, arriving after that epoch, put the deleted values back in the quarantine (`TestWhatIsDoneToOneRetryHoldsForBoth`).
- It cannot just be dropped instead. An entry also goes without trace when its own writer deletes the document, and a late retry of that one must stand (`TestARetryStandsThoughItsEntryHasGone`).

So some mark must stay, and it must not be under the key. Three ways to that were worked through, and not built:

| Way | Why not |
|---|---|
| The delete writes one of the swarm's own documents, named by a hash of the key and the entry, and the replay looks there | Twins are matched value by value, and not by their entries. A late retry that had more of the entry, or was of a copy, would bring the deleted values back or lose its own |
| Keep the notes and farewells as they are, under a hash of the key | That is exact, and is the one to try. But every reader must then join a second record when it meets a late retry: gets, scans, extracts, sifts, the replay and the fold, whose shares go by ranges of keys |
| Forget them once every member has passed the retry's epoch | No fold knows that, and a leaf or a restored disk may be later still |

## The test

`lab/bugs/testdata/deleted-document-stays-in-backups-after-a-retry` stages it on real nodes, and is expected to fail for the key alone.
`TestARetriedFieldsNameLeavesWithItsDocument` in `internal/crdt` has the names.
