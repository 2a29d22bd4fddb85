# A repeat after the keys are lost, and three faults in alarms

2027-01-05

**Status:** in use. It reverses the last section of [entry 68](68-faults-one-in-a-thousand.md).

**Summary:** when damage has taken some idempotency keys, a node now refuses every write whose key it does not know, for ten minutes. Before, it refused only increments.
The Go client goes on working, because it can tell when a write is new. The log also counts lost writes in more cases, and more harmless damage raises an alarm.

## The problem

A client puts `{"status": "held"}`, gets no answer, and sends it again with the same `Idempotency-Key`. Meanwhile another client has set the status to `free`, and damage has taken both copies of the key.
The node took the put a second time, and `held` came back over a later write. We had accepted that because the Go client gives every write a key, so refusing them all would stop the depot.
But a fault may cost time, and must not cost a right answer.

## Options

| Option | Outcome |
|---|---|
| Keep a third copy of the keys, or a filter of them | Damage can take that too, so the question only moves. Not built |
| Have a key say when it was made | It trusts two wall clocks. Not built |
| Have the client mark a first attempt in a header | Go's HTTP library repeats a request by itself when a connection drops, header and all. A node's restart does just that. Not built |
| **Refuse every unknown key, under a code of its own** | Chosen |

The code is `keys_lost`. The Go client counts how often it has put a request on a connection. If that was once, and the key is one that it made up, the write cannot have taken effect.
It then sends the write once more without a key, and does not retry that. So for those ten minutes a write is less patient with a broken connection, and that is all.

The node also refuses whenever it reports that its last writes *may* be lost, since their keys would be gone with them. It had not done so.
That report is now rarer. A power cut often tears the 23 bytes that mark the last sync, and we had taken so short a tear for a possible write.

The simulator used to excuse any repeat that was not an increment. It now excuses one only if the damage reached the last sync of the log, so that the disk looks as if the write had never been made.

## A key that outlives its write

Damage can also take a write and leave its key. A repeat was then answered 200, for a write that was nowhere. To make it afresh would be wrong too: a peer may bring the first one back,
and a lost increment may count as part of a later total. So the repeat gets `keys_lost`. While the hole is open, the clock shows that the write is missing. Before the node fills the hole, it marks the keys in it as void, durably.

## Counting the last writes

In seed 31330 at `2135002`, damage took a depot's last write from both files of the log. Sound records followed it, but none of them was a write, so no gap in the numbers showed. The alarm said that writes may be lost, and could not say how many.

Each file of the log already had *witnesses*, which are records that say how long the other file is. A witness now also names the last of the node's own writes before it, and every sync of the log ends with a write or a witness.
So the count is exact unless damage reaches the last sync of both files. The simulator now requires that of each write, where it used to excuse them all once either file's end was damaged.

A later history found one more way to lose count. A crash cut a checkpoint short, and damage took the last writes from the log. The overlay still had them, so the start saw no loss, and deleted the log that could have counted them.
Then the overlay turned out to be damaged too. The own-writes log now records the numbers of such writes, though it cannot hold them.

## Damage that costs nothing

[Entry 93](93-the-second-check.md#what-remains) damaged every file of a depot in turn, and found five places where no alarm followed.

| Place | Cause | Now |
|---|---|---|
| The last records of the log's second file | They were witnesses that had never been synced, so a crash could have torn them | They are synced, at the cost of one more sync a second |
| An empty list of overlay tables, deleted | Nothing was missing without it | The superblock shows that there has been a flush, so there must be a list |
| LevelDB's count of commits | It was never synced | It is synced once, when it is made |
| A snapshot's pack file | A running node that found the damage fetched the part again, and raised no alarm that outlasted the repair | The alarm stays until the node restarts |
| The last record of LevelDB's manifest | A crash can leave the same | No alarm |

We first guessed that the damaged bytes of the pack were no longer in use. But `tideline verify` noticed a flipped bit at each of 124 places in those files.

The last bytes of any log are like the last record of the manifest. Something must be written last, and nothing after it can vouch for it.

## An alarm that outlasted its cause

A node that fails to save its vote says that it cannot vote. Only a successful save ended that alarm, and after the epoch was agreed no save was due for an hour. The node now saves its present vote again each second until that works.
