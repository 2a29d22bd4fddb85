# At a cut-off depot, every 1,024th released lock stalls all writes to its busy totals for seconds, and for longer as the outage goes on

**Status:** fixed

**Rank:** 2, crash or hang

**Exposed:** It takes an ordinary fault. At a depot that is cut off alone, each sift of spent claims (every 1,024 released locks) throws away every cached busy document, so bookings on unrelated totals stall 3 s at a time after 48,000 bookings, against 0.08 s; nothing is lost or refused.

**Found by:** a model testing failing links and disks on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promises: B9, an offline depot does not stop answering clients, and B13, 50,000 offline changes do not stall its writers for seconds.
It undoes part of the fix of journal/bugs/busy-document-with-claims-stops-a-cut-off-depot.md. The open entry on busy documents names
a restart, a fold, a swap, a scan and a fallen transaction as the causes of such a read, and none of those happens here.

What a user does: a depot is cut off alone, and takes 48,000 bookings (16 minutes at 50 a second). Each is a batch that claims a new key and
adds to 30 totals. It then goes on at 50 bookings a second, while other clients take and release unrelated locks, with If-None-Match and If-Match.

Expected: bookings are answered in milliseconds, as they are if the locks are released by plain deletes (--control: 0.08 s at most).
Got: after every 1,024 releases, all bookings stand still for over 3 s, and the node's peak memory rises from about 550 to 700 MiB.
With 7 totals and 100,000 bookings it is 2 s. It ends at 200,000 transactions (maxSpentAtOnce), since from then on no claim is spent at all.

## The cause

Replica.tendSpent (internal/replica/spent.go) writes a sift, which raises the overlay's count of late sifts. View.Extends
(internal/storage/overlay/since.go) is then false for every key, so Recent.find (internal/storage/view/recent.go) gives up every abridged
document, though the sift touched none of them. Each total is read again with its whole history while its writers wait.

Seen in 2 of 2 runs, and not with --control. Making the bookings takes two to three minutes.

## The fix

The depot tells its cache which keys its own sift touches, and only those are read afresh. It keeps the keys of its last 16 sifts. Each look into the cache compares two numbers for each of those, which was not timed.

## The test

`TestASiftOfSpentClaimsHasNoOtherDocumentReadAfresh` in `internal/storage/store`.
`lab/bugs/testdata/spent-claims-stall-a-cut-off-depots-busy-totals` stages it on real nodes.
