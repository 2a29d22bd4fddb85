# A node that did not see most clocks leap ahead ends a `ttl` early, if the depot that set it is away

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** It takes most voters' clocks being set forward while a hold's depot is away, and a node that joins afterwards, or whose machine is off meanwhile. The document is kept as lapsed.

**Found by:** the developer of [the fix for nodes that did see it](clocks-that-leap-together-look-like-a-pause.md), of which this is what is left. The kind and rank are model-labelled.

## The cause

[A grace](../450-a-grace-for-time-in-doubt.md) is one node's own. Such a node has none once its neighbours have confirmed the new time, so it reads the document as absent, and an epoch that it proposes takes it.
By the code, the same goes for a proposer that has yet to follow the leap when its ballot's sample of clocks does, as in a large swarm. That was not staged.

## The fix

A heartbeat that has the time of day also has its sender's grace. A depot that has joined or rebooted takes the longest that it is told of in its first minute in touch, for the leaps from before it first heard the time.
The minute keeps nodes from handing a grace back and forth for ever. Older releases have no grace to tell of.

The proposer that has yet to follow a leap is still unstaged, and unchanged. [A leaf](leaf-gives-away-a-live-hold-after-the-clocks-leap.md) and [a restarted depot](restarted-depot-gives-away-a-live-hold-after-the-clocks-leap.md) were bugs of their own.

## What it cost

About 13 bytes a leap on each link every 5 s, while there is a grace. Nothing otherwise. That is counted, not timed.

## The test

`TestANodeThatMissedALeapLearnsOfIt`, in `internal/replica`, after a reboot and on an empty disk.
