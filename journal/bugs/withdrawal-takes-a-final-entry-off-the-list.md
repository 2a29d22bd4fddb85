# A quarantine entry that is `final` leaves the list by itself, if its depot has meanwhile listed the value as superseded

**Status:** open

**Rank:** 3, wrong answer

**Exposed:** It takes a value that loses to a later one, and a delete by the winner's depot that had not seen it. The loser's depot must set the value aside before it hears of that delete, and after an epoch has taken the value. Look for it among that depot's superseded values.

**Found by:** one of 2,000 random tales, from seed 9000. The kind and rank are model-labelled.

## How it showed

An epoch listed c's value as `deleted`, in a final entry. When c's withdrawal of that value arrived, the entry went. The tale fails at `66b71402` too.

## The cause

By reading, a withdrawal removes the value wherever it lies, and its depot cannot know that a delete has quarantined it.

## What is left to try

No fix has been tried. A withdrawal could spare a value that an epoch has already listed. It would then be on two lists, and two retries of it would not be twins.

## The test

`lab/bugs/testdata/withdrawal-takes-a-final-entry-off-the-list` tells the tale, and is expected to fail.
