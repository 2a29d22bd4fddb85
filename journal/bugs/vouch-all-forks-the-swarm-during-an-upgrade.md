# Half way through an upgrade, `members vouch --all` vouches for a depot that was restored from a backup, and the swarm forks

**Status:** fixed

**Rank:** 2, lost data

**Exposed:** It takes a rare combination. In a mixed swarm, members vouch --all does not pass over a 450e2491 depot that was restored from a backup or a copied folder, so the no-quorum runbook's two lines fork the swarm and two claims on one key are both final.

**Found by:** a model testing the operator's tools on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promises: V3 (docs/runbooks/no-quorum.md#vouching, and the command's help): `vouch --all` passes over the depots that know their disks to be
copies, or new; only "any other" must be named with --except, such as a machine that was put back. With it go E1 and C6.

What a user does: depot0 has been upgraded, and depot1 and depot2 have not. While depot0 is cut off, those two make a claim final. depot2 goes
out of touch. depot1 loses its disk, and is brought back with `tideline restore` and --join-without-majority. Compaction is stalled, so the
operator runs the runbook's two lines at depot0: `tideline members vouch --all` and `tideline compact`.
Expected: "passed over depot1, whose disk is a copy, or new", and no_quorum until depot2 returns.
Got: "vouched for depot1", a second epoch of the same number, two final holders of one crane, and the alarm `fork`.
With --copy, depot1 starts on a plain copy of its folder instead, with no flag.

With --control depot1 has been upgraded too. Shown in 2 runs of 2, and 1 of 1 with --copy.

## The cause

internal/cli/voters.go, restartedVoters, passes over a member only if it has `restored` or is joining just then. 450e2491 knows that it
was restored, but never writes that field of its listing, and the command takes its absence for a genuine disk, though `newest_format` shows
that the depot cannot say. By reading, it is worse if the node that is asked is old: no member then has `seat` or `restored`, and all are vouched for.

## The fix

`--all` vouches only for a depot whose release says whether its disk is a copy, and only through a node that passes that on. It names the others, for which the operator can still vouch by name.

## The test

`TestAVouchForAllPassesOverCopiedDisks` in `internal/cli`.
`lab/bugs/testdata/vouch-all-forks-the-swarm-during-an-upgrade` stages it on real nodes.
