# Rules, and knowing when no unchecked write can still come

**Status:** in use. A partial leaf is told of rules from protocol 12.

**Summary:** the store checks each client's write against the swarm's rules as it drafts it. Each site then reports, in one of the swarm's own documents, the point in its writes from which it has done so. A node that holds the report and the writes before that point stops waiting for the site.
The merge is unchanged, and no format is.

## The problem

The shore renamed `tons` to `kg`, with `If-Match`, while a ship at sea corrected 20 tons to 25. Every node ended with `{"kg": 20000, "tons": 25}`, with no conflict, quarantine entry or alarm. The two writes named different fields, so the merge was right.
What was missing was a way to stop old writes, and to know that the last of them had come.

## Where to check

| Option | For and against |
|---|---|
| In the servers, by reading the document first | Races with the node's other writes. Retries, Redis and zones would each need their own |
| **In the store, after each step of a draft** | It has already resolved the document as the step leaves it, to check its size. Every way in passes there |
| At every node, on arrival | Two valid writes can merge into an invalid document, and nodes get rules at different times. They would diverge |

Only what a whole write leaves counts, so a batch may remove one field and add another in two edits. In a zone the check is on the grant's copy, which has the client's key and no deadline member.

The rules are kept parsed, and are read again after a change that names their key, a swap, damage, or news at a partial leaf. Reading them for each group of writes would have been simpler, but every write would pay for a lookup, with rules or without.

A selector only says yes or no, so a rule is split into the tests that it joins with "and", and the first that fails names the field. A fuzzer holds the split to the whole selector, by which violations are found.

## How to know that a site is done

These were weighed by counting, and only the last was built.

| Option | For and against |
|---|---|
| Ask every site when a client asks | 3,600 round trips for each answer, and none from a ship at sea. It must be asked again after a restart |
| A hash of the rules in the gossip | Leaves are not in the mesh. It says nothing of earlier writes, and must be kept apart to outlast a restart |
| A field of the roster | The roster goes to every partial leaf: 3,600 reports to each of 3,000 |
| **A document for each site** | It spreads, folds, and is backed up as any other. Partial leaves are sent none |

**A report's own place in its writer's order is not enough.** A ship that restarts at sea has a new writer, whose report overtakes the old writer's backlog. So a report names the last change of every writer that has run on the disk, and the epoch that covers the rest.
With that test taken out, 3 of 10 random histories fail in `lab/leafsim`, as does the story of the backlog.

**That point is taken in the queue of writes.** A slow write may have been drafted under the old rules, and be logged after the new ones have come.

**A leaf's upstream writes its report.** A leaf that only reads would otherwise add a writer to every clock, and its name to every partial leaf. Worse, an upstream on 0.4.0 refuses a partial leaf's span with a key that it does not know, and with it all the leaf's later writes.

**A report has a member for each rule,** so a new rule does not start the wait again for the others. Dropping a rule writes nothing.

**A site may lose writes that its report names.** They would be awaited for ever, so a report is replaced when its site's present writes are all held and the named ones are not. Replacing it whenever it was unmet would have let a ship that is always an hour behind move its mark on for ever.

## Partial leaves

The rules that meet a leaf's keys travel with its news, as its indexes do, so it never has the keys without their rules. Of other rules it learns only the ids.
The first design let a change of upstream take a rule away, after the leaf had reported it. Now the news names the rules' writers, so an upstream that lacks them sends nothing, and news from 0.4.0 leaves the rules as they were.

A rule waits even for a partial leaf that has none of its keys. Other nodes do not know a leaf's prefixes, and those can change.

## What it costs

The machine was shared, with a load of about 120 on 32 cores, so times vary by a factor of two. Allocations and bytes do not.

`go test ./internal/storage/store -run - -bench RuledPatch -count 3`, in memory:

| A patch of one field | 10 fields, µs | Allocations | 10,000 fields, ms |
|---|---|--:|---|
| No rules | 53, 56, 68 | 80 | 6.7, 8.2, 12.2 |
| 64 rules for other keys | 77, 93, 128 | 80 | 5.5, 7.3, 11.5 |
| One rule of four tests | 60, 62, 85 | 91 | 7.3, 11.4, 13.2 |

`go test ./lab/leafsim -run - -bench RuleReports`, in which one hub writes all the reports, 50 a second. Depots' own would come from 600 writers, and cost somewhat more.

| Sites | Bytes to a depot | To a leaf with every key | To a partial leaf | A list of the rules |
|--:|--:|--:|--:|--:|
| 10 | 793 | 700 | 184 | 0.16 ms |
| 3,600 | 81,117 | 48,659 | 213 | 22 ms |

`tideline-lab bench node --only patches,rule,floor --alone`, one run on one core of a real node, with 16 clients:

| Documents | Durable patches a second | Under a rule | Sales with a floor | Counting violations |
|--:|--:|--:|--:|--:|
| 10,000 | 4,312 | 4,167 | 3,175 | 35 ms |
| 300,000 | 4,403 | 4,380 | 3,033 | 0.94 s |

With smaller documents, a count of violations took 6 to 13 ms in 1,000 documents, and 0.7 to 1.1 s in 300,000. It is a query, and took 2.4 to 2.7 s before those read only the fields that they test.
A running count would cost every remote change a read of its document, which no change needs now.

## Wrong guesses

- The first version started a job to read the rules at each start and epoch, even in a swarm that had none. That alone redrew a simulated test of spent claims, which then failed. Now nothing runs until there is a sign of a rule.
- A write to a crowded document reads only some of its entries, so the first version had a ruled write read them all. A test with 100 writers passed without that: the part shows the same document. It was taken out.
- A home remembers its refusals as receipts with small versions. Release 0.4.0 would have taken a fifth kind for a grant, so a move hands it over as a false condition.
