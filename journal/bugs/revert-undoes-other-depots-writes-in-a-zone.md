# `tideline revert --node HOME` deletes the holds, and undoes the edits, that other depots' clients made in that home's zone

**Status:** fixed

**Rank:** 1, lost data

**Exposed:** It takes only plain use. tideline revert --node HOME deletes the holds and undoes the edits that clients of other depots made in that zone, so a crane is granted twice; revert --node of the depot that took a bad zone write finds nothing.

**Found by:** a model testing the operator's tools on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

(The documents are only in the file that the command saves.)
Promise: BK6 (docs/runbooks/backup.md#undo-a-mistake): "Name the depot that took the bad writes". It deletes only "a document that it created in that
time, and that nobody else has written to", and keeps what another depot has changed. H2 (docs/homes.md#writing): nothing undoes a grant.

What a user does: a client of depot0 makes a bad write. In the same minute a client of depot1 is granted a crane in depot0's zone, and edits a dock there.
The operator reverts depot0's writes of that minute.
Expected: only depot0's write is undone, as with keys outside a zone (the control). Or the zone's documents are reported as "unsure".
Got: the plan says "delete" for depot1's hold and "restore" for its edit, and --yes carries that out. A second ship is then granted the same crane.
The other way round, `revert --node depot1` finds none of the writes to the zone that depot1 took, and says "0 that cannot be told".
Nor is a deadline in a zone ever restored: the plan says that "it has gone", though the mistake has set it, and the document then expires.

## The cause

the home makes a forwarded write as its own (internal/replica/home/forward.go, Homes.serve), so internal/storage/view/authors.go names the home
for every field. internal/cli/revert/plan.go (Mistake.made, Mistake.Plan) knows nothing of zones, and takes that for the depot that took the write.

Shown in 3 runs of 3.

## The fix

Nothing stored says which depot forwarded a write, so every write of that time in a zone is reported as `unsure`, whichever depot is named. `--zone NAME` undoes them all, deadlines included. It is refused if the zone has been opened since the backup, which writes every document afresh.

## The test

`TestRevertDoesNotGuessWhoTookAWriteToAZone` in `internal/cli`.
`lab/bugs/testdata/revert-undoes-other-depots-writes-in-a-zone` stages it on real nodes.
