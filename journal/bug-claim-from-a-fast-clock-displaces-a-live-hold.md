# A claim from a depot whose clock is ahead displaces a final hold that has not expired, until the next epoch

**Status:** open

**Rank:** 2, wrong answer

**Exposed:** It takes a hold with a `ttl`, and a claim on it at a depot whose clock is ahead and has no witness; if the hold would run out before the next epoch, its holder loses it for good.

## How it showed

Ada's hold was final, with ten minutes to run. A depot whose clock was months ahead claimed the key, and every depot then showed Bea, and listed nothing.
Ada cannot renew what does not show. So an epoch ten minutes later finds the hold expired, and makes Bea's claim final.

## The cause

This is what is left of [the fast clock](bug-fast-clock-destroys-live-documents.md). All depots must give a claim one verdict, so only an epoch's time can refute it.

## The fix

None has been built. Making a fold fell every such claim with a timestamp from the future was rejected on paper: the hold has run out by then, so both would lose.

What is left to try: a depot that knows the time, and receives a claim which took over a deadline that is still ahead, writes a refutation that the replay goes by. Or it asks for an epoch at once, which only shortens the harm.

## What it cost

Nothing.

## The test

`lab/bugs/testdata/claim-from-a-fast-clock-displaces-a-live-hold/run`, which is expected to fail.
