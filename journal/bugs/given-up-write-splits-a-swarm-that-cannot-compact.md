# Two current depots differ in a write that one of them gave up, for as long as the swarm cannot compact

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** It took damage to every copy of a write, an absent depot that held it, and a swarm that could commit no epoch when that depot returned, such as two restarted voters out of three.

## How it showed
A review let one of three depots give up a write, stopped the second, and brought back the third, which had the write. Five minutes later both were current, and only one showed it.

## The cause
The marks and the real changes have the same numbers, so the two clocks are equal, and nothing told either depot that they differed. Only an epoch decides between them.

## The fix
Any node that holds marks which no epoch has decided on names their holes on the roster, as it asks for that epoch. It need not be the damaged one, which may have gone since.
A node that has real changes in such a hole tells its clients that it is stale, raises an alarm, and asks for an epoch too. To its peers it stays current, since the epoch may need its vote. So all the depots that say that they are current agree.
In a hole of over 1,024 changes, one mark stands for several, and a node may hold both that mark and the first of them. It then looks through its overlay, once.

Two other ways were dropped. To call every node with an undecided mark stale would keep a small swarm stale whenever one depot is away, though nobody differs.
To send the real changes to the others would need a second way to carry changes, since every protocol ignores numbers that a clock covers.

## What it cost
The depot with the real write is stale until the next epoch, and still serves. It learns of the hole 2 to 32 s after that was filled, or as it catches up. A loss on the roster has one more field.

## The test
`TestADepotWithAWriteThatOthersGaveUpIsStaleUntilAnEpochDecides` in `internal/replica`.
