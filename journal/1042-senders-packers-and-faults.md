# Senders, packers, and three faults that stay

2027-01-10

**Status:** a record.

**Summary:** all bulk data goes through one sender, and all backlogs through one codec, so nothing more was merged. Of 14 faults that an outside test had staged, 11 are mended, among them all six about links.

## Senders

There were seven, each with its own pace. [Package `uplink`](670-one-sender.md) now has six callers, and none of those reads the token bucket.

| Was | Now |
|---|---|
| `transfer`, `handin`, `leaf`, `direct`, the relay's catching up | A queue each. `transfer` keeps its gauge and windows, which choose sources |
| `aside`, `lapsed` | `ask`'s queues, with one `window.Part` to size their parts |
| The transport's pacer, beneath them | Stays, for a fetch's extra links. It alone can pace what comes in, by not reading |

Files use `direct` and `ask`. Live changes, reports and the opening do not queue, by design.

## Packers

Five routes carry backlogs, and each calls `codec.Pack`, `codec.Abridge` or `codec.Encoder` for its bytes. What remains is 10 to 40 lines each, which decide the form.

| Route | Why its choice is its own |
|---|---|
| The relay's runs | Abridges only where that pays, and not for runs that a swap has made unreadable |
| A hand-in | Its ends are on different epochs, so it can never name keys by place. It batches only what is in memory |
| Bundles | Cut by ranges of keys, and stored |
| A leaf's rounds | Shared among leaves, and always abridged if they can be, since bytes cost most there |
| A partial leaf's news | Filtered by key, for a node that lacks the epoch's keys. Runs and one batch share a part |

One rule for all would change the bytes of protocol 11. A function with an option for each would save only the five lines in which the relay and the rounds fall back from `Abridge` to `Pack`.

## The faults

| Fault | State |
|---|---|
| A read token took all 256 change feeds for eight days | **Mended.** An admin may start 64 more, and can list and drop feeds by prefix. To reserve some of the 256 would have taken them from readers who have them now. To drop the least used would break the promise of a cursor's seven days |
| A counter of 500.0 is retried without its base | The loss is mended, and it is listed as 505. But the script also retries it from the lapsed list at once, and [that is refused until an epoch](bugs/lapsed-counter-cannot-be-retried-until-an-epoch.md). The script is right |
| A retried document's key stays in backups | [Open.](bugs/deleted-document-stays-in-backups-after-a-retry.md) The script is right |
| A partial leaf's conditional write names its upstream in `authors` | Open, and documented as `may_be_a_leafs`. An entry names only its writer, and the writer is the depot. To name the leaf after a fold needs a new mark in every such entry, or a writer for each leaf at each hub |

The last three each need a change to the merge or to an epoch's bytes. Both bugs' entries list the attempts that made things worse.
