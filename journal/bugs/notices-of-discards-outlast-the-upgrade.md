# The keys of values that were settled during an upgrade stay on every disk for good

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** It takes a superseded value that is settled while some depot runs 450e2491, and a key that must later be erased.

**Found by:** a model reading the code, at f4a07a2b. The rank is model-labelled.

## How it showed

The swarm's settings went on naming the key, in every backup.

## The cause

Only the old release took such notices down.

## The fix

The owner does so once it has heeded them, and every member has been upgraded. Those of an owner that has been removed still stay.

## The test

`TestNoNoticeOfADiscardOutlastsTheUpgrade` in `e2e`.
