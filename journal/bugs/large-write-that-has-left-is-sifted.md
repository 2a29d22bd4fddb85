# A large write that had reached other depots could be sifted as if it had never left

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** It took a write of over 256 KiB, or less on a thin uplink, that was then beaten, at a depot that missed an epoch and lost its disk soon after it returned.

**Found by:** a developer, by reading.

## How it showed

It was found by reading. A sift withdraws beaten values before a second disk has listed them, so it may take only those that no other depot has confirmed. It could take this one.

## The cause

The store is told of each change that is streamed, and sees each run that it is asked to read. A single large change is packed from memory, and passed by both.

## The fix

The store is told of that one too.

## What it cost

Nothing.

## The test

`TestAChangeThatLeavesTheTailAsARunIsReported` in `internal/protocol/relay`.
