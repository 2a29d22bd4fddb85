# 257. Lost claims that were released go to their own depots

**Status:** built, for format 9.

**Summary:** a homecoming's fold drops the documents that one returning depot claimed and released, if those claims have lost. Their depot collects them from the folders, and lists them as `released`.
Lost claims that are still held stay in every depot's quarantine.

## The problem

A claim on an empty key builds on the release before it, and batches tie neighbouring keys together. So once one of a region's claims loses to a depot that stayed, nearly all its later ones fall too.
At 600 depots that is 9.5 million quarantine entries on every replica, and a difference of 307 MB where the documents need 1.4. A model of the links gave 229 s for that, and 37 s without.

## Which claims go

| Option | Verdict |
|---|---|
| Call a region's released claims spent, and judge none | Other depots have seen them and built on them. It would change verdicts that had no rival |
| Drop every lost claim of a backlog | A list cannot retry a claim as the quarantine does, and those that are still held are just the ones that an operator must act on |
| **Drop a document that one writer created and deleted, if every write to it has lost** | Chosen. Nobody retries those, and they are all but about one in a thousand |

So a document that a region patches with conditions for hours, and never releases, still leaves an entry for each lost claim at every depot.

The plan had been to keep a bit for each transaction in the epoch, so that later claims would still fall with the dropped ones. It is not needed: a snapshot already forgets a lost claim once an operator has discarded it, and the replay is right without it.
A later renewal or release still falls, since its document is gone. A claim on the empty key stands if the key is really free.

## How their depot learns of them

A depot finds its [beaten values](212-a-fold-drops-beaten-values.md) by comparing its changes with the new snapshot. That cannot work here, since a released claim leaves nothing whether it stood or fell.

| Option | Verdict |
|---|---|
| Judge them itself | It lacks the other side's changes, and would have to judge its whole region's |
| List all its released claims | Some did not lose |
| The manifest has the verdicts | After an even split that is about 3 MB, by estimate, of which the leader is at first the only source |
| The custodians of each shard's spool list them, as they do lapsed values | 64 segments for each of 200 to 600 depots, of which every node hears, and a search of the swarm for each holder. It is kept for when anything fails |
| **It asks the folders, on the links by which it handed in** | Chosen. It gets only its own, and makes one list of them before it swaps |

It then gives a receipt for each spool, so no count or digest is needed: a custodian stands in unless it finds its own.

## Checks

The simulator's reference says what each fold drops. It requires that nothing else changes, and that the clients' own requests claimed and deleted each such document. They are then held to the same as beaten values.
Package `model` is still told of them as final entries, so it judges later verdicts as if they were there. `TestHistoriesWithReleasedClaims` plays regions that book keys, and the benchmark audits the lists.

## What failed

The first rule dropped nothing. A fold marks a lost creation with an entry that has no writer, and the rule took that for somebody else's write. Only the count of rare paths showed it.
