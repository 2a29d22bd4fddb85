# What a deadline takes is kept aside

**Status:** in use.

**Summary:** no clock can be trusted, so expiry no longer destroys anything. Whatever a deadline hides, and does not quarantine, is listed as *lapsed* at the depot that wrote it, for a week, on four disks.
Each node's fold keeps only its own depot's values. Eight custodians for each epoch keep everybody's for some minutes, and no hash is proposed before four disks have them.

## The problem

Of the six known bugs that lost data, four were in expiry. In each a clock was wrong in a way that nothing could tell, or a write was wrongly judged to be due. 102 earlier fixes had been to clocks and expiry, and most added a proof that some expiry was safe. Some of what was left has twin histories that need opposite answers, so no further proof could end it.

## The rule

When a fold ends an incarnation by a deadline, every value in it that no write has replaced is either left in the quarantine or handed out (`crdt/deadline_lapsed.go`). Nothing else takes a value by a deadline. What is handed out is no part of the epoch, so this changes no hash.

`lab/model` checks it with no clock at all. Each history and tale ends with two folds, a century apart, and every value must then show, have been replaced by a write that saw it, or be listed. A write that found its document expired does not count as having seen it.

## Getting the values from the fold to a list

Only a node that folds sees what lapses, and nobody knows beforehand which nodes will: one is enough for an epoch, and the rest may fetch it. The figures are for 600 depots and 300 expiries a second, of documents that compress to 566 bytes. That is 611 MB an hour, and 103 GB a week.

| Option | Verdict |
|---|---|
| Keep expired documents in the snapshot for the week | 103 GB on every depot |
| Keep them there until their depot has listed them, as beaten values are | Exact, and needs no protocol. But every node writes all 611 MB an hour, every rejoin fetches them, and format 8 could not do it |
| Every fold spools all of them until the lists are copied | Measured as `custodian` below: the same bytes, and over twice the fold's time for each expiry, at every node |
| Each owner and its three keepers take theirs from their own folds | The cheapest, as nothing crosses a link. But if those four are away or fetch the epoch, the values are lost, and nobody knows it |
| Keep the old snapshot until the lists are copied | It lacks the documents that came and went within the hour, which are most |
| Four depots hold all of an epoch's, for good | Nothing crosses a link, but one depot's list would be on 168 sets of depots |
| **Owners keep their own, and a few custodians keep all until the lists are copied** | Chosen |

The vote needed no change. A fold that has dropped values just takes longer to report its hash: a custodian until three others have the whole spool, and any other node until the hash has been proposed. If no custodian can fold the cut, the others fold again as custodians, in groups that double.

## What it costs

`go test ./internal/protocol/lapsed -run - -bench .` gives these, on one core of a busy machine. The fold is real, on a real disk, of `freight` documents by 600 writers that all came and went since the last epoch. Times are the range of three alternating runs.

| A fold that keeps | µs an expiry, of 18,000 | of 180,000 | Bytes spooled, an expiry |
|---|--:|--:|--:|
| nothing, as before | 14.6 to 20.0 | 12.9 to 16.0 | 0 |
| its own depot's (592 nodes) | 13.9 to 20.2 | 12.1 to 18.4 | 0.92 |
| everybody's (8 custodians) | 38.4 to 49.6 | 39.8 to 45.0 | 555 to 567 |

So an ordinary node's cost is lost in the noise. A custodian writes 600 MB once, and its fold of an hour's expiries takes about 30 s longer, which the ballot waits for. A depot is a custodian once in 75 epochs, so on average that is 8 MB and 0.4 s an hour. It is the one cost that follows all of the values, and on average it is 8 times a depot's own share whatever the size of the swarm.

The second benchmark runs 600 keepers in simulated time, with the lists and the vote played by the test. It has a minute's expiries, 30 depots away, and a round trip of 600 ms. The first witness came 0.62 s after its fold. No spool was sent, and no value was added twice. The median node spooled 17 kB and sent nothing. The leading custodian sent 26 kB of questions, and added 930 values where others added 30: it must send the lists of those that are away.

By those figures, and not measured on real links, a node's steady share is four lists of the 600, with its own in two files: 5.1 MB an hour on its disk, or 860 MB after a week, and 3.1 MB an hour each way on its link. A depot that writes more than its share of short-lived documents pays more, and so do its keepers.

Eleven real nodes took 300 writes a second for 50 s, each with a `ttl` of 2 s. There was an epoch every 2 s, and a node was killed every 4 s or so. All 15,197 acknowledged documents were listed, and still were with three nodes gone. No compaction took over 0.5 s.
The lists took 3.1 to 7.8 MB of each disk, where the share is 1.5 MB. Epochs so frequent make small segments, and those that have been merged stay for an hour.

## What failed, and wrong guesses

- **Twins of increments.** The first rule subtracted what the quarantine lists from what it would list with no deadline. Two retries of one increment each deferred to the other, and neither lapsed. The model found it in 18 of 10,000 tales.
- **A takeover by a fast clock.** We took it that a fold ends whatever a claim has taken over. It did so only at the old deadline. So in [the case of two fast clocks](bugs/two-fast-clocks-of-five-free-a-live-hold.md) the first hold was in no list for just the half hour in which it mattered. From format 9 on, the fold that makes a takeover final ends the hold.
- **Listing only what a fold has taken.** That was the first design, and a lone depot's test failed. Its epochs follow no leap of its clock, so a booking that the leap had hidden was in no list until its `ttl` had really run out. The same gap follows every unsure deadline, and every other for up to an hour. So a list now also shows what deadlines hide in the present view, as not `final`.
  Such a page looks at up to 100,000 documents, as a page of the quarantine would. Its increments cannot be retried until it is final, since the document may come back with them.
- **A stand-in that never let go.** Once its segment was on enough disks, it asked only the list's leader, and so never heard enough to call it kept. It held its spool for ever in 7 of 790 histories. A rename whose folder could not be synced left another behind.
- **Little could be deleted.** Epitaphs, rebuttals and the wait for an unsure deadline decide what shows and who holds, and not only what is kept: see entries [141](141-epitaphs.md), [142](142-rebuttals.md) and [143](143-postponement.md).

## What is left

- A depot on the earlier release bears witness without keeping anything, so the promise holds from the first epoch in format 9.
- A swarm of one depot has a fold's values in one file, from the swap until it has listed them. That is some milliseconds, unless it stops just then.
- A spool is sent only if three other custodians cannot fold, and then over requests that wait for each answer. A large one would hold that ballot up until another is tried.
