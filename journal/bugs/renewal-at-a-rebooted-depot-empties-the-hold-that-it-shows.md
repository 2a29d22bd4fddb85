# A depot that has rebooted while cut off shows a hold as alive, and a renewal of it leaves an empty document

**Status:** fixed

**Rank:** 1, wrong answer

**Exposed:** It takes a reboot of over a minute during an outage, in which a deadline passes.

**Found by:** a model testing the fixes to clocks and leaves on real nodes. The kind and rank are model-labelled.

## How it showed

Promises: T1, T2. A read showed the hold with 40 s to run. A patch of `{}` with a `ttl` left `{}` at every depot, and an increment took 5 to 1. With a fast clock, a field that a patch had removed came back.

## The cause

6270c029, a regression. It took the [grace](../450-a-grace-for-time-in-doubt.md) from plain writes, and reads kept it.

## The fix

Every write finds the document as a read shows it. [Puts](conditional-put-at-a-rebooted-cut-off-depot-loses-fields.md) leave no field to it.

The price: if the time had truly passed and an epoch has taken the document, a patch or increment is a late write. One with a `ttl` is quarantined with only its own fields, and one without goes with the document. Writes do no more work.

## The test

`TestAWriteFindsTheDocumentThatAGraceShows` in `internal/replica` fails without the fix. `lab/bugs/testdata/renewal-at-a-rebooted-depot-empties-the-hold-that-it-shows` plays it on real nodes.
