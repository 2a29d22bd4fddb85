# An outside test of the one sender, the upgrade and busy documents

2027-01-10

**Status:** a record. The tester was a model that had written none of the changes since `336fe3c2`, and its verdicts are model-labelled.

**Summary:** no acknowledged write was lost or doubled, and no batch was torn. Two faults in new code were found and fixed: a remainder that was a hundred times its difference, and a wrong total in a completed put. Four leads are open.

All nodes were real, on five cores of a crowded machine, on builds from `059a639f` to `d068bbf4`. "Before" is `336fe3c2`. Each figure is one run. The scripts used the library of `lab/bugs`, and were not kept.

## What is promised, and what held

The numbers are those of [the list](../lab/promises/list.md).

| Promise | What was run | Verdict |
|---|---|---|
| No write is lost or doubled, a batch shows whole, and a node shows its own writes and goes on answering (P1, P3, P4, P16, P17, P25, P49, P93) | Nine soaks of five depots, a leaf and a partial leaf: 45,000 batches, with outages of 3 to 70 s, kills and epochs. Four nodes were on thin links. Three soaks had depots on `507aa630`, and four had NAT | Held. In the first two, see [our mistakes](#our-mistakes) |
| All converge within 60 s, if the bytes can cross (P31) | The same | Seven took 15 to 56 s, and two missed: 68 s, and 118 with a leaf that had five epochs to fetch and a backlog to send. Their links were thin, but we did not work out the least time |
| An outage repeats at most one window | 3 MB through a link of 1 Mbit/s that worked for 15 s at a time, in both directions, with and without epochs and old neighbours | Held for backlogs: 3.2 to 4.0 MB were sent. **Broken for a fetch that epochs overtake,** as before |
| Being behind never makes a node slower to catch up | A straggler, and a cut that folds to almost nothing | **Broken, and fixed** |
| A depot's small writes leave while it catches up (P81) | The same straggler, with `?copies=2` | Held: within 5 s |
| `--downlink` strands nobody | Seven newcomers, at 16 to 128 kbit/s or with wrong settings | All joined. The thinnest took 240 s, and 189 before |
| Local peers are not paced | Two depots and a leaf behind one link | Held. A wiped disk took 4 s, and 35 before |
| Depots upgrade one at a time, and an old leaf hands in to format 11 (P75) | Three upgrades from `507aa630`, with a depot and two old leaves away: 7,300 batches with claims and deadlines, and 700 retries and discards | Held, with no `fold_mismatch` |
| A get, a scan, a query, a watch and a restarted node agree | 24 depots on seven documents, in five runs, one of them beside `507aa630`. Each of 31,000 edits was checked against the reads around it | Documents and versions held. Conflicts are a lead below |
| An entry has the values of a put that raced a delete (P40) | 1,980 puts at a depot and both kinds of leaf | **One wrong total, fixed.** [A known case](bugs/put-that-races-a-delete-is-not-always-completed.md) was wider than it said |
| A keyed write counts once through kills and bad disks, with no false alarm (P2, P56, P69) | 24 clients, 30,000 batches and 80 kills, with a full disk and slow or failing syncs | Held |

`lab/promises` also ran twelve scenarios for 60 s at full load, with new seeds: `straggler`, `upgrade`, `oldreturns`, `merge`, `thin`, `handin`, `full`, `homecoming`, `comebacks`, `leaves`, `partials` and `power`. All held but `power`, which is a lead below.

**Not covered:** homecomings on shaped links, more than 24 writers of a document, queries by an index on busy documents, backlogs of over 64 MiB, hubs that die while every other depot is behind NAT, and zones.

## Found and fixed

**The remainder was never weighed against the difference.** One depot wrote 12 MB, another deleted it, and the swarm compacted. A depot on 512 kbit/s had been behind for 25 s.

| | It showed the next write after | It received |
|---|--:|--:|
| Before | 3 s | 0.1 MB |
| With the remainder | 194 s | 10.7 MB |
| With the fix | 5 s | 0.2 MB |

**A completed put dropped a counter's folded increments,** if its own node had also incremented it. A counter that had shown 9 was listed and retried as 5. It is now 9 in all thirteen variants. To retry such a key's entries by id, with the increment's first, still ends on the restated number, as after any set. A retry by filter orders them rightly.

## Leads

**A fetch can lose its unfinished key ranges to an outage with epochs.** A depot lacked 3 MB of neighbouring keys. Its link worked for 15 s in every 80, with an epoch in each outage. After five spells it had received 6.7 MB, and after seven it was still on its old epoch, with `lagging`.
A leaf did the same, and so did a depot before. We tried to stage it with one outage of 80 s, after 2.0 MB. The rest cost 1.4 or 1.5 MB with no epoch or one. With two it cost 3.2 or 3.3 MB in three runs, and 1.5 in a fourth, so it is not filed. The cause is not known: start at `Replica.worthFinishing`.

**One thin depot of four holds up an epoch that has lapsed values.** With 12 MB of them and 512 kbit/s, no epoch came in four minutes, and the same before. With that link dark it took 1 s. That fits [the rule of four disks](../docs/formats/rules-kept.md#lapsed-values), but the proposer had no alarm, and said that it had not stalled.

**The check can blame a right answer.** `power`, with seed 697458, reported P25. A set had replaced an increment, and a second set had seen only the first. The increment's own depot held the second set and not yet the first, and rightly left the increment out.
`judge_mix.go` wants the node to hold the very write that replaced it. This can fail any scenario with shared counters.

**Conflicts differed between reads for some seconds,** from about half a minute after an epoch, with no client writing. We took that for depots moving their beaten values to their lists. When we read again, the only differences left were values that their own depots showed, as documented. We did not confirm the cause.

## Our mistakes

- The first two soaks compared a node's latest number with the count of its batches, and saw gaps at other nodes. Those that we read followed a restart, where [later writes may show first](../docs/formats/rules-merge.md#waiting). The other seven compared two counters of each batch. So the first two say nothing of torn batches.
- The first run on busy documents expected the same conflicts everywhere, though a depot also shows its own superseded values. Later runs left out the conflicts of fields that change their shape.
- We expected a straggler's pin to grow while it is cut off, and its own writes to wait for the remainder. The pin is bounded, and the writes do not wait.
