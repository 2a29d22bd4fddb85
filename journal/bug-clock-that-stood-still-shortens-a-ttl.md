# A depot whose clock stood still while it was off gives its writes too short a `ttl`

**Status:** open

**Rank:** 2, lost data

**Exposed:** It takes a machine with no clock battery that resumes from the time at which it stopped, starts again while cut off, and takes writes with a `ttl` that is shorter than the time for which it was off.

## How it showed

We looked for what was left of [the reset clock](bug-slow-clock-loses-writes-with-a-ttl.md). A depot was off for three hours, and its clock did not count them. A booking with `ttl=2h` was acknowledged, and had expired everywhere when the link returned.

## The cause

A deadline is the writer's time plus the `ttl`. Nothing on the disk contradicts such a clock, so the node cannot know until it meets a neighbour, and nothing then corrects the deadlines.

## The fix

None has been built. Two were rejected on paper. Refusing a `ttl` after every start without a witness would stop holds at each cut-off depot that restarts. Listing all that expires by such a deadline would fill the quarantine with writes that raced nothing.

What is left to try: when the first witness shows the clock to have been slow, the node puts off each deadline that it has set since, by that error. It must remember across restarts which writes those were.
And no epoch may expire them first, so either the backlog waits for the renewals, or a fold spares such a deadline once. Clearings that other depots make meanwhile are void already, as after any renewal.

## What it cost

Nothing.

## The test

None in the ordinary suite. The reproduction is `lab/bugs/testdata/clock-that-stood-still-shortens-a-ttl`.
