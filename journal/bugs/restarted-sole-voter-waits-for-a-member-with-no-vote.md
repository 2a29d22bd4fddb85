# After a mere restart, a sole voter makes no epoch while a member with no vote is away

**Status:** open

**Rank:** 3, broken promise

**Exposed:** It takes a swarm with one voter, a restart of its process, and a member that is away. It goes on serving, and `tideline members vouch` ends the wait.

**Found by:** a model auditing the journal. The kind and rank are model-labelled.

## How it showed

Two minutes after the restart, a request for an epoch found no quorum. That breaks P14.

## The cause

`Replica.mayHaveASuccessor` waits for every member after any restart. [The limit](sole-voter-on-a-copy-cannot-compact.md) covers that only where the witness outside the disk is lost. No fix has been tried.

## The test

`lab/bugs/testdata/restarted-sole-voter-waits-for-a-member-with-no-vote`, which is expected to fail.
