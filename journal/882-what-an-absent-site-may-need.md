# What an absent site may need

2027-01-10

**Status:** in use in format 11. It extends [journal 141](141-epitaphs.md).

**Summary:** a plan names the sites that are away, with when each left and what it may write. A fold keeps the epitaphs of the documents that those had seen alive, and lists their lapsed values six weeks longer.

## The problem

A snapshot had room for 4,096 epitaphs of each age. At 300 expiries a second, nearly every timely edit from a ship was quarantined if its document had expired meanwhile. Lapsed values went after a week, and so before a ship of 40 days could look for them.
To keep all for 40 days would take 26 GB.

## The design

A site can edit only what it has seen, and in time only what was alive when it left. So what it needs does not grow with its absence: it is at most the documents with deadlines in its prefixes, at that moment.

| How a fold learns who is away | Verdict |
|---|---|
| From a document in the parent | One epoch late, and short deadlines pass in that first one |
| From a document in the cut | Every shard of a homecoming would need it in its slices |
| From whose writers have advanced | An idle site looks absent |
| **From the plan** | Chosen. The parent's list remembers when each left, so the proposer need only know who is in touch now. It counts any doubt as an absence |

A leaf's upstream notes its `--write` prefixes in the swarm's document for that leaf. Partial leaves' epitaphs have room apart, so that one absent depot cannot crowd them out.

An awaited epitaph keeps its claims, with their fields' names, beyond the usual week. Otherwise a ship's batch would fall on the eighth day.

## What it costs

About 30 bytes for each absent site in each ballot and manifest. A depot that leaves makes the swarm keep the epitaphs of all that expires from the last epoch on, if it existed by then: up to a million, which each fold passes over and a difference carries once. That is not measured.

## What is left

- An absence of over 1,024 hours, and the other causes in [the open bug](bugs/late-write-is-listed-once-its-epitaph-has-gone.md).
- A site is found absent a minute after its link fails. An epoch in that minute keeps only the ordinary epitaphs of what expires in it.
- A zone's lapsed values, which its home lists, keep their week.
