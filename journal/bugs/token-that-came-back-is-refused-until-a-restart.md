# A token whose write was given up and came back was refused at one depot until a restart

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** A depot that took no changes while it held the write that made a swarm-wide token, which a neighbour had given up for lost. No released build had it.

**Found by:** a tester, by reading the fix for [a revoked token at a full depot](revoked-token-works-at-a-depot-whose-disk-is-nearly-full.md). A simulated swarm then showed it.

## How it showed

The next epoch brought the write back, and the token worked at every depot but that one.

## The cause

The neighbour's clock covered the write and it showed no token, so it called the token revoked. The depot kept that until it stopped.

## The fix

It forgets what it was told once it has been current, and taken changes, for a minute. A real revocation has reached it as a change by then.

## What it cost

Nothing.

## The test

`TestATokenThatWasGivenUpAndCameBackIsHonouredAgain` in `internal/replica`.
