# Bulk loads, and bytes that a leaf has already

2027-01-10

**Status:** in use from protocol 12.

**Summary:** a large update for a partial leaf goes in short pieces, which resume. An epoch leaves out the long values that such a leaf holds. A leaf with every key folds what it has, and fetches only the ranges that come out otherwise.

## The problems

- An update held all of one writer's rows as one part, at both ends and for each leaf. Eight leaves and a load of 50 MB took 770 to 920 MiB at a hub that had been given 192.
- Each new document came once as a change and again in the epoch. A leaf got its own uploads back.

## Large updates

| Option | Verdict |
|---|---|
| Divide a writer's rows by their numbers | Each part would scan the leaf's keys again, so the work would grow as the square |
| Share one set of parts among leaves | Not built. Ships have different keys, and even those with one share stand at different clocks |
| **Divide by key, and make one table at the end** | Chosen. The pieces wait on the leaf's disk, so a broken link repeats one |

A hub gives its partial leaves 48 MiB between them, and a part shrinks as they grow in number, down to 16 KiB. One large document is still one part.

## Bytes that it has

**A partial leaf** puts each long value back from its own view, by the entry's change. If it has overwritten one since its upstream last heard from it, it asks again for every value, from that piece on. The extract's hash checks the result.

**A leaf with every key** cannot count on an exact fold: its updates join changes across the cut, and may end before it. So it folds a guess, and the builder takes each range that has the right hash. It does so only if its changes average over 256 bytes.

## Figures

In one run of each script, the hub with eight leaves peaked at 174 MiB, and a leaf at 68, where it had taken 200. A file of 5 MB cost neither kind of leaf another 0.1 MB at the next epoch.

## What stands in the way

- **A range is up to 8 MB, and one busy field spoils it.** With 12 MB of new documents beside one such field, a leaf with every key fetched 6.4 MB again, and a partial one 1 kB. The cure is a difference that names long values by their changes.
- Short values still come twice.
- A slow leaf holds its upstream's view, and so a memtable, until its rows have crossed.
