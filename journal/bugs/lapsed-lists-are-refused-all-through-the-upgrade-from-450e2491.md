# While some depots run 450e2491, an upgraded depot refuses their lapsed lists, and every backup there waits for 30 s and warns that it is short

**Status:** fixed

**Rank:** 1, crash or hang

**Exposed:** It takes only plain use.

**Found by:** a model testing the upgrade to format 10 on real nodes. The kind and rank are model-labelled.

## How it showed

Takes: the upgrade from 450e2491, and one document that expires.
Promise: CHANGELOG.md: "While both releases run, ask an upgraded depot for lists, and take backups at one"; BK1. The refusal says "just now".

Expected: the list and a whole backup at once, as when the upgrade is to f4a07a2b.
Got: 503 "still on their way to the list", with every depot current and no alarm, for as long as that depot is not upgraded. The warning also names an upgraded depot.

With --control the hold does not expire.

## The cause

f227205e. A list is refused until its values are known to be in a list that has been copied (internal/protocol/lapsed/unlisted.go, survey).
By inference Aside.isKept wants copies at depots in touch that run the old release, and these take none.

## The fix

The inference was right. Lapsed values now wait only for the depots in touch that can take a copy. Only those have spools, so the values are on no fewer disks than before.
The first depot to be upgraded has nobody to copy to, and keeps its spool. It serves what it has added all the same, since no other depot could be asked for the page.

## How it ended

Only a swarm in which `450e2491` ran beside a later program could meet it. That is no longer offered ([630](../630-one-release-beside-this.md)), so its reproduction has gone.
