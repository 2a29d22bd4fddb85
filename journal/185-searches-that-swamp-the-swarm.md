# Searches that swamp the swarm

2027-01-08

**Status:** in use.

**Summary:** on 600 slow nodes, a return never ended if a few dozen depots had just died. Searches for routes filled the nodes, which made requests slow, and each slow request started more searches.
A node that hears many searches now holds back its own, and sends requests the way that the depot's changes come.

## How we knew

[Three runs on 600 nodes](184-six-hundred-nodes-again.md), with 0.14 of a core each and little data. The one that lost no machine, and had one hour away, converged in 25 s with 3 MB for each node.
The two that lost a machine, after three hours away, did not converge. A minute after the heal, one node received 4.7 MB in 30 s on the topic that `ask` uses, and 0.6 MB of changes.

After a return each depot's list of superseded values is copied to its keepers, which ask one another what they have. A dead depot counts as in touch for about a minute in a swarm of this size.
Every call with no answer in three seconds flooded a search, which is about 5,000 frames, and did so again every three seconds. Each answered search sent the request once more.
At about 22 bytes a frame and ten links, the bytes above are some 700 searches a second. No test had more than twelve depots.

## Options

| Option | Why, or why not |
|---|---|
| Double each call's pause | A call lasts 20 s and is then made again, so that saves about half. The cost still grows with the square of the swarm |
| Join searches for one depot as they meet | Still up to 200 a second, and more state at every node |
| A fixed budget for each node | A roll call is one node searching for all the others, and should be quick |
| **Pace a node's searches by those that it hears** | Kept. Every node hears every search, so no message is needed. The swarm's rate grows with the square root of its size. A small or quiet swarm behaves as before |
| **Fall back on the relay's subscriptions** | Kept, since paced searches alone would leave most calls with no route. Those already form a tree toward each writer, and cost nothing. They may be missing or circular during a storm, so searches stay |
| **Send a search for a neighbour to it alone** | Kept. Most keepers are neighbours, and the mesh finds a dead link by itself. A search's answer could also replace a direct link with a detour. At first we just sent the request again, which doubled slow answers: a list took 41 s to copy on `geo`, and failed its test |

In the test, 200 depots each keep calling a dead one and a living one for a minute. A node received 14,424 frames without the pacing, and 3,807 with it, and every call to a living depot was answered.
On the 600 slow nodes, with 40 destroyed, the return then took 21.8 s. That build had the day's other changes too, but a node's bytes on this topic, up to 40 or 50 s after the heal, fell from 10 MB to under 1.

## A wrong guess

We first took the run for one that was merely starved, since the hypervisor withheld up to 60% of the cores. The traffic after the last write showed otherwise.
