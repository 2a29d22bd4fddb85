# The end of the log, in a file of its own

**Status:** in use. The target of 1 GB a day is missed.

**Summary:** at one write a second, a large node wrote 11.6 GB a day to its disk, and now writes 3.1, as a small one always did. Most of the rest is the log's own syncs.

## The problem

Within two seconds of a write, the node records how far its log has got, so that it can count the writes that damage takes from the ends of both files. That record was in the superblock, with the whole manifest, and there are two superblocks.

## Options

| Option | For and against |
|---|---|
| Record the end less often | Weakens the count |
| Take the manifest out of the superblock | A new layout, and a second file in the one step of a swap |
| **Two small files that amend one superblock** | No layout changes, and 0.4.0 ignores them. They name the superblock by its count of saves, so an old one does no harm |

The periodic save also carried other news, such as skipped numbers and the first vote. So the node compares all else that the superblock would hold with what it last saved, and saves it whole if any of that differs.

## Results

One node took a patch a second for 40 s, and the kernel's `write_bytes` was multiplied up. Each figure is one run. The large manifest came from 300,000 documents with keys of 900 bytes.

| Superblock | Before, GB a day | After |
|--:|--:|--:|
| 250 bytes | 3.0 | 3.1 |
| 96 kB | 11.6 | 3.1 |

The change redrew the simulator's disk faults. On that draw two histories missed the 60 s of convergence, and lost nothing: seed 71 of `TestHistoriesInAStar` and seed 28 of `TestHistoriesWithDeadlines`. Their cause was not found.

## What stands in the way

3.1 GB a day is about nine pages of 4 KiB for each write. By reading the code, a lone write costs the log five syncs of a page each: the record in both files, a witness in both, and the main file's last marker. That alone is 1.8 GB a day.
The rest is the two small files, each with its inode and its folder, and the node's other periodic files.

To reach 1 GB, a write may cost under three pages. That means giving up the witnesses, or putting them off until the next write, and either leaves the last write of a quiet node less protected. Appending the end to an open file, in place of replacing two, might save up to 1 GB more.
