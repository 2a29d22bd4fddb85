# Files, ships and the fleet, tested from outside

2027-01-10

**Status:** done once, at `4b1f3ab3` and `e1fcf931`. The cases that led to a fix were played again after it.

**Summary:** a tester who wrote none of it played 19 scripts on swarms of 2 to 8 real nodes. No file that had been acknowledged came back wrong, or was lost while one of its holders still belonged to the swarm.
Three faults were found and fixed: an alarm told a token a key that it may not see, `status --wait` could stall for a minute, and one conditional read got a 200 with no body.
Five lesser findings were followed up afterwards, and two bugs are open.

The scripts used `lab/bugs/testdata/lib`, on two cores of a busy machine. Most ran once, and they are not kept.

## What did not hold

| What a user saw | Cause | Test |
|---|---|---|
| A token for `port/` read `secret/merger-with-acme.pdf` in the alarm `files_short`. `files_lost` did the same | The status hides only keys that are in a list, and these gave one bare | `TestAnAlarmNamesNoFileToATokenForOtherKeys` |
| `status --wait` timed out at a leaf that had just repaired itself, with nothing unshared | A confirmation asked once, as it began, whether every file on the disk was listed. If not, it could only wait out its minute. A start or an upload opens the same gap | `TestAConfirmationThatBeginsBeforeTheFilesAreListedEnds` |
| `If-None-Match` with an upload and no quotes, as `Tideline-Upload` gives it, got 200 and a broken connection | The handler took it for a match and opened nothing, and `http.ServeContent` did not | `TestAFileComesBackWholeOrInPart` |

Each test fails without its fix.

## What held

| Promise | What was tried |
|---|---|
| [An upload is as durable as a write,](../docs/files.md#what-is-promised) and a delete erases it everywhere | Two runs of 70 s on four depots and two leaves, under 43 kills, cuts, thin links and epochs: 1,935 uploads, 610 deletes and 1,360 reads that got bytes. No hash was wrong, and no node said 404 of its own upload. Afterwards all lists agreed, each upload was on two depots, no disk had a deleted one, and all 492 were read with a keeper dead |
| Keepers' copies are made up | One was wiped, removed, retired or filled, or lost its folder of files. All of one's files were flipped, cut short or deleted under it. Then every keeper lost them all: `files_lost` counted 29, and a backup brought them back, but for one that had been deleted since |
| An upload that is on one disk outlasts damage | To the log, the ledger, the overlay, the snapshot or one of its two files, and the loss of the log. A leaf's backup restored one that had never left |
| Races, and ships that return | An upload against a delete and another upload, across an outage and three epochs. A ship's cached copy of a deleted file. A share that lost the file's prefix in mid-transfer, and got it back. A refounding with uploads at sea. Keepers behind NAT |
| Requests | 22 odd keys, 11 ranges, empty and oversized files, a body cut short, idempotency keys through a crash, and tokens' prefixes and a share on every route. The command and the Python client, with 413 and 507 too |
| A link that slows from loopback to 400 kbit/s | 3 MB crossed in 3.2 MB of packets, and a small write with `?copies=2` took at most 0.9 s meanwhile |
| [Beside 0.4.0](../docs/files.md#keepers) | Uploads through an old hub, a depot that went back with unshared files, and the move to format 11. Old leaves of both kinds missed 70 epochs, handed in, upgraded, and had the right sum and the files |
| [Sealed cuts](880-sealing-old-cuts.md), and [leaves that know few writers](881-a-leaf-knows-few-writers.md) | A depot and both kinds of leaf missed 200 epochs of increments, having added, set and deleted. All agreed on the exact sums, as did a backup of epoch 92, and a leaf that then gained a prefix and set a counter in it. `Tideline-After` was met for a writer of other keys, and refused for an unknown one |
| Zones and claims through partial leaves | 50 s of kills: 398 grants in two zones and 82 claims were all accounted for, and no read with `Tideline-After` got a 404 |
| [What an absent site may need](882-what-an-absent-site-may-need.md) | 12,000 documents expired while a ship and a depot were away. Their 200 timely edits were listed as lapsed, and none was quarantined. A leaf with every key was meanwhile killed now and then among 24 epochs of long values, and ended right |
| [The fleet](../docs/fleet.md) | A hub was killed with ships absent, restarted, and wiped. A ship moved, every node restarted, and a hub went back to 0.4.0 with its ship dead. `last_heard` was never late |

## What surprised, and what became of it

These were mended afterwards, in the simulator and in the packages' tests. The tester's scripts were not played again.

| What a user saw | Cause and change | Test |
|---|---|---|
| The fleet showed `unsent` 0 for a ship whose upload had not left | It counted only changes. It now adds the site's unshared files, and `unsent_files` gives them apart. They share a number with the mark of a home, so a report with none is as it was. An epoch's list of absent sites still goes by changes alone | `TestTheFleetShowsAnUploadThatHasNotLeft` |
| `verify` passed a keeper's folder from which a whole file had gone | Nothing said what should be there. A node now lists its kept files as it stops. The descriptions would not do: they would call a keeper damaged that has yet to fetch a file, and the latest are only in the log | `TestABackupAndAVerificationCoverFiles` |
| A depot with no overlay, or a nearly full disk, said 404 of files | In the simulator it says the same of documents, with the same mark, so that stays. But files had a read of their own, which took the mark after the query, and did not ask whether the snapshot had been misread. They now use the documents' | `TestADepotThatLacksADescriptionAnswersAsForADocument`, `TestAReadOfAFileThatBeganStaleSaysSo` |
| A reader was told that no holder was in touch, while a leaf on a budget was sending | The leaf said that it had the file, and then put off the first piece. If a slower site held the round open until after that, the round seemed to have found nobody. The reader now gets 202 | `TestAFileThatALeafsBudgetHoldsBackIsOnItsWay` |
| The Python client took an upload's 507 for an unknown outcome | So it is, if the disk fills as the description is written, and the answer did not say which. A refusal from before that now has `nothing_written` | `TestAFullKeeperIsPassedOver`, `test_an_upload_that_does_not_fit_is_refused` |

## What was left

- Nothing stops the removal of a site that has unsent files, or unsent changes. `files_lost` then says so, and the ship still serves them.
- A node that has crashed has no list, so [`verify` passes its folder with a whole file gone](bugs/verify-misses-a-lost-file-after-a-crash.md). The node finds that out when it starts.
- A depot whose disk is nearly full called itself `current` 7 s after the first description that it missed.
- On a budget of 2 GB a month, a new leaf took about two minutes to share 20 kB.
- [A ship is `current` for a moment when its hub restarts](bugs/absent-ship-is-current-for-a-moment-when-its-hub-restarts.md).

## Not covered

A file of over 20 MB, power cuts, wrong clocks, lossy links, TLS, the console, the Go client but through the command, and more than 300 files or eight nodes.
Absences were of minutes, so nothing that is kept for a week or for 40 days was tested. Nothing checked that a leaf's guess saved bytes, only that it ended right.
