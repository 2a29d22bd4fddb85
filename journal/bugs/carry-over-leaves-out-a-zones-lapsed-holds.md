# `carry-over` neither makes nor lists the holds of a zone that have lapsed on the forked side, so their values are gone once that side is wiped

**Status:** fixed

**Rank:** 1, lost data

**Exposed:** It takes an ordinary fault.

**Found by:** a model testing the upgrade to format 10 on real nodes. The kind and rank are model-labelled.

## How it showed

Takes: a fork, and a zone's holds that expire. If the home has members but none in touch, that is all but the first; otherwise those of the last seconds.
Promise: BK8, B1; docs/runbooks/fork.md: if the forked side has a "lapsed value" that the kept side never had, "It is listed".

Expected: the four holds that the forked depot lists as lapsed are under fork/listed/, or a `by-hand` line says that the list is short.
Got: only the first is, with exit 0 and no word. With --backup the source is a backup, and not the running depot.

With --control the holds are outside the zone.

## The cause

d067c381. From a URL, f4a07a2b lists all four; from a backup it loses them too.
A home keeps expired grants under zone.LapsingPrefix, and lists no more until the last
have been copied (internal/replica/home/lapsed.go). lists.InCopy (internal/daemon/lists/copy.go) reads segments and View.Lapsing, but not that prefix.

## The fix

`lists.InCopy` also reads the expired grants that wait to be listed.

## The test

`TestAZonesLapsedHoldsAreListed`, in `internal/cli`.
`lab/bugs/testdata/carry-over-leaves-out-a-zones-lapsed-holds` stages it on real nodes.
