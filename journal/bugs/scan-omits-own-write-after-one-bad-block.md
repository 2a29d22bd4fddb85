# After one bad block, a current depot left its own write out of scans, and listed it nowhere

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** It took damage to a peer's creation of a document that this depot had edited, while that peer was away.

## How it showed
Scans, queries and feeds answered 200 without the write, the quarantine was empty, and a read of the key got 503, until the next epoch.

## The cause
Such a write is listed as an orphan only once an epoch holds it. Refusing scans until then had once left a converged swarm unable to scan for an hour, so the refusal had been taken back.

## The fix
Scans refuse again, and the wait is cut short. A current depot that has had damage, or that has just refused such a document, looks for such writes, and asks for an epoch at once if it has one. That epoch lists the write.

## What it cost
One extra compaction, also in a swarm that otherwise compacts only on request. Scans across the document get 503 until it ends, and for longer if the voters have no quorum.

## The test
`TestAWriteWhoseDocumentWasDamagedIsNeverPassedOver`, in `internal/replica`.
