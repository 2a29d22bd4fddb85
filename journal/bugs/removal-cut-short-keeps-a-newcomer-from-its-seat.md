# A removal that a restart cuts short keeps a newcomer from ever getting a vote

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** It takes a depot that stops in the seconds in which it is removing another, and an operator who does not run the removal again.

## How it showed

A review of [removals](concurrent-removals-end-compaction.md) restarted a depot that had begun to remove a newcomer. The newcomer stayed a member, but no epoch seated it, and nothing said why.

## The cause

A proposer leaves out a newcomer whose removal has been begun. Only the start of the node that had begun it could take that back.

## The fix

Once it has caught up, a depot takes back the removals that its earlier starts left unfinished. If that depot never returns, [an alarm says what to do](removal-whose-depot-never-returns-unseats-a-newcomer.md).

## What it cost

Nothing.

## The test

`TestARemovalThatARestartCutShortIsTakenBack` in `internal/replica`.
