# A read error on the index or a table, during a start, kept a depot from serving until it was restarted

**Status:** fixed

**Rank:** 2, crash or hang

**Exposed:** It took a read error that passed, during a start, at a depot that was cut off or alone.

## How it showed
With the index unreadable for a minute, the depot went on answering 503 after the disk had recovered. With a table unreadable, the last copy of another depot's write stayed out of sight. A sweep of old epochs in the first state deleted every pack.

## The cause
Only the files of the logs were tried again. And an index that could not be read was taken to name no packs.

## The fix
A snapshot that would not open is tried every five seconds, and a table that the disk refused is tried whenever the logs are. No pack that was there is deleted while an index that the disk has refused stays.

## What it cost
A depot with a dead sector in both copies of its index keeps its old packs until it has fetched the epoch.

## The test
`TestAReadErrorOnTheIndexThatPassesCostsNoDocument` and `TestAReadErrorOnATableThatPassesCostsNoLastCopy` in `internal/replica`, and `TestNoPackGoesWhileTheIndexThatNamesItIsRefused` in `internal/storage/store`.
