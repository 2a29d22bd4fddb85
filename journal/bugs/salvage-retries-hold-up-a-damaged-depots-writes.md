# A depot that keeps retrying an unreadable table can take over a minute to hand over its writes

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** It takes a depot whose disk will not read part of its overlay, with writes that no other depot has, on a slow link. Its neighbours say `rejoining` meanwhile. In the one case seen they had the writes after 68 s, where 60 are promised. Nothing is lost.

**Found by:** the simulator, in history 9586.

## How it showed

Three depots were on geostationary links, and one had a damaged overlay. After all faults had ended, the other two needed some 2 kB of its writes. One had them after 61 s, and the other after 68.

## The cause

A table that the disk has refused is tried again, at pauses that double. Each try ends by resetting the relay (`Replica.salvage`), even if it took nothing back, and a reset drops every run that the depot has packed.

Three times in a row, a reset came within three seconds after a run was packed, before the neighbours had it. After the second and third, each neighbour still had an offer of the unfinished run from the other. So they waited out a timeout that doubles too, some 13 s and then 28, before they asked again.

## The fix

A salvage only adds to the store, so the relay need not start again. It now takes note of whatever the store has gained (`Relay.NoteHeld`), and keeps its runs. That holds when a try fails half way too, and needs no word from the store of what it applied.

## The test

`TestTriesAtAnUnreadableTableDoNotHoldUpADepotsWrites`, in `internal/replica`, depends on no seed. Without the fix the depot packs its backlog four times in three tries, and with it once.
