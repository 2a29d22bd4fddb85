# A node that did not see most clocks leap ahead ends a `ttl` early, if the depot that set it is away

**Status:** open

**Rank:** 3, wrong answer

**Exposed:** It takes most voters' clocks being set forward while a hold's depot is away, and a node that joins afterwards, or whose machine is off meanwhile. The document is kept as lapsed.

**Found by:** the developer of [the fix for nodes that did see it](clocks-that-leap-together-look-like-a-pause.md), of which this is what is left. The kind and rank are model-labelled.

## The cause

[A grace](../450-a-grace-for-time-in-doubt.md) is one node's own. Such a node has none once its neighbours have confirmed the new time, so it reads the document as absent, and an epoch that it proposes takes it.
By the code, the same goes for a proposer that has yet to follow the leap when its ballot's sample of clocks does, as in a large swarm. That was not staged.

## What could be done

Nothing has been tried. Neighbours could tell one another their leaps, or an epoch of format 10 could record them. Voters could also object to a draft that passes a deadline which they spare.

## The test

`lab/bugs/testdata/node-that-missed-a-leap-ends-a-ttl-early` is expected to fail.
