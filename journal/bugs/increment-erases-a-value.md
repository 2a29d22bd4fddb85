# An increment with an empty object erased the value that the field held

**Status:** fixed

**Rank:** 1, lost data

**Exposed:** It could happen to a client that sent an empty map of amounts for a field that held a number or a string.

## How it showed

The increment `{"moves": {}}` answered 200, and replaced 41 with `{}`.

## The cause

An increment is run as a patch, and was told from one only by having an amount somewhere beneath the field.

## The fix

The editor goes by the edit's op. Such a request gets 409 `not_a_counter`, as it does with a member in the object.

A review undid the fix and saw the test fail. It read the other paths of an increment, and found none that erases a value which shows.

## What it cost

Nothing.

## The test

`TestAnIncrementReplacesNoValue` in `internal/crdt`.
