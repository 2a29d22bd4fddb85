# 206. Spent claims stay home

**Status:** built, for format 9.

**Summary:** a depot that is alone takes back the claims that it has itself released, with a second sort of sift, and lists their documents as `spent`.
No run or bundle then has them, so nobody judges them, and they fill no quarantine.

## The problem

In `contend` a depot books berths and releases them a few seconds later. After three hours away, 200 depots hold 7.8 million transactions, of which about 15,000 concern a berth that is still held.
Every node took in all of them (195 MB packed), judged each against whoever held the berth by then, and kept 9.5 million quarantine entries. Judging and folding took over 1,000 s of one core.

[Journal 104](104-a-backlog-of-claims.md) kept them as the only record of double bookings. They are a poor one: 26% of those listed had overlapped no other booking, and 41% of the real overlaps were not listed.

## The rule

`crdt/aside_spent.go` states it. The promise needs only that the depot created and deleted every document of the transaction, and that nothing which is sent rests on it. Two things turned out to rest on a released claim, beyond edits of its document:

- **A later claim's turn.** A transaction comes after those that it names, whatever its timestamp. If that has delayed a claim that stays, what it names stays too. Otherwise the depot, which changes its replay in place, and the others, which never see the spent ones, would give it different turns.
- **A later claim's tie to an older release.** A claim on an empty key names only the last release. Take that away, and nothing makes the claim wait for the release before, so an epoch that lacked that one would make it fall with no rival.
  So spent claims must come before all else that stays on their key, or after. A claim that is still held thus keeps its predecessors, and through batches theirs. The next sift takes them, once it is released.

## Options

| Option | Why not |
|---|---|
| Leave them out of runs, and tell nobody | The depot would go on judging what the others lack, and differ from them until an epoch |
| Let only an epoch drop them | It needs a quorum and a homecoming, and the depot would first judge them all on the new epoch |
| Sift once, after the swap, as for beaten values | The swap has then judged them all, and most have fallen, so operators may have retried them. Listing hours of claims would hold up the return |
| Count any claim that names a release as resting on it | One lock that is held at the moment of the sift would keep its whole history, even on a key that nobody else has used |
| Judge everything afresh after each sift | That includes up to 200,000 transactions of other depots, under the lock that every read needs |
| **Sift every 1,024 releases while alone, and as the first link comes up** | Chosen. The replay forgets them on a fork, and takes back the few that clients' writes have kept meanwhile |

## What must never happen, and what if it does

A spent claim must not leave without its sift: an epoch could make it final, and its release is gone. So the relay forgets its tail before a sift; runs, hand-ins and adoption wait for it; and a cut, a bundle or a backup counts as having sent what it names.
A copied disk can still do it. A node that holds the claim then judges afresh when the sift comes, and if an epoch holds it, the sift deletes its document.

## Measured

Six nodes converged in 5.4 s, with a clean audit, and the build at 4bf518bc in 13.5 s. One returning depot had taken back 11,223 transactions. Each is one run on three busy cores, and the builds differ in much else, so not all of that gain is this change's.

    tideline-lab bench rejoin --workload contend --outage stopped --seed 8101 --age 2 --hours 1 --margin 4s --moment 0.1 --scale 0.05 --link-scale 0.1 --rate 30 --bookings-every 1

It has not been run on 60 or 600 depots.

## Checks

`TestWhichClaimsAreSpent` has the rule's cases. `TestSiftingSpentClaimsLeavesTheVerdictsOfAFreshReplay` compares the depot with one that never saw them. A fifth of the simulator's histories book keys, as do all of `TestHistoriesWithSpentClaims`.
There the reference leaves the writes out whole, package `model` checks from the clients' side that each was released, and the lists are checked as superseded values are.

## What failed

- At first only 83 writes were spent in 150 histories, since random batches tie every claim to one that is held. With whole bookings it was 9,242 in 400, and two of those histories failed:
  a restart read spent records from the log again, after a table had dropped them, and judged them. Standing claims then fell, at that depot alone (`TestASpentClaimThatComesAgainIsNotJudged`).
- Held claims keep more than was expected where keys are few. On six real nodes with about 1,000 berths, each of a depot's first three sifts took 770 to 1,140 transactions, and left about as many. The full size has a hundred times the berths. There one store, with three hours of bookings and no renewals, was left with 15.
