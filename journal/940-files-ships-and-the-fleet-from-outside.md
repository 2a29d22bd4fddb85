# Files, ships and the fleet, tested from outside

2027-01-10

**Status:** done once, at `4b1f3ab3` and `e1fcf931`. The cases that led to a fix were played again after it.

**Summary:** a tester who wrote none of it played 19 scripts on swarms of 2 to 8 real nodes. No file that had been acknowledged came back wrong, or was lost while one of its holders still belonged to the swarm.
Three faults were found and fixed: an alarm told a token a key that it may not see, `status --wait` could stall for a minute, and one conditional read got a 200 with no body.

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

## What may surprise, and was left

- **The fleet shows `unsent` 0 for a ship whose upload has not left,** since it counts only changes. To remove such a ship loses the file to the swarm: `files_lost` says so, and the ship still serves it. The manual now says what is counted.
- When a hub restarts, a ship of its that was last heard under 55 s ago goes from `away` back to `current`, for up to a second here. That is within the patience that the manual states.
- On a budget of 2 GB a month, a new leaf took about two minutes to share 20 kB. A reader meanwhile once got a 503 that said that no holder was in touch, though the leaf was.
- A depot that has lost its overlay, or has a nearly full disk, says 404 of files whose descriptions it lacks. The full one still called itself `current` 7 s after the first that it missed.
- `verify` passes a keeper's folder from which a whole file has gone. The node finds that out when it starts.
- The Python client takes an upload's 507 for an unknown outcome.

## Not covered

A file of over 20 MB, power cuts, wrong clocks, lossy links, TLS, the console, the Go client but through the command, and more than 300 files or eight nodes.
Absences were of minutes, so nothing that is kept for a week or for 40 days was tested. Nothing checked that a leaf's guess saved bytes, only that it ended right.
