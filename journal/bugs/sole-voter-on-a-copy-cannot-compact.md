# A sole voter whose folder has been copied or restored cannot compact until an operator vouches for it

**Status:** limit

**Rank:** 3, broken promise

**Exposed:** It takes a swarm with one voter, such as a lone depot, whose folder is moved to another disk or restored. It goes on serving, and has an alarm; `tideline members vouch` ends the wait.

**Found by:** an audit of the documents against the promises.

## How it showed

An audit compared `docs/promises.md` with [the list of promises](../../lab/promises/list.md). P14 says that a swarm whose voters are all in touch can compact. A lone depot on a copy of its folder is such a swarm, and answers `no_quorum`.
So does a sole voter that has rebooted, for as long as a member with no vote is away. That it also waits after a mere restart is [an open bug](restarted-sole-voter-waits-for-a-member-with-no-vote.md).

## The cause

It is the price of [the guard against a fork](sole-voter-on-an-old-copy-still-forks.md), which keeps P10.

## The fix

No fix can keep both promises. Take a copy of a lone depot's folder. In one history the original is then thrown away, and P14 says that the copy must compact.
In another, the original goes on, is joined by a depot and compacts, and the copy is then started out of that depot's reach. P10 says that it must not. The copy reads the same bytes in both, and hears from nobody.

The same holds of a reboot while a member with no vote is away: the disk may have been put back, and that member may have an epoch that it has forgotten.
A fork loses data and a wait does not, so the depot waits, and asks the one who can know.

| Way out | Why it is none |
|---|---|
| Waiting | The other depot may stay out of reach for any length of time, so no wait tells the two histories apart |
| Refusing | That is what it does, and what breaks P14 |
| Saying `stale` | An epoch that is made by a stale node forks the swarm all the same |
| Expiring late | No deadline has a part in it |

## What it cost

Nothing more.

## The test

`lab/bugs/testdata/sole-voter-on-a-copy-cannot-compact`, which is expected to fail.
