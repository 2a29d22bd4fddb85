# 360. What a claim rests on

**Status:** in use, from format 10.

**Summary:** A claim falls with the writers of the version that it named, and an increment with no condition does not fall with the batch that happened to create its document. Both are said by what a writer records, so the replay has hardly changed.

## The problem

A claim rested on the wrong things, in both directions. A worker that lost a job was still paid, since its second claim named another field. And one lost booking undid 20 others, since its increment had created the day's counter. `lab/model` passed both: it had learnt the merge's rules.

## The version

| Option | Outcome |
|---|---|
| A claim on a version claims every field | No. Claims on different fields are promised not to be rivals |
| It names every provisional writer of the version | Right, but n claims on the members of one document would name n²/2 |
| The same, and past eight it leaves a witness that the next can rest on | **Chosen.** No record names over 16 with 200 members |

A guard leaves no edition, and a plain removal hides one. So for counters [the Claim has the witness too](bugs/claims-get-ever-slower-beside-plain-removals-and-a-batches-tally.md).

A version must also never return. The version could have included the latest claim, but a guard that writes nothing would then move it, and so would the epoch that converts the snapshot. So a write leaves an *edition*.
At first every claim that changed something left one. That made a bundle of bookings 1.1% larger, and 1.7% in 16 shards. Only a removal can bring a version back, so now only that leaves one.

At first a claim rested only on the latest edition, and a test on real nodes showed that a queue meets that gap. It now rests on each writer's last. [One gap is left](bugs/claim-outlasts-the-first-of-two-provisional-removals.md).

## The creation

| Option | Outcome |
|---|---|
| Each later edit starts an incarnation of its own, and they merge | A busy counter would have thousands, and an edit that raced a delete would bring the document back |
| The creation is a plain change | If every batch falls, an empty document is left, which beats claims on the key |
| The document stands while anything in it does | Tried before, for retries: it gave wrong answers in 3 of 2,000 tales, since no record could name the reason why it stood |
| The edit writes a Create of its own in the same incarnation | **Chosen.** The rest of the merge takes the firmest for the creation, and a batch defends it as it does a plain one |

A backer may arrive after an epoch has found that the others fell. That cannot be told from an edit of a deleted document unless the fold leaves a mark, so it does.

The tales found three mistakes. A backer took the slot of its own writer's first Create once an epoch had folded that. The fold's short cut took a lone backer for a creation. And a batch that had cleared an expired counter away brought it back by falling, so a backer now clears it too.

At first every edit with no condition backed the creation. The tales passed, once a rule of the model had been loosened to allow a document with no deadline. That was the wrong guess: a test on real nodes then showed four wrong answers.
A put left half a document, a hold lost its deadline, a loser's renewal expired the winner's booking, and a stock went negative. In each, the edit had built on what the creator wrote. So only one that would mean the same without that is a backer (`State.standsAlone`), and the model's rule is back.
