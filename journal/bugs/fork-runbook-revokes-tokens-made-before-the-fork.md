# The fork runbook revokes good tokens that were made before the fork

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** A fork that came of an old copy, in a swarm that had made tokens since that copy.

**Found by:** a tester who attacked the fix for [undone revocations](fork-runbook-undoes-revocations.md), on real nodes.

## How it showed

After the runbook, a token that nobody had revoked got 401 at every depot.

## The cause

The new step revoked every token that the forked side did not list. That side knows only the tokens of the day of its copy. The page's test had that very case, and took the 401 for success.

## The fix

The runbook lists the old copy's tokens too, and revokes only those that the copy has and the forked side has not.

## What it cost

Nothing.

## The test

`TestRunbooks/fork.md` in `e2e` now has one token that the forked side revokes, and a later one that must go on working. `lab/bugs/testdata/fork-runbook-revokes-tokens-made-before-the-fork` (at `ad775b05`) runs the page's commands too.
