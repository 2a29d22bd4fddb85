# The other paths

2027-01-08

**Status:** a record of timings. One field of a very wide document still costs as much as the whole.

**Summary:** we timed bulk work and wide documents through HTTP, Redis and the command line. Parsing a batch was the one cheap gain.

## Figures

One node on one core of a busy machine, with 150,000 documents of `freight` (`tideline-lab bench data --seed 77 --depots 30`). These are processor times, so they leave out the disk.

| µs a document | The node | The command |
|---|--:|--:|
| `import`: before, and after, two pairs | 134, 131; 112, 114 | 60 to 68 |
| `export`: before, and after | 16, 17; 15, 16 | 33 to 39 |
| `changes` | 20 | 21 |
| `query`, with no index and no match | 10 | |
| `backup` | 1.6 | 2.9 |
| Redis `SCAN`, ten keys a page | 29 | |

| ms, with 10,000 fields | Read | Write one field |
|---|--:|--:|
| HTTP | 2.3 | 4.3 |
| Redis | 2.9 | 5.7 |

Two fifths of an import's time at the node went on `encoding/json`, which scanned each batch four times. It now scans it twice. A page's buffer is sized once, where it had grown by steps.

## Left alone

- **A wide document.** Its version, its size and the check of its limits each cover every field, so an edit resolves it twice. No step takes over a quarter of that.
  To cost only the field, the merge would need a second, incremental form of each. Edits of one document in a batch or a pipeline are combined already, and share the cost.
- **The command's own time** is presumably `encoding/json` too; we did not profile it. The Go client depends on nothing but the standard library, which we value more.
- **Fewer of Go's processors on one core.** In three of four traces from the run on 600 nodes, nearly all of the slowest writes met a collection, which marks on all eight.
  So we fed one node 600 writers' live changes, and ran it with eight, four and three, in turn, three times each. A write's p99.9 was 18 to 39, 23 to 30 and 16 to 36 ms, and a read's 5 to 9 throughout. That is no gain that we can see.
