# If the home restarts while a busy zone's receipts cross a thin link, the repeated move shuts the zone until all have crossed

**Status:** fixed

**Rank:** 2, crash or hang

**Exposed:** It takes a restart of the home during a long move. It ends by itself, and nothing is lost or granted twice.

**Found by:** a model testing the fixes to leaves and zones on real nodes. The kind and rank are model-labelled.

## How it showed

With 20,000 idempotency keys at 64 kbit/s, the zone had been shut for 20 s when the script stopped. The transfer takes about 60 s.

## The cause

[The first fix](move-of-a-busy-zone-over-a-thin-link-shuts-it-for-minutes.md) is incomplete. The second move finds few receipts to file, and never asks whether the successor shows the first one's.

## The fix

A move that finds receipts already filed asks the successor for the last of those, and waits as if it had sent them itself. That is one more read for each move.

## The test

The first case of `TestABusyZoneStaysOpenUntilItsReceiptsHaveCrossed` in `lab/leafsim` fails without the fix.
`lab/bugs/testdata/restart-during-a-busy-zones-move-still-shuts-it-for-the-whole-transfer` stages it on real nodes.
