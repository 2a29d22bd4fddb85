# A deadline that was set by a fast clock stays too late, even after that clock is mended

**Status:** open

**Rank:** 3, wrong answer

**Exposed:** It takes a depot that starts with its clock ahead, and a write with a `ttl` before it has heard its neighbours' time. The document lives longer by the clock's error, so a hold blocks others until you delete or renew it. Nothing is lost.

## How it showed

The check against the promises had excused every deadline that a wrong clock set. Without that allowance, the record of `clocks`, seed 542693, breaks P58. A node that had just started an hour ahead took a hold for one second.
It learnt the time within a moment, but the hold still showed, and was final, with an hour to run. That is lasting harm, against P45.

## The cause

A depot that finds that its clock was slow [puts its unsure deadlines off](bug-clock-that-stood-still-shortens-a-ttl.md). One that finds that it was fast does nothing.

## The fix

None has been tried. The depot knows the error, and could write each deadline again, earlier. But others may have written to the document meanwhile, trusting the deadline that they read, and their writes would then have to be listed.
A shorter way covers a depot that starts in touch: let a write with a `ttl` wait a moment for the neighbours' time.

## What it cost

Nothing yet.

## The test

`lab/bugs/testdata/fast-clocks-deadline-is-never-brought-forward`, which is expected to fail.
