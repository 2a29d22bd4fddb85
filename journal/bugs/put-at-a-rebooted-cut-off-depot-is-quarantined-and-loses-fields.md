# At a depot with a right clock that reboots while cut off, a put over a hold that has expired is quarantined, and part of it is in no entry

**Status:** fixed

**Rank:** 1, lost data

**Exposed:** It takes an ordinary fault.

**Found by:** a model testing the fixes to clocks and leaves on real nodes. The kind and rank are model-labelled.

## How it showed

Takes: a reboot of over a minute during an outage, and an epoch elsewhere. No clock is wrong.
Promise: D5, B1, B9, T1, T2.
Expected: the booking {"ship": "Ada", "state": "booked"}, put long after the hold's deadline, shows everywhere once the link is back, as before.
Got: it is absent, and listed as expired with {"state": "booked"} alone. The retry leaves a booking with no ship.
A put with a new ttl, and an increment with one, are quarantined too. A put of the same content is retried as {}.

## The cause

76e7615a, a regression. The grace for the reboot makes writes too see the expired incarnation (store/draft.go, AtWith), so they edit that,
and leave out the fields that it has. The other depots have no grace, and their epoch has taken it.
The reboot is a time namespace with another uptime, which machineUptime takes for a new boot. With --control the process only restarts.

## The fix

A put in a write with no condition goes by the deadline as it was written, as before, and so makes a new document. At first every plain write did, which [emptied holds that reads showed](renewal-at-a-rebooted-depot-empties-the-hold-that-it-shows.md).

## The test

`TestAPlainPutUnderAGraceStandsWhetherOrNotTheClockIsRight` in `internal/replica`.
`lab/bugs/testdata/put-at-a-rebooted-cut-off-depot-is-quarantined-and-loses-fields` stages it on real nodes.
