# Documents stayed refused as `repairing` though their damaged table was gone

**Status:** fixed

**Rank:** 3, crash or hang

**Exposed:** It took damage to an overlay table that was first met just as an epoch made that table needless.

## How it showed
In a simulated history, a depot that was current and had no damage left refused a write as `repairing`. It would have done so until its next scrub or epoch.

## The cause
The judge withholds a key that it could not read, and those that transactions tie to it, until a repair has it start again. But a merge drops, unread, a table that the epoch covers.
If that came before the repair, there was nothing to repair any more, and the judge kept its guesses.

## The fix
A judge that has guessed starts again after a merge. A judgement that was prepared for a swap is not used if it has guessed, since the merge may come before its first use.

## What it cost
While some key cannot be judged, the undecided transactions are judged once more after each merge, and at a swap.

## The test
`TestAKeyIsJudgedAgainOnceAnEpochHasMadeItsDamagedTableNeedless` in `internal/storage/store`.
