# After a zone has been opened twice more, a counter that its first home set in good time is listed as a late removal

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** No release has it. It takes two openings with no epoch between them, and a former home that has left a running total open.

**Found by:** `TestEveryScanIsAStateThatTheHomeHad` in `lab/zonesim`, after another change had reshuffled its histories. The kind and rank are model-labelled.

## How it showed

The quarantine had `{"n":null}`, which nobody had written. A retry would have removed the counter.

## The cause

A new term accounted for earlier terms' changes only under keys that had something to list just then. The first home's key had been deleted, and had nothing.
A fold then dropped the value that had been set, and kept its reset, since the total was open. A reset alone reads as a removal, and the term did not know its change.

## The fix

A term accounts for all that the one before it did (`takingIn`). Its intake so keeps a dot for each writer that any term has accounted for.

## The test

`TestAGrantThatCameInTimeIsNotListedTwoTermsLater` in `lab/zonesim` fails without the fix.
