# A hub on a copy from the first day went on denying its own writes, after it had been shown them

**Status:** fixed

**Rank:** 1, broken promise

**Exposed:** It took a founder with no `--peer`, put back on a copy from before anybody joined.

## How it showed
The depots dialled the hub, and showed it its own later writes. It went to `joining`, came out again at once, and answered 404 for them until it had fetched the newest epoch.

## The cause
An old disk that is alone in its swarm [need not catch up](old-disk-answers-before-it-has-caught-up.md). The hub took itself for one, since its roster named nobody else until that fetch had ended.

## The fix
A node that has met another is not alone.

## What it cost
Nothing.

## The test
`TestAHubOnACopyFromTheFirstDayStaysShutOnceItHasBeenShownItsWrites` in `internal/replica`.

A review read the fix and saw its test fail without it. It found nothing more, and tried no variants on real nodes.
