# Leaves in a large return

2027-01-10

**Status:** in use from protocol 12. It has been shown in the simulator, and not compared on real nodes.

**Summary:** a leaf now stays for a minute with an upstream that is only catching up. Three other changes to hubs were weighed, and not made.

## Going round the hubs

A hub is stale while it lacks a long backlog that a neighbour has. When a thousand sites return, that is every hub, for as long as the backlogs spread.
A leaf left a stale upstream after 10 s, or after one second on a new link. The next was no better, and each move costs four round trips of 1.3 s, and the hand-in under way.
We found this by reading. In a simulated swarm whose hub takes in one slow backlog, the leaf left after 10.1 s.

| Option | Verdict |
|---|---|
| Wait longer for every stale upstream | One that is cut off would hold a leaf's writes for that long |
| Ask the next upstream first, and move only if it is current | A second link would count as the leaf's there, for questions and in the fleet's view |
| Only while the relay is behind, or the hub has its proof | A hub that has been long behind loses its proof, and is stale for some round trips after it is level. Its leaves would go just then |
| **The pulse says that the hub is sound, in touch and on the newest epoch** | Chosen. The leaf's writes pass through such a hub meanwhile |

The price is that a leaf whose hub alone lags is stale for a minute, and not 10 s. A hub that is behind on an epoch is left as before.

## Not built

| | Measured | Why not |
|---|---|---|
| A dead hub's ships wait 14 s | Their writes are ashore 22 s after its death, on 150 kbit/s | It is within the target of 60 s. A shorter wait would move a hundred ships whenever a busy hub's loop stalls. To dial the next while waiting would be safe, and gain about 10 s |
| A hub shares no pieces among its leaves | A hundred first fetches of 10,000 documents took it 10 s | These ships have no keys in common, so there is nothing to share. Ships that read the same keys each cost the hub that much |
| A hub's epoch reads each leaf's keys | [79 ms for 30,000](326-five-hundred-partial-leaves.md#after-an-epoch), so under 3 s for a hundred of these | Its own fold takes about 20 s. Hashes of ranges would not help, since an hour changes every range |
