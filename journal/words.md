# The journal's words

[ARCHITECTURE.md](../ARCHITECTURE.md#words) defines the words of the present design, and [the index](README.md#words-for-the-measurements) those of the benchmarks.
This page has the rest. Entries 1 to 51 keep the words that the first design used, because its commits and tests have them too.

## Words that were renamed, or went with the first design

| In the entries | What it means | Now called |
|---|---|---|
| life, birth | one creation of a document, and the entry that records it | incarnation, create |
| End, Removal | the record that a document, or a field, was deleted | tombstone |
| marks (of a value) | the names of the values that it replaces | causal context |
| slot | one writer's place in one field | the same |
| tally | one writer's running total for a counter | counter shard, or total |
| pool | old tallies added together, with their writers forgotten | the counter's sum |
| Take, reading | what a set, retry or discard subtracts from a counter | reset |
| gate, needs | the buffer that held a change back, and the changes that it waited for | gone ([entry 65](65-the-merge.md)) |
| follow, fetch (in the relay) | to receive a writer's changes one by one, or as a run | stream, backfill |
| promise (in the relay) | a node's word that a run is on its way to it | gone ([entry 75](75-one-scheduler.md)) |
| holder, fellow | a node that has a snapshot, and one that is also fetching it | seeder, downloader |
| shun, patience, line | to avoid a source for a while; how long to wait for one; its queue | back off, timeout, queue |
| anchor | the small file that names a node's epoch | superblock |
| shelf | the snapshots on a node's disk | snapshot store |
| seal | the hash of a document's long values | value hash |
| splint, mark (in the log) | parity for the last write, and the note that it was synced | parity frame, sync marker |
| ledger | a node's extra copy of its own writes | own-writes log |
| folder (in a homecoming) | a node that folds one shard | worker |
| respite | putting off flushes during a storm | gone ([entry 74](74-deferred-flushes.md)) |
| roll call | how a node learns that a majority is in reach | quorum lease |

## Other words

| | |
|---|---|
| `450e2491`, `f4a07a2b`, `507aa630` | the commits of releases 0.2.0, 0.3.0 and 0.4.0. That of 0.1.0 is `967ae79` |
| abridged, annex, crowd, docket, clearing, epitaph, rebuttal, restatement, twins | parts of the merge, which [its page](../docs/formats/merge.md) explains |
| absentee, custodian, extract, lane, proof, spare | parts of the protocols, which [their page](../docs/formats/protocols.md) explains |
| backlog | the writes that a depot made while it was cut off |
| backer | an edit that keeps a document standing though its creation falls |
| candidate | a snapshot that has been proposed as the next epoch, and is not yet committed |
| difference | what turns one snapshot into a later one. To apply it is to *rebuild* |
| history, seed | one random run of the simulator, and the number that it replays from |
| ledger (of a replay) | the working memory in which claims are judged |
| loop, job | the one thread that runs a node's protocols, and background work beside it |
| manifest | the list of a snapshot's key ranges and their hashes |
| memtable, flush | the overlay's newest part, in memory, and writing it to a table on disk |
| planted bug | a fault put in on purpose, to show that a test can fail |
| rollout | the arrival of a new epoch at every node |
| roster | the swarm's list of members, kept in its own documents |
| rot | bits that change on a disk |
| storm | many depots returning at once |
| tail | the recent changes that a node keeps in memory for its neighbours |
| watershed | the point in a site's writes from which it has enforced a rule |
| witness | a file in the machine's memory, which shows that a disk is the one that its node last ran on |

## Commands and folders

Commands and paths in an entry are those of its day. In `8c622c3` the packages moved into one folder for each layer, and the test rigs into `lab/`. `merge` became `crdt`, `agree` became `paxos`, and `blackbox` became `check`.
`tideline bench` and `tideline-check` became `tideline-lab bench` and `tideline-lab check`. To repeat an old measurement, check out the commit that the entry names, or `d43f095`, the last of the first design.
