# Where one core goes

**Status:** a record of one profile. Its last problem, documents that everyone writes, was eased in [entry 30](30-waits-on-one-core.md) and dealt with again by the second merge ([entry 65](65-the-merge.md)).

**Summary:** the first profile of a whole node at full size showed three costs that no package's own benchmark could, and each had a small cure. It also showed that a document which every depot writes becomes very slow to read.

2027-01-04

The first full-size run, on a shared and busy machine, used 29% of the core at 30,000 changes a second, clients included, and 14.8 s to fold an hour. Its
profiles showed three things that no package's own benchmark could.

| Found | Cost | Change | After |
|---|---|---|---|
| The relay looked for a stall in every stream that was behind, at every tick. Under load nearly all 599 are a little behind, always | 9% of the steady CPU | A followed stream is checked five times a second; a stall takes a second to declare anyway | the relay's tick, beyond sending, went from 11% to under 1% |
| After a swap, the overlay was scanned for keys to tell watchers of, though there were none | 1.4 s at each epoch | Skipped until someone has watched | gone |
| One shared zstd coder keeps tables for each processor and takes them in turn, so with eight it never finds them in the cache | compressing long values was 4 s of a fold | A pool, which returns the coder used last | an import, which is mostly that, takes 9 to 10% less |

We also suspected that rows were parsed for watchers when there were none. They were not.

**Clients' waits.** A probe in a process of its own read and wrote about 100 times a second each, for ten seconds of a fold, with the data in memory so that the
disk played no part. p99.9 in ms, one run each:

| `GOMAXPROCS` | `GOGC` | read | write | peak memory, GiB |
|---|---|---|---|---|
| 2 | 100 | 17.5 | 34.8 | 0.79 |
| 8 | 100 | 13.5 | 18.1 | 0.76 |
| 2 | 300 | 15.5 | 11.1 | 1.14 |
| 8 | 300 | 12.5 | 22.7 | 1.13 |

Collecting less often bought nothing clear with eight, and cost 0.4 GiB, so it was dropped. Traces show the two things that can still pass 50 ms. The
collector marks for 40 to 95 ms, on threads that share the one core with the request. And the log's fsync took up to 47 ms on a disk that the fold, and other
programs, were writing to. A log written over a zero-filled file would keep its fsync out of the file system's journal; that changes how a torn tail is
told from damage, and was not tried.

**Left alone.** A remote row is parsed four times (gate, check, apply, encode). Dropping the check would save 3%, but it is what keeps a malformed span out
of the log. Looking up a document's number for the wire is 13%, all of it cache misses. The log's compression is 4 to 6%.

**`scatter` is the weak spot that we expected.** Its hottest documents have a value from every writer in every field, and each value gathers a mark for
nearly every other writer, so one read decodes and applies marks by the hundred thousand. Dropping a mark whose target has since been overwritten would cure
it, but a run made from such a table could put the mark's writer inside a cut without that later value, and its receiver would fold a different hash. We
left it, and [the figures](59-first-results-one-depot.md) say what it costs.
Walking to each mark's target before searching for it did halve the resolving: 2.6 ms to 1.3 ms for 600 values with 300 marks each
(`go test ./internal/merge -bench Contended`).
