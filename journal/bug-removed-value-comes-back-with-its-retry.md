# A value that a client has removed comes back, if another depot had retried it and the original then loses

**Status:** open

**Rank:** 2, wrong answer

**Exposed:** It takes a depot that has received a retry but not yet the claim that made the original lose, and a client there that removes or replaces the value meanwhile.

**Found by:** history 9518.

## How it showed

B's batch set a field, and lost a claim to D. C saw that and retried the entry. A received the retry before D's claim, so the original still stood there. A client at A put the document without that field. Once D's claim arrived, the field showed again.

## The cause

A's removal names the original alone in its causal context, although A held the retry too. That takes the retry only for as long as the original stands.

## What is left to try

Nothing has been tried. A write could name the copies that it holds of each value that it replaces. That changes what a write stores, so it belongs to format 9.

## The test

`lab/bugs/testdata/removed-value-comes-back-with-its-retry` is expected to fail.
