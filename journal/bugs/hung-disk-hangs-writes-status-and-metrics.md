# When a disk hung, writes waited for ever, and the status and the metrics never answered

**Status:** fixed

**Rank:** 2, crash or hang

**Exposed:** It took a disk that blocks in place of failing.

## How it showed
On a frozen file system no write was answered, `/v1/status` gave no answer, and there was no alarm.

## The cause
Nothing timed a call to the disk. The loop logs peers' changes itself, and the status is made on the loop.

## The fix
The store times its calls for the log. Once one has lasted ten seconds, new and waiting writes get 503, and there is an alarm. If the loop is stuck, the status, the members and the metrics come from its last figures, which are at most a minute older than the fault, and are marked stale.
The one group of writes that is being logged goes on waiting, since it may yet take effect. `/readyz` still answers 200, as it does on any disk that serves reads.

A review found that the first fix went by the clock, so a process that was stopped for ten seconds during a sync refused writes on a sound disk when it woke. Only time in which the process runs counts now, and the store's test stops it for a minute first.

The metrics later took over 5 s again, as [entry 330](../330-one-check-from-outside.md#the-fixed-bugs-reproductions) tells.

## What it cost
A short lock, twice, for each call to the log. A sound disk that takes over ten seconds for one fsync now refuses writes meanwhile.

## The test
`TestAHungDiskTurnsWritersAway` in `internal/storage/store`, and `TestFiguresOutliveALoopThatAHungDiskHasStopped` in `internal/daemon/node`.
