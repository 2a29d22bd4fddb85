# A retry can vanish if another depot retried a part of its entry and discarded the rest

**Status:** fixed

**Rank:** 3, lost data

**Exposed:** It can happen only if one depot retries a quarantine entry before all of it has arrived and then discards the rest, while another depot, out of touch, retries all of it.

## How it showed

It was found by reading, while [a retry was made to outlast a discard](acknowledged-retry-vanishes-after-a-discard.md), and a story of the merge alone confirms it. The values that only the second retry had are neither shown nor listed.

## The cause

Two retries of one entry are rivals, even if one holds more of its changes. The later falls, and is not listed, since what it has beyond the first stays in the entry. The discard then takes that.

## The fix

Both stand, since [two retries are the same write](delete-after-a-double-retry-is-undone.md). Their copies are matched one by one, and their increments by which part of a total or a sum they were (`crdt/retry_parcel.go`), so what they share counts once and the rest shows.

A review reran the reproduction, and added up by hand the three older stories whose results changed. Each increment counts once.

## What it cost

Nothing more than that did.

## The test

`TestALongerRetryStandsBesideAShorter` in `internal/crdt`.
