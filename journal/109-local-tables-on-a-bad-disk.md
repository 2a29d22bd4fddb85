# Local tables on a full or damaged disk

**Status:** in use. It amends [84](84-indexes-and-the-change-feed.md) and [86](86-superseded-values.md).

**Summary:** the [second check](93-the-second-check.md) left three faults in a node's local tables. Queries and feeds could leave out a depot's own write after damage.
The feed refused to answer on a full disk. And a superseded value lay in one file for its first minute. Each is mended, and has a test that fails without its fix.

## A write that cannot be shown

Damage can strand a depot's own write, or take away the peer's change that it builds on. A read of that document then answers 503 `repairing`.
An index had no row for the write, so a query never read the document, and answered without it.

Now indexes and feeds are worked out from the same views as scans are, and refuse when a scan would. A query reads the stranded keys along with those that its index proposes, and a feed refuses while its prefix has one.
The price is that one such document stops a feed.

A scan refuses a write whose document was lost only while the depot is stale. We tried refusing until an epoch lists the write as `orphaned` (`7e0f191`), and the simulator's history 2401016 failed:
a swarm that had converged could not scan for up to an hour, over a change that no depot had any more. So a depot that has caught up with a majority leaves such a write out of scans, as it will once it is listed. A read of it is still refused.
That was a wrong answer, and has since been [put right](bugs/scan-omits-own-write-after-one-bad-block.md).

## A feed on a full disk

A feed must record what it hands out. Suppose that it gives a client a new value without doing so, and the document then changes back. The feed's row still matches, so the client is never told.

| Option | Why not |
|---|---|
| Answer from the documents, and record nothing | It gives the wrong answer above |
| Record in memory alone | An operator usually stops a node to enlarge its disk, and that would end every cursor issued meanwhile |
| Keep a file of padding, and delete it when the disk fills | Whatever filled the disk takes that room too |
| **Record in memory, and in a file of fixed size that is overwritten in place** | Chosen |

None of the first three was built. When a commit fails, the database is opened again as a *fork*: its files on the disk are only read, and its new ones are in memory. So the feed's own code is the same in both cases.
Each commit of a fork also goes into the file `SPARE`, whose 8 MiB were written when the database was made. When the disk has room again, those commits are replayed into the real database.

A cursor now names the feed's last serial number when it was issued. So if any commit that it relies on is lost, it gets 410, and never a wrong answer.

Two limits remain:

- A cursor does not outlast a stop on the full disk if its commits did not fit in `SPARE`. That takes a backlog of over 8 MiB compressed, or a node that had no feed or index before its disk filled.
- A fork takes 64 MiB of commits, which is about 400,000 documents. Beyond that the feed answers 507. So the *first* reading of a very large prefix still needs room on the disk.

## Superseded values in two files

| Option | Why not |
|---|---|
| Withdraw a value only once its keeper has it | A returning depot withdraws values so that it need not send them. It would have to send them to the keeper first, while everybody waits |
| A second database | It doubles the work of listing, which a returning depot does for up to a million values on its one core |
| Append the same bytes to a plain file, and empty that once the keeper has them | Built first (`7e0f191`). After damage, reads lacked the older values until those were fetched back, which a depot that is cut off cannot do |
| **Keep them in that file for as long as they are listed** | Chosen. It costs one more write and sync for each batch of values, and the room to hold them twice |

The new test also found a fault in the repair of a damaged list. If a value survived and its serial number did not, it was never sent to the keeper again. The repair now rebuilds the serial numbers from the values.
