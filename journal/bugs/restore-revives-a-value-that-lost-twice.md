# A restore brings back a discarded value, if an equal one had lost before the backup

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** A depot that was restored from a backup, and whose field had lost with the same value before and after it, as a status or a flag may.

**Found by:** a tester of the fixes to superseded values, on real nodes

## How it showed

A depot's value lost a race and was in the backup. The depot wrote the same value again, lost again, and an operator discarded the entry. After a restore by the runbook it was listed again, and a retry by filter wrote it.

## The cause

A list has one record for each key, field and value. The second change's record of leaving had replaced the first's, and took away only its own change.

## The fix

A record now names the changes whose records it has replaced, the last of each writer, and its leaving takes those away too (`superseded/sameplace.go`). Letting the later time decide would have been simpler, but after a clock was set back it would drop a value that nobody had settled.

A record remembers 16 writers, and each start of a depot is one. A value that has lost again under more than that since the backup is listed again, which is the safe side.

## What it cost

About 20 bytes in a record for each earlier writer. Records on disk, in backups and between depots have the new part `earlier`.

## The test

`TestARestoreDoesNotReviveAValueThatLostAgainAndWasSettled`, in `internal/daemon/node/settled_test.go`. Those in `internal/daemon/superseded/sameplace_test.go` check that nothing else is taken away.
