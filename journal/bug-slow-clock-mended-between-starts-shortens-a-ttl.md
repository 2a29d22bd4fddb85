# A slow clock that is mended between two starts can still shorten a `ttl`

**Status:** open

**Rank:** 3, lost data

**Exposed:** It takes a clock that stood still, a node that starts cut off and over five minutes after it stopped by that clock, a write with a `ttl`, and then a second stop during which the clock is mended or the file `time` is lost.

## How it showed

A review of [the fix for a clock that stood still](bug-clock-that-stood-still-shortens-a-ttl.md) read the rule for restarts. The reproduction drives that rule alone; it has not been seen on real nodes.

## The cause

A node cannot tell a clock that was mended from a long stop. It doubts the gap only if the clock seemed to have stood still at an earlier start, which it guesses from a gap of under five minutes. A slow boot defeats the guess. A node that has lost its record doubts nothing.

## The fix

To doubt every such gap takes one condition out of `timeRecord.restart`, and loses nothing. But a depot with a right clock that is cut off, and switched off at night, would then have its expired documents quarantined, though they raced nothing. So that was not done.

Left to try: measure from the machine's boot and not the node's start, and note the boot's identity, so that a mere restart of the node shows any leap exactly. And doubt all of the depot's unsure deadlines if the record is damaged.

## What it cost

Nothing yet.

## The test

The reproduction is `lab/bugs/testdata/slow-clock-mended-between-starts-shortens-a-ttl`.
