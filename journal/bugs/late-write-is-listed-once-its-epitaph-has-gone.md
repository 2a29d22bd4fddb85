# A cut-off depot's write to a document that has since expired is quarantined, if the epoch has no epitaph for it

**Status:** open

**Rank:** 2, wrong answer

**Exposed:** It takes an outage that outlasts a document's `ttl` and an epoch, in a swarm where a million documents expire (before format 11, thousands), or that key is used again, or an edit of it has lost, or the outage lasts six weeks. An edit made in time is then listed as `expired`, and a batch with a condition loses whole. Nothing is lost. Retry the batch's entries, and discard the edit's.

**Found by:** the developer of the epitaphs, as what they leave unfixed.

## How it showed

A depot that was cut off confirmed a hold. The hold expired, its key was put again, and the others made an epoch. When the depot returned, its booking was in quarantine.

## The cause

An [epitaph](batch-falls-because-its-hold-expired-later.md) is what tells a late write from one that raced a delete or a claim. Without one the write is listed, to be safe. There is none in these cases:

- There is no room. A snapshot keeps 4,096 of each age, the first in key order, and 100,000 of each recent age that had claims. The ages are under an hour, under two, under four, and so on to 1,024 hours. In format 11, [those that an absent site may need](../882-what-an-absent-site-may-need.md) have room for a million more.
- The expiry listed something, or a late write has been listed, deleted the document or changed its deadline.
- A later document with that key has expired too, or the write lies in another of several creations that had merged.

An epitaph spares plain edits but no batch, if creations had merged, or an epoch has since decided a transaction or held a creation on that key. That includes an earlier claim of the returning depot's own.
A batch that edits a hold also falls while the snapshot keeps that hold for the sake of a counter in it.

## What has been tried

[Holds were given room of their own](crowd-of-expiries-fells-a-booking.md), which mends a crowd of other documents and nothing else.
We let an epitaph outlast writes to its key, and had the replay keep the claims on the two documents apart. That mended the reproduction. But [two bookings of one slot then stood](two-bookings-of-one-slot-stand-if-an-epoch-follows-its-put.md), so it was undone. The replay would have to make those claims rivals, in either order.
A second attempt did that: a late claim passed only the next document's plain creation, and a claim on that document only the epitaph's own claims. The reproduction's story then held, and three others failed.
The late release freed the key, so its depot's next claim ousted the new document. And two bookings still stood, both with an epoch between them and without. The replay takes a release to free the whole key, and a fold forgets it. It would need a holder that is a rival and frees nothing, which a snapshot keeps. It would also mend only one of the causes.
To keep every epitaph was weighed: at 300 expiries a second, a return after ten hours would fetch 270 MB of them. To keep a trace only of documents that did not simply run out needs as many, of deletes.

## The test

`lab/bugs/testdata/late-write-is-listed-once-its-epitaph-has-gone`, on real nodes, is expected to fail.
