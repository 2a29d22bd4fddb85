# An epoch whose voters' clocks disagree lists a lost claim as `expired`, though its document lives

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** It takes a depot whose fast clock has cleared a live document away, and an epoch that cannot tell which clock is right. Only the entry's reason is wrong.

## How it showed

In one of 9,600 simulated histories, a fold changed an entry's reason from `lost-claim` to `expired`.

## The cause

Such a fold rightly leaves it open whether the document has expired. But it also writes down for good why each claim fell, and did so as if it had.

## The fix

The reasons go by the time that the epoch has agreed. Ignoring cleared documents when giving reasons was tried first, and failed 29 tales.

The same history showed that such an epoch could keep [an unsure deadline](clock-that-stood-still-shortens-a-ttl.md) waiting for years. A later fold now shortens that wait.

A review read the fix, and found no fault in it.

## What it cost

Nothing.

## The test

`TestAFoldInDoubtGivesReasonsByTheAgreedTime` and `TestOneFoldInDoubtDoesNotKeepAnUnsureDeadlineForEver` in `internal/crdt`.
