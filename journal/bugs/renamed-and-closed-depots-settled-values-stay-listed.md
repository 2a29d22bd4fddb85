# A value that was settled under one name of a renamed depot stayed listed under the other, once that depot was closed

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** It took a depot that was renamed, and then closed or renamed again within 30 days of losing a race.

**Found by:** a tester of the operator's tools, on real nodes.

## How it showed

One value was discarded and one retried under the new name. A retry by filter under the old name then wrote both, one of them over a client's later write.

## The cause

Only the live owner of the new list passed on what was settled.

## The fix

A keeper of a removed depot's list compares its records of leaving with those of every other removed depot's. A record takes away only the very change that it names, so unrelated lists do each other no harm. It takes up to a minute.

## What it cost

One question a minute from each keeper of a closed depot's list, for each other closed depot that has one.

## The test

`TestARenamedAndClosedDepotsValuesAreSettledUnderBothNames` in `internal/daemon/node`.
