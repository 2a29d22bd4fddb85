# At a depot that reboots while cut off, a conditional put, or a put in a batch with a condition, is quarantined, and part of it is in no entry

**Status:** fixed

**Rank:** 1, lost data

**Exposed:** It takes a reboot of over a minute during an outage, in which a deadline passes, and an epoch elsewhere.

**Found by:** a model testing the fixes to clocks and leaves on real nodes. The kind and rank are model-labelled.

## How it showed

Promises: B1, D2, D5. The put {"ship": "Ada", "state": "booked", "boxes": 5} was listed with its state alone, and its retry left a booking with no ship.

## The cause

76e7615a, a regression that 6270c029 mended only for plain writes. The put edited a document that only the grace showed, and left out the fields that it had.

## The fix

Under a grace, a put leaves no field to a document that an epoch may have taken (`internal/crdt/deadline_grace.go`).

- In a write with no condition, with the written deadline past, it makes a new document. It empties the old one too: with a fast clock the two merge, and a removed field came back and a counter of 5 showed 10.
- Otherwise it edits the document, and writes every field. If an epoch had taken that, the put is listed whole, as a late renewal.

At first a plain put beside a claim made a new document too. [Its batch then fell to a renewal](batch-at-a-rebooted-depot-falls-to-a-renewal-of-its-hold.md).
A conditional put could take the key over instead, and would then stand with a right clock. That was not built: with a fast clock it would be rebutted, and a renewed hold would end early.

Such a put writes all its fields, and reads its document unabridged. A node with no grace tests an empty list three more times for each edit, however many writers there are. Neither was timed.

## The test

`TestAPlainPutUnderAGraceStandsWhetherOrNotTheClockIsRight` and `TestAPutThatProvesLateAfterAGraceIsListedWhole` in `internal/replica` fail without the fix. `lab/bugs/testdata/conditional-put-at-a-rebooted-cut-off-depot-loses-fields` plays it on real nodes.
