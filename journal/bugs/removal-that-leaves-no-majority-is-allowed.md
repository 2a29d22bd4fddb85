# While some voters are away, a removal that takes the swarm's majority away gets 200 with no --force. If they are gone for good, so is compaction

**Status:** fixed

**Rank:** 1, crash or hang

**Exposed:** It takes an ordinary fault. With two of five depots down, members remove of a third exits 0 with no --force or warning; the rest turn stale with no quorum, and if the two are lost only refound helps, though the other order works.

**Found by:** a model testing the operator's tools on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promises: V6, `members remove` "must leave a majority", and needs --force "if no majority would be left" (docs/runbooks/new-depot.md#closing-one;
  docs/formats/rules-tools.md#commands). V5, the seat "is vacated at once if there is a quorum" (docs/formats/rules-swarm.md#voters).
What a user does: two of five depots are down. The other three are current, and compact. The operator closes one of those three by the runbook.
  The two then prove to be lost, so the operator removes them too.
Expected: a refusal, or else a swarm that goes on. To remove the same three depots with the lost ones first works (--control).
Got: exit 0 and no warning. The two that are left turn stale, and get no_quorum. Their removal of the lost depots is refused, and forcing it does not
  help. A removal cannot be taken back, so only `refound` is left.

## The cause

checkVotersLeft (package internal/replica/front) counts every voter that is not leaving, though Members.tendRemovals
  (internal/replica/membership/removal.go) has just found that the majority which answered needs the very depot that it removes.
  That is shut out at once, before it can vote on the term or the epoch that would do without it.
Shown in 3 runs of 3.

## The fix

The second poll must find a majority among the voters that stay: those that are leaving, by this removal or another, do not count. The refusal comes once the poll has run out of time, so it takes about 25 s.
`TestADepotThatIsCutOffRemovesNoVoterUnlessForced` and `TestALaggingProposerSeatsNoRemovedNewcomer` began with just such a removal. They now have five voters, and as many more removals as it takes to leave no majority if their guard fails.

## The test

`TestARemovalMustLeaveAMajorityThatAnswers` in `internal/cli`.
`lab/bugs/testdata/removal-that-leaves-no-majority-is-allowed` stages it on real nodes.
