# The runbook for a fork rounds large numbers, misses changes to them, and can delete the wrong document

**Status:** fixed

**Rank:** 3, lost data

**Exposed:** Only an operator who followed that runbook, with numbers of over 15 digits and jq 1.6, or with a deleted key that has a line break in it.

**Found by:** a tester of the operator's tools, on real nodes

## How it showed

A carried document's id 1234567890123456789 was imported as 1234567890123456800. A change to such a number alone was not seen, and so went with the forked side. The deleted key `note/a\nb` deleted the unrelated document `note/a`, and stayed itself.

## The cause

The runbook passed documents through jq, which holds numbers as doubles, and passed keys on one to a line.

## The fix

It compares and copies the exports' lines as text, with awk. Keys are handed on with a zero byte after each. The delete of a key that has one itself is put under `fork/`, to be settled by hand.

## What it cost

Nothing.

## The test

`TestRunbooks/fork.md` in `e2e`, whose story now has such a number and such a key. The reproduction takes the commands from the page, so its pattern for finding them was changed with it.
