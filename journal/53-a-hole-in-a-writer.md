# A hole in a writer's changes

2027-01-05

**Status:** in use, but the wait is now [20 s at the most](bugs/sound-writes-wait-for-every-depot.md), and writes that turn up later [are listed](bugs/restoring-a-lost-write-splits-the-replicas.md).

**Summary:** when damage takes every copy of some changes, the same writer's later ones are sound but cannot be applied. The node keeps them, asks every member whether it has the missing ones, and
fills the hole with an empty span only when none has. Nothing is counted twice and no replicas differ. The price is a wait for the depot that has been away longest.

## The problem

Say that changes 301 to 322 of a writer are gone from both files of the log, and 323 to 3,000 are sound. Damage may cost only the writes that lay in it, so 2,678 must still land. But a clock has one number for each writer,
and means that everything up to it is held. The node cannot tell how much it had sent before the damage: a peer may have none, some, or all.

## Options

We built only the last. The others fail on paper, each by a short story.

| | |
|---|---|
| Fill the hole with an empty span at once | A peer that has the real 301 to 322 then has the same clock as the rest and other documents. They fold different epochs |
| Write the later changes again, under a new writer | A peer that has the originals counts each increment twice |
| List them in the quarantine, for an operator to retry | The same, one step later, and 2,678 entries for one bad block |
| Record on disk how much has ever been sent, and fill only beyond it | It needs an fsync before the first frame to any neighbour, and says nothing of the seconds before a cut is noticed, or of a copied folder |
| Let an epoch's cut jump the hole | A majority may lack what an absent depot holds, so a write that had been shared would be lost |
| Fill after peers have been quiet for a while | The same, by a timer |
| **Ask every member** | Chosen |

The question and the answers are fields of the damaged depot's document in the roster. So they are durable, reach a depot whenever it returns, and need no new message. The same document carries the alarm, which is why every node shows it, and why
one `tideline losses clear` ends it everywhere. A depot that will never answer is dealt with as it must be anyway, by `members remove`.

While the later changes wait, their documents answer 503 at that depot, since any other answer would deny a client its own write. All other documents are served. If the writer with the hole is the one that is running, the node takes a new one.

On three real nodes, we zeroed one block in each file of an offline depot's log, at the 300th of 3,000 writes. Five were lost, and the alarm said five. The other 2,697 that followed landed 0.3 s after the last member came into touch (one run).

## What the simulator found

Random damage made only two holes in 5,000 histories, so we added faults that aim at both copies. They make about one in 30.

- **A member answered "none" while the changes sat in its causal buffer.** The hole was filled, the real changes came out of the buffer, and two nodes folded different epochs. A member now answers only when nothing of that writer is on its way to it.
- **A lost increment can count after all.** A writer's later increment carries its running total, which includes the lost one. We had expected the counter to be short. The documents now say to look before entering it again.
- **An edit of a document whose creation was lost** is quarantined once the hole is filled, just as if the document had been deleted.

Three planted bugs guard this: filling without asking, answering for a stranded write, and a loss with no lasting alarm. They were caught in 76, 12 and 12 histories at `f49e17a`.

One rule came of reasoning and not of a failure. Answers describe the past, and the node may since have sent more of that writer. If new damage takes any of that, the old answers are worthless, so the question is asked again under a new name.

## What was left

Only members are asked. A backup, or a node that was still joining, may hold the lost changes unknown to anyone. If it brings them in after the hole is filled, replicas differ in those writes until the next epoch settles on one side.
