# A retry can vanish if the claim that had quarantined its entry loses, while another depot discards the entry

**Status:** open

**Rank:** 3, lost data

**Exposed:** It can happen only if two depots that are out of touch list one write for different reasons, one retries it and the other discards it, and the conditional write that the first depot went by then loses.

## How it showed

A review of [a retry against a discard](bug-acknowledged-retry-vanishes-after-a-discard.md) told two stories. In one, a patch raced both a conditional delete and a plain one. In the other, a plain creation lost to two rival claims.
One depot knew only of the claim that was to lose, and retried the entry. Another discarded it. The retried values ended neither shown nor listed.

## The cause

A retry falls with the claim that put its entry in quarantine, since the values should then show by themselves. Here another cause keeps them listed, and the discard, which rests on that one, takes them.

## The fix

Letting such a retry stand whatever becomes of the claim was tried. It ended the loss in both stories, and did harm elsewhere: values that would have shown after all were taken out of a claimed document and listed again, and increments that had landed and been set over were added once more.
What is left to try: a discard spares the values that a fallen retry, which it had not seen, had named. A fold must then keep that retry's `Settle`, and the values must come back even if an earlier epoch held the discard.

## What it cost

Nothing yet.

## The test

The reproduction is `lab/bugs/testdata/retry-falls-with-its-cause-beside-a-discard`.
