# Five hundred partial leaves

**Status:** in use.

**Summary:** at 30,000 writes a second, 500 partial leaves cost their upstream 0.84 of a core. After an epoch the last is current in 38 s. A leaf builds its extract in 0.5 s, where it took 0.8.

## The run

[Earlier runs](277-what-partial-leaves-cost.md#five-hundred-leaves) had the upstream take the writes from clients, which hid what the leaves cost. `partialbench` now has three other depots take them.
This is one run on a 32-core AMD EPYC machine, with `-age 3 -seconds 20`, four cores for the upstream, and 22 for the leaves.

| | Writes a second | Upstream, cores | All leaves, cores | Oldest view | One leaf receives, GB a month |
|---|--:|--:|--:|--:|--:|
| One leaf | 29,700 | 0.17 | 0.02 | 1.0 s | 7.3 |
| 500 | 30,000 | 1.01 | 11.4 | 1.5 s | 7.5 |
| 500, from a ballot until all are current | 21,900 | 1.66 | 17.5 | | |

Both figures of bytes are from the first 40 s of writes on that link, while its stream is still learning. In the rig, the payload then falls from 1.66 to 1.09 kB a second, which would take off 1.5 GB.

## After an epoch

The last leaf was current after 37.8 s. The earlier 63 and 84 s were on other cores and another load, so they are no measure of the gain. There are two limits.

- **The upstream** reads and hashes each leaf's 30,000 documents in 79 ms. For 500 that is 40 s of processor, over all its cores but one. Decoding takes a third, and the hash a third. Only hashes of ranges that outlast an epoch would avoid it.
- **The leaves** need 500 times 0.5 s, on the 10 cores that they leave idle, which is 25 s. Real leaves have a core each.

## Building an extract

Of 843 ms, 310 went on learning phrases and coding long values with them. Those pay in a snapshot whose parts last for many epochs, but an extract lasts for one.
With S2, and one allocation for each document's strings, it takes 510 ms. The two changes were timed together. The peak of disk, with two extracts, rose from 28 MB to 55.

To share the unchanged parts, as a fold does, would save most of the rest. It was not built.
