# One query of 62 KB, with only a read token, took a node past 4 GiB

**Status:** fixed

**Rank:** 1, crash or hang

**Exposed:** It takes a client that means harm, with any token.

## How it showed

A selector with 19 expressions, each of which repeated a long group 1,000 times, took an empty node to 4,120 MiB.

## The cause

Each expression was compiled with only Go's own limit of 128 MiB, and before the query took its turn, so any number were compiled at once.
Two more ways turned up. Go copies a Unicode class for every step of an anchored expression, so 474 bytes held 105 MiB. And a long field name was copied for each test beneath it, so 56 KB held 94 MiB.

## The fix

A selector's expressions share 16 MiB, which is about 100,000 steps, and are measured before they are compiled, one at a time. A limit of 2,000 steps had been tried, and refused `^.{1,1000}$`. A choice of 2,000 container numbers now passes.
Go's second program is switched off, and a name of over 1,024 bytes is not offered to indexes. A query parses its selector only once it has its turn. A live query pays for its own from the budget of all requests.

## What it cost

A selector past that limit gets 400. Anchored expressions run on a somewhat slower engine.

## The test

`TestNoSelectorTakesMuchMemory` and `TestOrdinaryExpressionsWork` in `internal/base/selector`.

## The review

The reproduction holds. Reading the measure of an expression, and the empty group that is put before it, found no input that escapes the one or changes its meaning by the other.
