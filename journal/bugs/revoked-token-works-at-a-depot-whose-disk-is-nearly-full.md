# A revoked token goes on working at a depot that is in touch, if its disk is nearly full

**Status:** fixed

**Rank:** 2, security

**Exposed:** A swarm with swarm-wide tokens, in which one depot took no changes when a token was revoked: its disk was full or failing, or it was on an older epoch.

**Found by:** a tester of the operator's tools, on real nodes.

## How it showed

A depot had 20 MiB free. `token revoke` was answered 200 elsewhere, and 30 s later the token still read and wrote there. It was an admin's, and made a new token that worked at every depot. That breaks P77.

## The cause

A revocation is a change. Such a depot keeps its last room for its own clients, and takes no changes from peers. The same holds for a depot that has yet to reach the newest epoch.

## The fix

While a node is not current, or cannot store changes, it asks a current neighbour every 5 s which of its tokens have gone. It names the change that made each, so one that the neighbour has yet to hear of does not pass for revoked.
It refuses those until it has caught up, and goes on serving the rest. To refuse every swarm-wide token meanwhile was not chosen, since a rejoining depot must keep answering.

What it learns is kept in memory, for its disk may take nothing. So after a restart it honours the token again for about 5 s from when it has a current neighbour, like a depot that was cut off.
Removals and revoked certificates still reach such a depot only as changes, which P76 allows. A token that was made meanwhile is unknown there until it catches up, as before.

## What it cost

One small request every 5 s from a node that is behind. At first it named every token, which [filled a thin uplink](token-check-fills-a-thin-uplink.md). It is a new kind of request, within protocol 9.

## The test

`TestADepotThatTakesNoChangesStillDropsARevokedTokenAndNoOther` in `internal/replica`, and the reproduction.
