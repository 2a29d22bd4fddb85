# A homecoming where nobody stayed

**Status:** in use wherever a homecoming is.

**Summary:** a homecoming's cut was the leader's clock plus the bundles, which is right only if the leader is current. After an even split nobody is. Such a leader now makes a *general* call: every depot hands in a bundle,
the cut is those alone, and a majority of the voters must vouch that it has all that they hold. A depot that is gone or late is bundled by another that has its changes.

## The problem

An epoch moves the time on and makes verdicts final, so a cut that lacks shared changes gives wrong answers ([journal 216](216-the-homecoming.md#what-failed)). The first cure let a returner lead only if every depot in touch had a bundle.
That was too strict, since one idle or late depot among 600 ended the homecoming. It was also too loose: it went by gossip, and left out whatever the others held of a depot that had died.
And the simulator accepted any cut.

## The options

Only the last was built.

| Option | Verdict |
|---|---|
| Leave late depots out, as late returners are | After rolling outages, that leaves out changes which a majority holds. And in a region nearly every claim names another depot's release, so one missing writer makes them all wait |
| The leader's half counts as having stayed | No help when all were alone, as when the hubs were down. Nor for a dead depot of the other half |
| Hold back runs only for the writers that are offered | The leader must still learn what it lacks, and a depot may die after offering |
| **Everybody bundles, a majority vouches, and proxies fill the gaps** | Any node on the parent can fold, since no overlay is read. It is the same proof by which a node becomes current after a split. It costs twice the bundles |

Proxies wait until the hand-ins have stood still for 2 s, and then go in turns that double in size, so that about one acts. Each bundle of a proxy's is about as large as its own, which bounds its memory.
They also act when the leader is current, for a region that returns together.

## The check

At each call the simulator notes what any majority of the voters holds, and every depot that is current. If that call's candidate is committed, its cut must include that.
With the old fault planted, it fails the 135th history. Its one false alarm took a damaged disk to hold what it had once synced, which it no longer does.

Each history now ends with a return, and 452 of 1,000 commit a homecoming, where about a third did. A fifth are on geostationary links, where none is called, and a quarter begin on the previous release.
They showed two more faults. A folder that held a proxy's slice as well as the owner's could answer differently from the others, so folders now use just the drafted bundles. And a depot that held the whole cut did not tell its watchers of the dropped conflicts.

On real nodes, a depot that had stayed was restarted in mid-call, held more than the call's clock, and bundled the other stayers one by one while the leader waited. Now only a depot that cannot have had their later changes is a proxy.
