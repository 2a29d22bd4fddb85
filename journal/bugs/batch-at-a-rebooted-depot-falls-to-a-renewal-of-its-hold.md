# At a depot that has rebooted while cut off, a batch that puts a hold and claims another key loses, if that hold was renewed elsewhere

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** It took a reboot of over a minute during an outage, in which a deadline passed and another depot renewed it. No release has it.

**Found by:** a model testing the fixes to clocks. The kind and rank are model-labelled.

## How it showed

The depot showed the hold. The batch had no rival, and was quarantined whole.

## The cause

985b0481, a regression. Under a [grace](../450-a-grace-for-time-in-doubt.md) it had a plain put make a new document. In a write with a condition that takes the key over, and a takeover loses to a renewal that an epoch holds.

## The fix

Only a write with no condition makes a new document there. Any other edits the document that it was shown, and writes every field.

## What it cost

If the deadline had truly passed, and an epoch has taken the document, such a batch falls to that deadline, as a conditional put does. It is listed whole.

## The test

`TestABatchUnderAGraceStandsIfItsDocumentWasRenewedMeanwhile` in `internal/replica` fails without the fix.
