# A fourth hub ended the alarm about too few hubs, but took none of the load

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** Swarms with three overloaded hubs, to which an operator adds a fourth.

## How it showed

`TestTheAlarmSaysHowManyHubsAreLacking` failed after a change that only moved its random numbers. Before that change it failed on 4 other seeds of 12, and on the rest the new hub had one or two of the 40 depots.

## The cause

A hub asks depots to move only beyond its share, which allows a quarter and eight more than the fair one. With four hubs that was more than all the depots, so the first three kept them.

## The fix

A hub's share is now at most halfway between its fair share and all the depots, though never under 16. The fourth hub then gets 8 to 15 of the 40, on all 12 seeds.

## What it cost

A few more depots move when a hub is added.

## The test

`TestAFourthHubTakesSomeOfTheLoad` in `internal/protocol/mesh`.

## The review

The test fails without the cap on a hub's share.
