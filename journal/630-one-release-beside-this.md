# 630. One release runs beside this one

**Status:** built.

Only 0.4.0 (`507aa630`) can run beside this program. Protocols 9 and 10 have gone, and so have the exchanges with the lists of format 8. Older folders and backups still open whole.

## The problem

The program spoke three protocols, and answered a fourth kind of request for the lists of `450e2491`. That took about 35 branches in nine packages and five files of `oldlist`. Every new frame had to be thought through for each.

## What went, and what stayed

| Went | Stayed, and why |
|---|---|
| Every test for protocol 9 or 10, and their golden frames | Formats 8 and 9, since an old folder serves by its own rules until it is converted |
| Asking and answering for old lists, their notices and outdated editions | Carrying an old list over, and standby copies |
| Leaving old depots out of spools, and waiting for `f4a07a2b` to fold | Never marking the seat of a depot that lists format 8. A vouch could otherwise make its vote sure |
| Proposing with no review while voters may be mute | Not sending a zone's request to such a depot, which would take it for another kind |
| The file `upgraded`. Every superblock now has version 3, which `450e2491` refuses | |

## A swarm that begins too soon

A swarm on 0.4.0 may still be in format 8 or 9, because a member has yet to leave the release before. Its depots speak to both sides, so word of the old depot reaches a new one, and so do its changes.

| Option | Against it |
|---|---|
| Refuse to start in format 8 or 9 beside protocol 11 | It cannot be told from a swarm that upgrades together, and it turns a mistake into an outage |
| Treat the old depot as any other | It would be asked to keep lists and spools that it does not understand |
| **Count it as away, and raise an alarm** | Chosen. It is one test in `mesh`. Its changes still arrive, and it still votes through its neighbours |

`TestAnUpgradeThatBeginsTooSoonLosesNothing` runs the three real programs at once.

## Wrong guesses

- That a swarm which stops and upgrades together just carries on. If a voter is away, no sure majority is left, and the first run of that test hung for its four minutes. It needs `members vouch`, as after any such restart, and the runbook now says so.
- Two tests of tokens had used protocol 9 as a way to keep a depot from handing in. They now drop those frames.

Four reproductions could be staged only with an old release beside a new one, and have gone. One of their bugs was still open. The others upgrade together, or mix in 0.4.0.
