# The superseded values of an absent depot were listed in part, with 200, when they lay in two copies

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** An operator who asked for the list of a depot that was away, after it had had a new disk while its keeper was away.

## How it showed

The answer had 30 of the 50 values, and no error.

## The cause

The node asked the first keeper that was in touch, and ignored the rest.

## The fix

It asks for every edition of the list, and merges the pages by place. If no keeper in touch has one of them whole, the answer is 503. A discard goes to every keeper in touch.

## What it cost

A list that used to be answered in part is refused until its other keeper is back.

## The test

`TestAnAbsentDepotsListIsReadFromAllOfItsCopies` in `internal/daemon/node`.
