# 535. A node that cannot judge the time takes it, and the grace, from a neighbour that can

**Status:** in force.

**Summary:** A node with one neighbour goes by that one's time, if others bear it out. A node with no witness to a leap takes over its neighbours' grace. A leap that only corrects one node gives none.

## The problem

Four bugs had one shape: a node judged the swarm's time by too little. A [spoke or leaf](bugs/ship-with-a-slow-clock-has-its-holds-granted-twice.md) saw a tie that its hub did not.
A [corrected depot](bugs/one-slow-boot-makes-depots-show-expired-holds-and-spreads-to-right-clocks.md) saw a leap that never was. A [restarted depot](bugs/restarted-depot-gives-away-a-live-hold-after-the-clocks-leap.md) and a [leaf](bugs/leaf-gives-away-a-live-hold-after-the-clocks-leap.md) missed a real one.

## The options

| Option | Why not, or why |
|---|---|
| The hub goes back to a slow spoke's time | One wrong clock would move the swarm's |
| The spoke goes by the hub's clock | That may be the wrong one, by up to 30 s |
| The spoke goes by the time that the hub goes by | Built. It waits 5 s after going back, since a hub that sees a tie follows its spokes |
| Every leap ahead gives a grace | A machine that was paused would show expired holds |
| Neighbours' graces are always taken over | Nodes could hand one back and forth for ever |
| They are taken over for a minute after a start, or a leap with no witness | Built |

Only the options that were built were run. None touches a write.
