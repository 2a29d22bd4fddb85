# A compaction adds to a fallen retry's entry an increment that a set had replaced

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** It takes a retry of a lost claim with an increment, made before its depot heard that the claim had won. The winner's depot must have set that counter, and an operator must have discarded the set when the document expired. The next epoch adds the increment to the retry's `lost-claim` entry. Nothing is lost, but look at the entry before you retry it.

**Found by:** a developer, in two of about 60,000 fresh tales of retries with deadlines.

## How it showed

The quarantine had `lost-claim {"b":"v6"}` before an epoch and `{"b":"v6","n0":1}` after it, though a fold must change nothing that a reader sees.

A second tale did the same where a delete had taken the increment, and a later value of its writer's was discarded.

## The cause

This is from reading the entries. A fallen retry's increments are listed if a discard may have taken their originals (`State.strandedIncrements`). While those are here, a reader sees that a set took them instead. The fold drops them, and all that is left is a discard of a later change by their writer.

## What had been thought before

No fix has been tried. The fold could note in the retry which increments are stranded, as it does for values. That changes the format of a note.

## The fix

From format 10 on, a fold that finds a fallen retry's increments replaced takes them out of its note (`folder.withStranded`). The note's format did not have to change.

## What it cost

Nothing.

## The test

Its tale is in `lab/sim/testdata/tales`.
