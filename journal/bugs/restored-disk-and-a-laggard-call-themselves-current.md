# A restored depot and a laggard made a majority, and said that an old epoch was fresh

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** It took a depot restored from a backup while it could reach only depots that had missed an epoch.

## How it showed
Two depots of three answered 404 with `"stale": false` for a final claim, for as long as they were cut off.

## The cause
A restored disk counted toward a majority from its start.

## The fix
A restored disk [joins first](old-disk-answers-before-it-has-caught-up.md), and counts toward no majority until then.
A plain copy that meets only laggards, which lack its later writes too, cannot be told from a restart, and still counts. It can make no epoch with them.

## What it cost
Nothing more than that fix did.

## The test
`TestARestoredDiskAndALaggardAreNoMajority` in `internal/replica`.

A review tried to close the case of a plain copy too, and could not: it is [an open bug](plain-copy-and-a-laggard-say-fresh.md).
