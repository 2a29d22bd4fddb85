# A plain put over a depot's own hold is listed as `lost-claim`, if it comes just as a slow clock is mended

**Status:** open

**Rank:** 3, wrong answer

**Exposed:** It takes a clock that stood still, and a put in the moment between its correction and the rewriting of the hold's deadline. Nothing is lost: retry the entry.

**Found by:** a model testing the fixes on real nodes. The kind and rank are model-labelled.

## How it showed

The depot showed the hold, and answered the put with 200. The put was then undone, though it had raced nothing. That breaks M6.

## The cause

By reading, a plain put past the written deadline makes a new document. The postponement then revives the old one, and a claim's document beats any other.

## What was tried

[The fix that shows the hold meanwhile](live-holds-are-granted-again-as-a-depot-whose-clock-stood-still-returns.md) does not reach it. No epoch can yet have taken a document by an unsure deadline, so the put could edit it in place. That has not been built.

## The test

`lab/bugs/testdata/put-over-a-shown-hold-loses-as-a-slow-clock-is-mended` stages it on real nodes, and is expected to fail.
