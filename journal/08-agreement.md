# Agreeing on the next epoch

**Status:** in use. The packages are now `protocol/paxos` and `protocol/compact`. [Entry 56](56-an-agreed-time.md) adds a time to the value, and [entry 57](57-when-to-compact.md) stops a slow fold from keeping a node out of live sync.

**Summary:** with no leader, up to a thousand depots must agree on one successor for each epoch. Every node builds the proposed snapshot for itself, and Paxos, spread as gossip, chooses its hash.
A voter that has restarted may have lost its vote, so each such voter raises the quorum by one, up to a limit called the *slack*. A search of every state of small votes found two successors only where that limit was passed or the rules were broken.

2027-01-04

An epoch may have only one successor. The voters are up to a thousand depots with eight neighbours each, a round trip may take
1.26 s, a fold may take a minute, and a depot restored from a backup looks healthy from inside. We use single-decree Paxos, spread
as gossip: `internal/agree` is the rules, `internal/compact` the timing.

## What is chosen: the hash
Our first design chose (cut, voters) and let each voter accept the hash of its own fold. Options, weighed by reasoning:

| Option | Trouble |
|---|---|
| Choose the cut; count accepts by hash | One faulty fold gives a cut two hashes. A later ballot re-proposes the cut, the other hash wins, and there are two successors. Guarding against that takes Fast Paxos's larger quorums |
| The proposer folds, then proposes the hash | Safe, but folds run one after the other, and voters would fetch a faulty proposer's snapshot |
| **Draft the cut, all fold, then propose a hash that two nodes got** | One more crossing of the swarm |

So it is plain Paxos on the hash, and the draft is a hint. Any two folds will do as witnesses, so a slow or faulty proposer costs
nothing. The odd one out raises an alarm and fetches. One witness is enough only when nobody else is still folding.

## Telling slow from dead
No timeout suits both a 30 ms fold and a 60 s one. Nodes whose fold is awaited raise a shared counter twice a second, and a ballot has stalled after
2 s of silence plus three crossings, measured by a ping on each link. Then anyone takes over, those who hold the snapshot first, with the same
draft. Rounds come in fours, an attempt and three rescues, so the round alone tells every node when to stop. A count kept by each node would let
two of them renew each other's allowance for ever.

## The model check
Breadth-first over real `agree.Node`s, with any message arriving at any time or never, restarts, rollbacks to any earlier disk, and a different hash in
every ballot. `TIDELINE_LONG=1 go test -v -run Model ./internal/agree` runs all of these; those under 100,000 states always run.

| Voters | Ballots | Slack | Rollbacks | States | Successors |
|---|---|---|---|---|---|
| 1 | 3 | 1 | 0 | 263 | one |
| 2 | 2 | 1 | 1 | 2,955 | one |
| 3 | 2 | 0 | 0 | 14,823 | one |
| 3 | 2 | 1 | 1 | 66,224 | one |
| 3 | 3 | 1 | 0 | 445,352 | one |
| 3 | 3 | 1 | 1 | 4,323,381 | one |
| 4 | 2 | 1 | 1 | 870,711 | one |
| a, then ab | 2, 2 | 1 | 0 | 17,748 | one |
| ab, then bc | 1, 2 | 1 | 1 | 88,656 | one |
| ab, then bc | 2, 2 | 1 | 1 | 4,049,792 | one |
| ab, then bcd | 1, 2 | 1 | 1 | 2,288,084 | one |
| abc, then cd | 2, 1 | 1 | 1 | 7,434,222 | one |
| 3 | 2 | **0** | 1 | 63,815 | **two** |
| 3 | 2 | 1 | **2** | 819,555 | **two** |
| 3, one of which **does not save** | 2 | 1 | 0 | 15,862 | **two** |

"abc, then cd" outgrew the model's tables and was dropped, until we made room for its 1,146 messages. The model starts a node afresh from its disk for each step; a property test covers
what that assumes, that merging news ignores order, grouping and repeats. The model also caught three bugs planted in `agree`: ignoring the prior proposal,
counting every vote as sure, and forgetting a promise at restart. A fourth, voting in an epoch older than the vote file, only kept the search from
ending, so it has a test of its own.

**One false alarm.** "ab, then bcd" first showed two successors. To save states, the model gave a machine a new writer id only if the epoch at hand
named the old one. So it could roll back while voting in the first epoch and keep the id that the second one trusted, which no real restart does.
Every rollback now starts a new run; nothing in `agree` changed.

## Cost
Simulated links and time, a fake store with folds of 10 to 15 s, one seed (`go test -run - -bench Rollout -benchtime 1x ./internal/compact`):

| Link | Voters | Request to last swap | Sent by each depot | Of that, the value |
|---|---|---|---|---|
| leo | 60 | 15.7 s | 55 KB | 10 KB |
| leo | 600 | 16.7 s | 183 KB | 95 KB |
| leo | 1,000 | 17.1 s | 283 KB | 167 KB |
| geo | 60 | 22.3 s | 51 KB | 10 KB |
| geo | 600 | 27.4 s | 235 KB | 105 KB |
| geo | 1,000 | 30.1 s | 386 KB | 184 KB |

Each had one proposer. Nothing is sent between votes. The value is pushed, and two neighbours sometimes push it at each other at once: it crosses a link
about 1.5 times at 600 voters, where it is 16 KB. Pulling it would save some 80 KB in an epoch for a round trip on every hop, so we did not build that.

## What the swarm tests found
- Replacing a damaged vote file announced a promise to no ballot, and neighbours rightly closed the link.
- A proposer whose cut nobody could fold was first in line to rescue its own ballot, with the same cut. It now goes last.

After those, 5,000 seeded histories of restarts, cuts, failed saves and faulty folds passed.

## Limits
- If every copy of an accepted snapshot is lost, nobody can fold its cut, and no quorum can form without its acceptor, compaction is stuck. Such an
  acceptor delays its promise so that the others can go on without it, if there are enough of them.
- A depot that returns from isolation with a spent, higher ballot ends the attempt under way. The timer or the request then starts another.

## Waiting for stragglers, again

The commit first waited once, half as long as the quorum had taken. On 60 VMs under full load, folds took 10.5 to 38.6 s with a median of 15.6. The commit came at 25 s, seven
nodes were cut off from live sync until they finished, and write-to-visible p99 was 8.9 s against a bound of 5. Simulated folds had all been within half of one another. Now each
further accept renews the wait, up to 45 s in all. Letting the two epochs trade changes would also cure it, but a counter's pool means different things on each.
