# A slow depot that reboots cut off shows an expired hold again

**Status:** open

**Rank:** 3, wrong answer

**Exposed:** It takes a slow clock that is not mended, a reboot while cut off, and an expired document that no epoch has taken. The depot shows it, marked stale, and has its clock alarm. Nothing is lost: a renewal made there is listed as `expired`.

**Found by:** a tester who attacked the fix for [two fast clocks of five](bug-two-fast-clocks-of-five-destroy-live-documents.md), on real nodes.

## How it showed

A depot with a slow clock read a hold as absent, by its neighbours' time. It rebooted with no link, showed the hold as final, and accepted a renewal.

## The cause

A node that starts alone believes a wall clock that is past its epoch's time, even if that is behind its own record of how long it ran. That is older than the fix, and used to end with the next epoch. Now it outlasts any epoch whose time the slow clock has held back.

## The fix

None has been tried. A node could believe its record if neighbours had borne that time out. The earlier fix is kept, since its bug lost documents.

## What it cost

Nothing so far.

## The test

`lab/bugs/testdata/slow-depot-that-reboots-alone-shows-an-expired-hold`, which is expected to fail.
