# A conditional write can turn a `lost-claim` entry into an `expired` one

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** A hold with a `ttl` had to be cleared away and then lose, and a conditional write had to follow. Only the entry's reason was wrong.

## How it showed

In one of 9,000 tales, a write into a hold that lost was listed as `expired` once its depot had made a conditional delete.

## The cause

A conditional write takes over a lost hold that a plain write has cleared away, and leaves a clearing in it. A lost incarnation that holds part of a standing conditional write is taken not to have been beaten after all.

## The fix

A clearing does not count for that if the creation has fallen (`State.wasSweptAway`).

## What it cost

Nothing.

## The test

The tale `takeover-of-a-lost-hold-changes-no-reason` in `lab/sim`.
