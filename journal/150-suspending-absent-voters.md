# Suspending the seats of absent voters

**Status:** in use.

**Summary:** with two fifths of the voters away, restarting a tenth stopped compaction until an operator vouched for each one. A term of the vote can now suspend absent seats, so that the sure majority is one of those in touch.
A quorum is still a majority of all the voters. Where that cannot help, the upgrade runbook stops before the restart, and one command ends a stall.

## The problem

A quorum is a majority of *sure* voters, or every voter, and a restarted voter becomes sure only by a quorum. So once the absent and the restarted are half of the voters, nobody recovers. On real nodes:

| Voters | Away | Restarted together | Compaction |
|--:|--:|--:|---|
| 40 | 16 | 4 | stopped, and stayed so with 39 back, since those that had been switched off return unsure too |
| 40 | 16 | 2 | went on |
| 20 | 8 | 2 | stopped |
| 21 | 10 | 1 | stopped |
| 100 to 250 | 1 | all others | stopped, and the alarm asked for a vouch at each |

`status --wait` passed the restarted depots, so an upgrade went on until every voter was unsure.

## The options

| Option | Verdict |
|---|---|
| Take half of an even number of voters as enough sure ones | Unsafe. Two quorums then share two voters, and each can forget the vote that it cast first |
| Prove at a restart that the disk is the one which stopped, by a secret left with the others | A copy made after the stop has the secret too, so it must be used up by a quorum. It would do nothing for a power cut |
| Leave absent depots out of the next epoch's voters | Safe, and works with any release. But it takes a fold each way, so a returning third has no say for up to an hour. A minority of the depots could then compact and be fresh, and an epoch could be on few disks |
| **Suspend absent seats for a term, and still want a majority of all** | Chosen. It takes three trips each way, and changes neither who is fresh nor how many disks have an epoch |

No rule can have it both ways. If five voters are to go on with a and b sure and c restarted, then c, d and e must be no quorum, since c may forget what they did. So suspending costs something when the sides change places, and it is kept small:

- None is suspended in a swarm of under ten, where such a change is likely and a tenth is nobody.
- None is suspended until fewer than a fifth of those in touch could restart, and then only enough for a quarter to. With a third of 600 away, that is none. With 45% away it is 105 of the 270.
- Any two thirds of the voters are therefore always enough, and in a large swarm five eighths.

The longest silent go first. A node that has not been in touch for long enough to know who is away keeps the marks as they are. Otherwise each restarted batch would suspend depots that it had merely yet to hear of.

## Beside the release before

A mark is a writer id that no node has, so no frame or file changes. An old node takes it for a writer that has stopped, and waits for a sure majority of all the seats, which is a quorum under the new rule too. If its own ballot stalls on that, an upgraded node takes it over.

Our first design suspended any depot. But a vouch makes an old node's vote sure, whatever its seat. With one voter rolled back, the model then finds two successors. So a depot that last ran the old release is never suspended.
In the first upgrade, that is most of the absent. `members can-restart` is for that case, and works from the list of members, so the node that it asks may be an old one.
That left [a gap](bugs/vouch-for-downgraded-suspended-depots-can-fork.md): a depot that is suspended, goes back to the old release, and is then vouched for. So no seat is suspended in format 8 at all. The second run below is from before that rule, and would now need smaller batches.

## The model

It now takes marks for each term, lets marked voters vote, and may have an old node lead and count a ballot. All of these have one successor:

| Voters, with s suspended and v vacant | Silent | Faults | States |
|---|--:|---|--:|
| `...ss`, with an old leader | 2 | three lose their disks, any number of times | 29,296 |
| `...ss`, with an old leader | 1 | four do | 193,584 |
| `s...`, with an old leader | 0 | two do | 89,984 |
| `..v`, with an old leader | 0 | a rollback | 2,955 |
| `.ss`, and then a term of `ss.` | 0 | a rollback | 255,891 |

`TestMarkedQuorumsOverlap` tries every marking and every vote of six voters.

## Results

Real nodes, killed and restarted in batches, each batch after `can-restart` and followed by `status --wait`:

| Voters | Away | Release | Outcome |
|--:|--:|---|---|
| 40 | 18 | all new | 7 suspended; went through, four at a time, in 22 s |
| 20 | 8 | half of those in touch old | 3 suspended; went through |
| 21 | 7 | all old, being upgraded | went through, two at a time |
| 20 | 8 | all old, being upgraded | two at a time was refused; one at a time went through |
| 20 | 9 | all old, being upgraded | refused before the first restart |
| 30 | 1 | all new, and all restarted at once | stalled, and `--wait` did not pass; one `vouch --all` ended it |

Each could compact at the end. In simulation, with 270 of 600 away, suspending took one term and 40 kB from each voter. The other 330 then restarted 60 at a time in 36 s, 12 terms and 1.1 MB from each.
A swarm with enough to spare sends nothing more than before. While seats are suspended, each return of a suspended depot costs a term.

## What is left

A restart of more voters than can be spared, while any is away, still needs the operator. The absent one may be the only one to remember an epoch, and nothing on a disk shows that it was put back whole.
