# A swarm whose nodes restarted more often than its interval never compacted on its timer

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** It happened if no node ran for a whole `--compact-every`.

## How it showed
Three nodes, each restarted every nine minutes with an interval of ten, made no epoch in an hour and raised no alarm.

## The cause
The timer and the alarm counted from when the process entered the epoch.

## The fix
At a start they allow for the epoch's age, going by its agreed time. The allowance is kept between zero and the interval, so a wrong clock costs at most one early epoch for each start.

## What it cost
A node that starts on an overdue epoch proposes the next as soon as it is current.

## The test
`TestRestartsDoNotWindTheTimerUpAgain` in `internal/replica`.

A review found that this let [a founder on an old copy fork at once](founder-on-an-overdue-copy-forks-at-once.md). A sole voter now waits up to five minutes.
