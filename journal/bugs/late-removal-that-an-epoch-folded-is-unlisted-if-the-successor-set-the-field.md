# If a zone's old home removes a field too late, and its successor sets that field, the removal is in no list once an epoch has folded it

**Status:** fixed

**Rank:** 2, lost data

**Exposed:** It takes a take-over, both homes writing one field, and an epoch before the new home hears of the late grant. The successor's value shows, as it would after such a race on an ordinary key.

**Found by:** a model testing zones on real nodes, as a lead, and staged by the developer of [the fix for counters](late-reset-of-a-zones-counter-is-still-in-no-list-after-an-epoch.md). The kind and rank are model-labelled.

## The cause

A fold forgets a plain removal. The home then infers it from a field that the copy lacks, but here the copy has the successor's value. By the code, a counter that was begun afresh is then listed as an increment.

## What was weighed

| Idea | Against it |
|---|---|
| Have the fold keep a home's removals | Removed fields' names would stay in every backup |
| Compare the old term's key with what the term began with | The successor deletes that at its first survey, so it would need a third copy of the zone |

Neither was built. Nor was a note in the grant's edition, which a fold drops once the successor has deleted that key.

## The fix

A grant that removes a field also says so with a value, which a fold keeps. That is a *mark*, in a document of its own beside the grants (`home/removed.go`). It has a hash of the field's pointer, and the grant's number.
A later term hashes the fields that it has itself, and lists each that a late mark names, as it would the removal. A field that it lacks needs no entry.
At first a key had one such document. Each write read it whole, so a queue of 6,000 jobs in one document grew ten times as slow. A key's marks now go in pages of about 64 grants.

The home deletes a key's present page with its document, and any page once it is on an epoch that has those grants. So a hash of a removed field's name is in the backups of one more epoch.

It needs no format, but the old home must run this build. By the code, the removal is still missed if that home itself gets an epoch with its late grant before any other depot has heard of its removal or of the take-over.

## The cost

A grant that removes a field writes one more change, and the home deletes one document for each page after the next epoch. A put with no `If-None-Match`, a delete, and a patch with a `null` read one more key. None of that depends on the number of writers.
`BenchmarkWrite` in `lab/zonesim` took 83 to 96 µs for a put before, and 90 to 113 after, in three alternate runs on a busy machine.

## The test

`TestALateRemovalIsListedThoughTheSuccessorHasSetTheField` in `lab/zonesim` fails without the fix, and `TestARemovalThatCameInTimeIsNotListedAndLeavesNoMark` and `TestAQueueInOneDocumentFillsNoPageOfMarksWithoutEnd` bound it.
`lab/bugs/testdata/late-removal-that-an-epoch-folded-is-unlisted-if-the-successor-set-the-field` stages it on real nodes.
