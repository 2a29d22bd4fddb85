# The simulator held a new majority to what only a majority of the former voters had

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** Nobody. It was listed as a depot that said fresh too soon, but the fault was in the simulator's check, and the program is unchanged.

**Found by:** the simulator, in history 4182 at `7bc3ddb`.

## How it showed

b took a write while it was cut off, and no other depot got it. a regained a majority, an epoch without the write was committed, and b came back with a disk that could not adopt that epoch. a and c then answered as fresh, and the check said that a lacked what the swarm had.

## The cause

The failing disk had nothing to do with it. When a regained its majority, the voters were a and b. Every majority of two includes b, so the check noted that a must get b's write.
The next epoch seated c. From then on a and c were a majority, and they held all that either of them did. That is the proof that a node needs, but the check went on asking for what it had noted.
It was not even of one mind: had a restarted a second earlier, it would have accepted the same answer.

## Why the program is right

b may take a write after it has voted for the new seats, and then be lost. a and c are a majority, and promise 5 wants them fresh within a minute. They cannot tell that from a b which is slow to return.
To wait for a majority of the former voters as well would keep them stale for ever. A write on one disk of three has never been waited for, and `?copies=` is for clients that need more.

## The fix

When an epoch that changes the seats is first adopted, the check notes what every majority of the new voters holds at that moment. A depot on that epoch must still have all of that which it owed. On an earlier epoch it owes what it did before, and an epoch that keeps the seats changes nothing.

## What it cost

Nothing.

## The test

`TestANewMajorityIsFreshWithoutWhatOnlyTheVoterThatItLacksHas`, in `lab/sim`, stages the case with no seed to depend on, and fails with the former check.
`TestNewSeatsExcuseNothingOnTheOldEpochOrThatTheNewMajorityHolds` shows that the write is still owed on the old epoch, and on the new one if a second voter has it.
