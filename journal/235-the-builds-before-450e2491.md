# The builds before `450e2491`

**Status:** a record. Much of it has been replaced since, and [the manual](../docs/README.md) has today's rules.

**Summary:** what changed between 0.1.0 and `450e2491`, and what each fix cost when it was made.

## From `63debed` to `450e2491`

A review of that build proved over a hundred bugs, some of which lost confirmed writes in an ordinary outage. [The journal](README.md#bugs-that-are-fixed) has each fix and all that it cost,
and [the known issues](../docs/known-issues.md) list those that are still open. Where a section differs from those below it, it stands.

The table gives each rule as it was built. Several have corners that are still open, among the known issues.

| The rule | What it cost |
|---|---|
| Only an epoch takes anything by expiry. A depot that finds a document expired cannot erase one that was renewed | A conditional write with a `ttl` claims every field. Each node syncs one more small file every 20 s |
| A write or batch that was made before its document expired is not quarantined for arriving after that epoch | A snapshot keeps up to 45,056 marks of expired documents, with their keys, for up to six weeks. With all in use, a return moved 1.1 MB more, and a page of the quarantine took 30 ms more. A conditional edit of a document with a `ttl` names one more change |
| A conditional put writes only what it changes, so a racing delete or removal takes effect. A provisional batch falls whole if a delete took one of its documents | Racing edits merge with such a put. A conditional delete can lose to an earlier batch. A claim that would fall at once gets 409 |
| A superseded value is on two disks before other nodes forget it, and is in backups. `?copies=`, `Tideline-After` and `WAIT` cover what a write rests on | A write's `change` may be several names with commas; the first is its own. A backup fetches every depot's list. Conflicts stay on every node while their depot can reach no other |
| `status --wait` waits until nothing exists only on that disk | It takes as long as the upload, and does not return at a sole voter whose other depots are all away |
| A voter that may have forgotten counts only once it has recovered, and a node is fresh only once it has proved so | If most voters restart at once while one is away, compaction waits for it or for `members vouch`. A founder with `--peer` is `offline` until it meets another node, so start that first. A returning node is stale for a few more round trips |
| A restored depot catches up before it answers | It answers 503 `joining` until then |
| Reads and writes of a busy document do not slow down through an outage, undecided claims spill to disk, and a rejoin refuses no client | **Judging a backlog of claims takes 15 times the processor:** 46 µs for each, against 3.0. Under overload, answers come late |
| Every request has a bound on its memory and work, and ends when its token is revoked. A credential can be revoked before its depot has joined | A selector past the bound gets 400, and some very large writes 413. Large reads get 503 while slow readers hold the memory. HTTP costs 8% more processor for each write |
| A quarantine entry shows what its retry will do, and no increment counts twice | A snapshot keeps about 40 bytes for each retry, and a counter about 10 for each writer that ever added to it. A retry by filter skips deletes. An empty or `null` `if_match` or `ttl` in a batch gets 400 |
| Damage at the log's end raises an alarm, a read error deletes nothing, and a hung or full disk pushes back on writers | The superblocks are saved every 2 s while clients write. The snapshot's index is kept twice, and so is all of a lone depot's snapshot |
| A link that carries bytes is alive, and one that only one end could have dialled is kept | One more handshake for each link between hubs, and more writes travel as runs |
| A deadline that was set by an unchecked clock is put off if that proves slow. A claim that a fast clock made on a live hold is rebutted. An epoch believes a leap in time only if two clocks agree | Such a document stays in the snapshot for up to one more `ttl`, and one written over it is not final until then. A postponement changes its version. A lone depot, or one with few neighbours whose clocks disagree, keeps expired documents on disk for longer |
| A conditional batch falls whole to an earlier deadline that it had not seen, and a final one cannot be torn by a conditional delete | It falls at once, however far off that deadline is. Every write with a `ttl` passes the replay. A document keeps about 25 bytes for each writer of such a batch |
| Two retries of one entry are one write | A retry keeps 30 to 60 bytes for each field for good, and its increments never join the counter's sum. A key with a discard is never forgotten, at about 40 bytes for each writer. Edits to a document that a fallen retry had made are listed as `lost-claim` |
| A write that damage took is given up after 20 s, with or without absent depots. One that turns up later shows, or is quarantined as `recovered` | An early epoch for each such loss. A write that only an absent depot held needs an operator's retry. A write with an idempotency key that got a 5xx may take effect when the disk recovers |
| A sole voter that may have forgotten an epoch makes no other | After a restart it waits for every member, also those with no vote. **On a copied, restored or empty folder it compacts only after `members vouch`** |
| A node is stale behind a neighbour that lags, and a removal is checked by a majority first | About 5% more traffic for membership. Without a majority, a removal gets 409 unless it is forced |
| A slow write is prepared outside the writers' lock, and lost claims leave the cache for a file | Such a write may skip change numbers. It then has two more rows, and saves the superblocks, which list the numbers so that no count includes them. HTTP serves at most 16,384 connections. `status --wait` needs an admin token |
| A burst of small writes waits for the uplink to be measured, and crosses a thin one about once | Between geostationary depots, a burst takes about 8 s longer to spread, and a busy depot's frames each carry a ping |
| Changes that a swap overtakes are not sent twice, and a backlog's runs are packed ahead for each neighbour that needs them | Up to 1 MiB of memory for each neighbour on an older epoch, and 4 MB for each place in a backlog that is being served |
| A large write is streamed only if all its copies can set out at once, until the uplink has shown 192 KiB a second | Otherwise it goes as a run, which takes some round trips more |
| A depot that is in touch but takes no changes still learns that a token is revoked | It sends a neighbour about 150 bytes every 5 s, up to 2 kB while it holds tokens that the neighbour lacks, and that each second while it is learning of revocations, or while it and an offline neighbour have very different lists |
| A sink goes on when a document breaks a constraint on its table | It makes one more table, `tideline_waiting`, and checks deferred constraints after each page's changes |
| A sink never deletes the row of a live document | A document that the database refuses keeps its old row while it waits. Some swaps of unique values wait for a `DEFERRABLE` constraint |
| A sink refuses a PostgreSQL database whose encoding cannot hold every document | Such a table must move to a database in `UTF8`, even from `SQL_ASCII` |
| A sink's delete never cascades to a live document's row | The delete waits while a row refers to it by such a foreign key. In PostgreSQL, a page with deletes takes at least one more query |
| A sink makes a swap beside a change that must wait, and goes on when an expression fails in SQLite | Each try of the waiting changes takes more statements. If a SQLite table is altered so that no row fits, every change waits |
| A sink goes on whatever code a row is refused with | One more statement for each page. Waiting changes are tried, and logged, every five seconds |
| A sink makes a swap under a `DEFERRABLE` constraint beside changes that must wait | Up to 64 more tries, whenever waiting changes are tried |
| The digest leaves out documents that have expired | It reads all that have a deadline, and changes when one passes |
| A change feed does not wait for ever on a hung disk | Every feed gets 503 while a commit of the feeds or indexes has lasted over ten seconds |
| A batch, a retry and a discard wait for `Tideline-After` as a single edit does | With the header, one more look-up for each key |
| A sink fills a table again that was emptied by hand | Up to two more queries a page. If the table is rightly empty, each start reads the prefix again |
| `verify` finds a shortened `superseded.spool`, and a damaged `time` | It reads the spool twice, and prints one more line |
| A SQLite sink goes on after a trigger's `RAISE(ROLLBACK)` | Each such refusal has it begin the page again, which is slow if hundreds of changes wait for that reason |
| The console keeps a document's deadline by the node's clock | It will not save a document that has one while the node does not know the time |
| A sink's delete never cascades to a row that row security hides | Every delete waits while row security applies to the sink in a table that such a cascade would pass |
| No change gets past a trigger by way of a sink's swap | On a table with triggers a swap takes more statements. It waits if a trigger keeps the values unique, or a foreign key refers to a field of its rows |
| A counter that has lost a conflict is on the list of each depot that added to it, also after an epoch | A fold lays out each document in which it has totals to add up. Such a counter keeps its totals apart until its field is next written |
| A renewal brings back no creation that a fast clock had cleared, and a retry's doubt about a deleted copy keeps no replaced value | Such a renewal is about twice the size. Such a retry keeps about 10 bytes for each writer that had retried its fields |
| A conditional batch falls whole to the delete of a merged creation whose deadline it went by | It falls at once, however far off the deadline that comes back. If it was final, an empty `deleted` entry is listed |
| A delete takes no value of a creation that had been cleared away | If that went by the deleted document's deadline, its values are listed |
| A delete of a claim's document also ends that claim's fallen retry | If the retry stands again, its values are listed as `deleted` |
| A delete that takes a retry leaves no empty entry for its twin, and fells no batch on another entry's retry | A few documents fold to other bytes. A renewal that a retry's own deadline had replaced goes with that retry |
| Conditional batches can delete one key over and over without hanging a node | Once over 32 provisional batches have deleted a key, the next relies on some of them, and loses if one of those does |
| No request that changes anything ignores a condition or an `Idempotency-Key` | Where it cannot be honoured, it gets 400. So does a retry or discard with a body, and a switch such as `force=1` |
| A token is for every key only if its prefixes are left out | `"prefixes": null` gets 400, as does an empty slice in the Go client |
| A write that is still waiting when its token is revoked is refused | One more lookup of the token for each write, under the writers' lock |
| An `Idempotency-Key` holds for the retry or discard of a superseded value | Such a discard takes a sync and a change number, and a full disk refuses it unless it has no key |
| A Redis `WAIT` ends when its client hangs up | It also ends, with the count so far, if the client closes only its sending side |
| A large body that waits for memory holds up no other request on its HTTP/2 connection | Any body by HTTP/2 arrives at 256 KiB for each round trip, and not 1 MiB. A connection carries 100 requests at once, and not 250 |
| Neither a move by export nor the repair of a fork lets a revoked credential in again | The move gives every depot a credential from a new authority |
| A browser's watch outlasts a 503 | A watch with `Accept: text/event-stream` gets 200 and a stream with no event in its place |
| `tideline_changes_unshared` counts only what depots in touch hold as shared | A depot that is cut off counts all that it has ever written. The old figure is `tideline_changes_unsent`, which alerts should use |
| A change of voters is cleared by a majority first, and the removal of a voter brings the next epoch forward | One more compaction for each removal. While a voter's removal is unfinished, the voters do not change |
| A node that cannot tell the time at its start asks its neighbours before it answers, and is sure of it only by word that goes back to a majority | **Such a start takes 5 s longer if the depot is cut off,** and a few round trips if not. Flag 128 of the heartbeat has a new meaning |
| Deadlines from a slow clock are put off, also at a lone or cut-off depot, and across restarts until the machine reboots | A write for each, which changes its version. The file `time` has version 4, and is kept twice. A depot that wrote cut off and then rebooted has those documents listed when they expire, even if its clock was right. A paused virtual machine's holds last longer by the pause, at a lone depot. An Expiry notes how far it has been put off, in a byte or more |
| A write that was due stays so, whatever its depot writes next, and a creation that was seen to lose contests no deadline | A byte or more in each clearing, and in a Touch or Expiry that has lists. Their formats changed |
| A retry takes a deadline away if its write did | An entry's `ttl` may be `never` |
| A retry or discard stands although a conditional edit in its entry falls, and a retried set leaves the increments that had lost | A retry keeps a few bytes for each such edit, and about 50 for each such increment |
| A set, delete or claim names a range of the batches that have added to a total, and not each one | Such a counter keeps about 15 more bytes for each writer that had over 8 of those batches awaiting an epoch. The cache keeps each writer's first 8 apart |
| A superseded value that was settled stays settled when its depot is restored from a backup or an old disk | Copies and backups keep a record of each settled value for 30 days. A depot on a new, restored or old disk asks every keeper of its list, and an operator's discard is sent to them at once |
| A discard at a cut-off keeper reaches the list's owner as soon as they are in touch | One more request between the two |
| A settled value stays settled in every edition of a list, under a depot's new name, and if it had lost more than once | A record of a value that has lost again names up to 16 earlier changes, of about 20 bytes each. The keepers of all of an absent depot's editions compare their records of settled values, and read a copy through once after each change to it |
| A list of superseded values is not called lost for want of a value that was never withdrawn | A withdrawal waits for one more round trip to each keeper |
| A discard reaches every copy of an absent or closed depot's list, and both lists of a depot that has a new name | The keepers of such a list ask one another once a minute |
| A removal or a revocation is reported as done only once a depot that stays has it on disk | It takes a round trip longer. At a depot that is cut off it takes 10 s and answers 202, for which the command exits with 5 and the Go client returns `ErrOnlyHere` |
| A node that starts is fresh only once it, or a neighbour, has heard from a majority since | It is stale for a few seconds more after each start |
| A list of superseded values has three keepers, and a value is withdrawn only once they have it | **A depot sends its list three times, and keeps three others' lists.** Conflicts stay on every node a little longer. The list's format is 3 |
| A backup hands a depot the superseded values that only it has | They are in the backup twice, and that depot's reads are stale until it has fetched them |
| A majority of the voters goes on without lost newcomers | It is stale for about a minute first, and they get their votes from the first epoch after they return. The votes' frames have version 4 |
| A node with a write that others have given up says so | It is stale until the next epoch |
| A large write waits for the uplink to be measured, and crosses a thin one about once | The first in five minutes spreads some round trips later |
| A compaction, or the withdrawal of a value, changes nothing that an expired document lists | A beaten value on which the expiry depends stays a conflict on every node. A total that raced a deadline keeps about 60 bytes |
| A ring of retries empties no field | Where it cannot be told whether a retry closed a ring, its value stays, as a conflict or showing, though a set had replaced its twin |
| An export carries a document that a merge took past the size limit | Its line has `"oversized"`. `import` puts all the others and then fails, so use `init --import` |
| The Go client and the command line follow no redirect that turns a write into a read | Behind a proxy that answers 301 or 302, writes fail until you give the final address |
| An empty version in the Go client's batches is no longer the same as no condition | `api.Edit.IfMatch` is an `api.Condition`: write `api.Matching(version)` |
| A depot that slower clocks outvote puts its deadlines off if those prove slow | The file `time` has version 5. A document that a depot with a fast clock gave a deadline stays in the snapshot for up to one more `ttl`, and may be listed when it expires if that clock is mended during a long reboot |
| A restored depot knows that it lacks word of settled superseded values, and a discard outlasts a power cut | **Its list is refused and its reads are stale until a keeper is back,** or until `losses clear`. One more change for each visit that tells the keepers of settled values. A sync for each discard |
| An epoch believes a leap in time against another clock's word only if most of all the voters have leapt, or in a swarm of over nine, eight of the nine that are sampled | One slow clock while voters are away, or two in the sample, can delay each epoch by some seconds, and keep expired documents on the disk for longer by their error. A write over such a key is not final meanwhile |
| A node goes by two neighbours' time once its clock is 6 s off, and not 30 | If most of its neighbours are slow by less than 30 s, it follows them, and its deadlines are as early as theirs |
| A value that is settled under one name of a closed depot leaves the list of its other name | A keeper of a closed depot's list asks one keeper of each other closed depot's once a minute |
| `outcome` shows a delete as one | Its values may have `deletes` and `ttl` |
| A retry by filter of superseded values brings back no document that has expired | Nor one that was deleted. Such a value is retried by its id |
| A discard of an absent depot's superseded value holds while its keepers are away too | One change for each, and up to 128 KiB in every depot's snapshot for each absent owner. Settling 2,000 such values took 4 s, against 0.5 |
| A lost answer undoes no discard of a superseded value, and a late request raises no alarm | A discard may cross the link twice. The alarm for a copy that has gone comes a round trip later |

The two figures for the processor are medians of `BenchmarkReplayAfterASplit` and `BenchmarkPatch`, with `63debed` and `cf0bf51` run alternately, three times each. The ranges were 2.8 to 3.7 and 44 to 49 µs, and 110 to 114 and 121 to 127 µs.
Reading an ordinary or a crowded document did not change beyond the noise, and a much claimed one took 189 µs against 157.
From `2a06f4d` to `379338e`, measured in the same way, merging a document for a read became 12% slower (1.37 to 1.53 µs, or 77 to 86 µs for a crowded one), and an HTTP write took 6% more processor (108 to 115 µs). Judging claims did not change beyond the noise.
From `8010449` to `1739f4e`, reading a much claimed document went from 204 to 289 µs (ranges 198 to 249, and 275 to 292). The other reads, the judging of claims and an HTTP write did not change beyond the noise.
Of the rejoin benchmarks, `contend` was run twice at a tenth of full size, and [converged in 75 s and 58 s](bugs/backlog-of-claims-takes-over-60-s-to-converge.md), against 52 s at `63debed`. None has been run at full size on this build.

## Concurrent writes behave differently

[The promises](../docs/promises.md#concurrent-writes) has the rules in full.

- **A final claim stays final.** Conditional deletes and increments are now claims too, and no claim that was made without seeing a final one can undo it.
- **A batch with a condition stands or is quarantined whole,** and claims that built on it fall with it. A quarantine entry names its `change`, and says whether that `deletes`.
- **A change that [waits](../docs/promises.md#waiting) for another holds back only its own documents.** It used to hold back all of its writer's later changes, and to be shown anyway after 20 s. So a depot's later write to a document may now show while its earlier one waits, and a counter may for a while have a total that its writer never saw.
  No timer or memory limit affects an outcome any more. A change is listed as `orphaned` only while an epoch holds it without what it builds on.
- **A put writes only the fields that it changes,** and equal values are no conflict. So a put no longer clears a conflict on a field that it leaves as it is; a patch does.
  A put that changed nothing is quarantined if it races a delete.
- **A value that lost to a later one [moves to its own depot's list](../docs/promises.md#superseded-values),** and is kept there for 30 days (`--keep-superseded`), with a copy at one other depot.
  It used to stay on every depot. Conflicts are no longer part of a document's version, or of the digest. Deleting a document at that depot also takes its values off the list. A superseded `null` cannot be restored.
- **A counter is its latest set, plus the increments that the set had not seen.** Increments that an epoch has added up before a delete arrives are quarantined with no `node`.
- **A retried increment never counts twice.** A second retry of one quarantine entry has no effect.
- **A wrong clock does no lasting harm.** One timestamp far in the future used to decide its field's races for ever. Each epoch now has an agreed time, and pulls such timestamps back to it.
  A node whose clock is more than 30 s from most of its neighbours' raises an alarm, and goes by their time until it is mended, even [if it is then cut off](../docs/promises.md#clocks).
- **The size limits apply to what a write makes of a document.** A document that a merge takes past them raises an alarm by the next epoch, and takes only writes that shrink it.
- **A long name over many fields is refused.** The [limit](../docs/api.md) on a document's paths was 32 MiB, however small the document. It is now 256 bytes for each field, and 64 KiB more.
- **A write that [raced a document's deadline](../docs/promises.md#expiry) is quarantined as `expired`.** It does not vanish with the document.

## Other changes that may break what you have

- After damage has taken some idempotency keys, a node answers 503 `keys_lost` for ten minutes to any write whose key it does not know. It used to take such a write, perhaps for the second time.
- **A node with an empty disk answers `joining` until it has caught up** with a neighbour that is in touch with a majority. It used to serve beside any neighbour, and could deny its own depot's committed writes.
  `--join-without-majority` waives the rule, and the node is then stale. A swarm of two voters needs that flag to replace a disk.
- **A depot that knows it has been removed refuses writes,** with 503 `removed`. Those that it took before it knew [can be brought in](../docs/runbooks/new-depot.md#a-removed-depot-that-returns).
- An overloaded node refuses a write that has waited 5 s behind others, with 503 `unavailable`. Writes used to queue for minutes.
- Removing a member is refused with 409 if no majority would be left, unless it is forced.
- An unknown or repeated query parameter is a 400. It used to be ignored.
- A page of a scan may be empty without being the last. Go on until `next` is `null`.
- A field's name with half of a surrogate pair is refused, and so is a line for `import` that is not UTF-8. Both used to be stored altered.
- A quarantine entry's id starts with `q`. One in 64 used to begin with a dash, and pass for a flag. A read lists at most 20 of a key's entries, and counts the rest in `more_quarantined`.
- The Go module is now `github.com/tidewater-freight/tideline`. In Go and in `/openapi.json`, `Entry` is now `QuarantineEntry` and `Peer` is `Neighbour`. The JSON is unchanged.
- The benchmarks and checkers have moved to a second program, `tideline-lab`. [Its one benchmark](../docs/bench.md), `bench rejoin`, needs root. `bench node`, `bench depot` and `bench report` are gone.
- The files `anchor` and `anchor.copy` are now `superblock` and `superblock.copy`. `verify` names its parts `superblock` and `own-writes`, in place of `anchor` and `ledger`.
- The metric `tideline_writers_withheld` is gone, and `tideline_transactions_undecided` is new.
- The console and `tideline members` call a depot that is out of touch `offline`, where they also said `silent` or `unknown`.

## New for applications

- **[Queries](../docs/queries.md),** with CouchDB's Mango selectors and a choice of fields. Indexes are declared once for the swarm, and never change an answer. A watch with `where` is a live query.
- **[A change feed](../docs/changes.md),** which gives the net change since a cursor that outlasts restarts, compactions and rejoins. `tideline sink` uses it to keep a table in SQLite or PostgreSQL up to date.
- **Documents that expire:** `?ttl=30s` on a write, `--ttl` on the command line, and `EXPIRE`, `TTL` and `PERSIST` in Redis. Watches and the change feed report a document when it expires.
- **Waiting for copies.** `?copies=2&wait=5s` on a write waits until two depots have it on disk.
- **Reading your write at another depot.** The header `Tideline-After` on a read waits until the node shows that write.
- The Redis protocol gains `HMSET`, `HSETNX`, `HSTRLEN`, `HINCRBYFLOAT`, `HRANDFIELD`, `HSCAN`, `UNLINK` and `WAIT`.
- Package `embedded` runs a node inside a Go program.
- `tideline dev` cuts and heals links, serves Redis, and lets pages on other local ports call it.
- Pages are gzipped on request, and `/openapi.json` lists each operation's errors.
- There is [a tutorial](../docs/tutorial.md), and [`examples/dock`](../examples/dock) is a small application that uses most of this.

## New for operators

- **Depots behind NAT need no settings.** One node that all can dial is enough. Nodes that can be dialled become [hubs](../docs/networks.md), and an alarm says if more are needed.
- **Damage to any one file costs no write.** A write is acknowledged once it is in two files, which takes a second fsync. One bad block used to cost all the later writes of an outage.
  A file that is missing, cut short or swapped is noticed, and a damaged depot that is cut off goes on serving.
- **[Lost writes are counted](../docs/runbooks/lost-disk.md#writes-were-lost).** If damage takes both copies, every node shows an alarm until an operator clears it with `tideline losses clear`.
- **What became of a depot's writes.** From any node, `tideline outcome NAME` and the console show what a depot kept, lost and overwrote, and can restore a value.
- The quarantine can be filtered and counted by reason, depot and prefix, and retried or discarded by the same filter.
- **Tokens for the whole swarm,** which can be limited to key prefixes: see `tideline token new`, `token list` and `token revoke`.
- **When compaction is stalled, every node says so,** names the voters that are missing, and says what to do.
- **Each node counts its bytes a day** by purpose, across restarts. See `traffic` in the status.
- **One memory budget,** sized from the machine or set by `--memory`.
- The console creates, edits and deletes documents, runs queries, settles the quarantine by filter, and can remove or vouch for a depot. It and `tideline members` show each depot's version and disk.
- `swarm enroll --api-host` issues the API's certificate, so setting up needs no OpenSSL. `swarm`, `init`, `token` and `refound` take `--json`.
- `tideline_changes_unshared` counts writes from before a restart. A write counts as shared only once a neighbour has logged it.

## Fixes

- A node that could not compact grew slower with every key that it deleted, until scans starved everything else and it stopped answering.
- A flipped bit in the log could cost an acknowledged write. The log now mends a bad sector, even with a power cut just after it.
- A write that was sent again, to a node that had restarted on a full disk, was acknowledged while its only copy could be damaged unnoticed.
- A node could go back an epoch, if the power failed in the middle of a swap and a file was then damaged.
- A sector that the disk refuses to read now counts as damage. It used to fail every later compaction, or keep the node from starting.
- A rejoin could fill the disk, and so make the node refuse clients' writes. It now leaves a reserve.
- Retrying a quarantine entry could drop another writer's increments.
- Compaction could stall for good, if the only copy of a proposed snapshot was damaged while peers were fetching it.
- An epoch that only a destroyed node knew to be agreed could stay unfinished until the next request or timer.
- A node on a slow link might never finish fetching an epoch, if new epochs kept coming or its downlink was far thinner than `--downlink` said.
- A depot whose backlog could not be read was asked for it again without end. It is now named in an alarm.
- A node that learned in one step that one member had left and another had come could call itself offline until the next epoch.
- A request that waited over two minutes for the disk, or met an internal error, got no answer.
- Vouching for a depot just after its restart succeeded, but had no effect.
- `systemctl reload`, in the instant that a node started, could leave it stopped. The package now depends on `procps`, which a reload needs.

## Speed

- **Backlogs and snapshots come from all neighbours at once,** over the links that are already open, and are passed on as they arrive. A small rejoin takes 5.6 round trips, where it took 9.6.
- **A hub uses all of its cores to send changes,** and a link recovers its speed sooner after a lost packet.
- **A backlog is smaller.** It is packed in about half the bytes, and leaves out what its depot went on to delete, and the values that have been beaten.
  It names keys such as UUIDs by their positions in the snapshot, which halves it again.
- Long backlogs are merged straight into the store, so taking them in needs less memory and no longer holds up live sync while they are applied.
- A backlog of conditional writes takes under a third of the bytes, and waits for a compaction that is under way instead of being judged twice.
- **A snapshot is quicker to rebuild, and smaller.** Edited fields are stored apart from the rest, and long values are compressed against a list of common phrases.
  A returning node stores what changed as patches, and writes a third as much.
- The swarm compacts once as many depots begin to return, if much has changed since the last epoch, so that they fetch only its net effect. `--compact-every 0` still compacts only on request.
- A node that is slow to build an epoch now fetches it too, and takes whichever is done first. It used to be out of live sync until it had finished.
- Clients get more of a slow core, because background jobs give way to them, most promptly on Linux 6.12 or later. Garbage collections are shorter, and a single write no longer queues behind long batches.
- **Some things are slower.** The second fsync makes a lone client's writes about a quarter slower, and live sync takes [more bytes for each write](../docs/scale.md#what-a-month-costs).

## 0.1.0 (2027-01-04, commit `967ae79`)

The first version that does the whole job: documents over HTTP, live sync, leaderless compaction, rejoin and quarantine.

It had these limits. Many are gone in 0.2.0, and [the promises](../docs/promises.md) has those that remain.

- **Two rare double faults lose or hide a write with no alarm:** rot in the log's last write together with a power cut within a second of it, and an edit
  whose document's creation was destroyed with its last copy.
- An old copy of an epoch's *only* voter can fork the swarm, and an only voter is never stale.
- Convergence in 60 s needs the changed bytes to fit the links: see [the sizing guide](../docs/scale.md#sizing).
- A node that has found damage on its disk answers 503 `repairing` until peers have made up for it.
- A node is stale when cut off from a majority of the voters *and* of those whom the next epoch will make voters.
- A final claim cannot be ousted by a rival claim. A delete or conditional put that raced it still ends the document, and quarantines it as `deleted`.
- Timestamps are whole milliseconds. Of two concurrent writes with the same one, every replica shows the same, and lists the other as a conflict.
- A conditional patch wins or loses whole.
- If two depots set one counter concurrently and one stays away for three epochs, increments that only the set which saw fewer had seen may stay counted, once.
- Increments that were pooled before a late delete arrived are quarantined as one entry with no `node`.
- A change waits at most 20 s for those that it builds on.
- The full paths of one write's fields may total 32 MiB, and a batch's body 16 MiB.
