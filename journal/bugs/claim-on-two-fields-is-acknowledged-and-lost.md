# A claim on two fields was acknowledged and lost at once, if another depot's clock was slightly slow

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** Only applications that claim both an object and its members.

## How it showed

A claim that had seen every earlier one was in the quarantine at its own depot at once. With clocks that agreed, it stood.

## The cause

The writer and the replay both walk the earlier claims, newest first, until every path is covered. They may order claims on different fields differently, and so one of them reached a claim that the other had not.

## The fix

Each path is now checked by itself: an earlier claim counts only on paths that no later one has covered. The order of claims that have nothing in common then makes no difference.

A review reran the reproduction, and saw the test fail with the fix undone.

## What it cost

Nothing.

## The test

`TestAClaimOnTwoFieldsStandsWhateverTheOrderOfEarlierClaims`, in `internal/crdt`.
