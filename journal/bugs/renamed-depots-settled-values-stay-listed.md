# After a removed depot returns under a new name, superseded values that it discards or writes over stay listed under its old name

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** Only if a removed depot that had superseded values came back under a new name.

**Found by:** a tester of the operator's tools, on real nodes

## How it showed

Each value was listed under both names. A discard or an overwrite settled only the new name's, and a retry by filter of the old name then wrote the value over a newer one.

## The cause

The depot took the values of its old list into its new one, and nothing tied the two together afterwards.

## The fix

A depot that keeps a copy of a removed depot's list looks for its own values in it: the same change at the same place. It tells that list's keepers of each that has left its own, and takes over what was discarded at theirs, also before it returned (`superseded/former.go`).

To retire the old list would have been simpler, and was rejected. A depot that was seeded from a removed depot's backup takes its values over in the same way, and an operator would not know to look for them there.

## What it cost

Such a depot asks each keeper of the old list once a minute, until that list's 30 days are over. A value leaves the other list a few seconds later than the first.

## The test

`TestARenamedDepotsValuesAreSettledUnderBothNames` in `internal/daemon/node`.
