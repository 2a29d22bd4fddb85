# The indexes and superseded values could be read by every user of the machine

**Status:** fixed

**Rank:** 3, security

**Exposed:** It takes a data folder that was made beforehand with mode 755, on a machine with other users.

## How it showed

`derived/` and `superseded/` had mode 755, and an indexed value could be read in a file there.

## The cause

LevelDB makes its folder and its files with modes of its own.

## The fix

Each folder is made with mode 700 before LevelDB opens it, and an existing one is given that mode.

## What it cost

Nothing.

## The test

`TestOtherUsersCannotEnterADatabase` in `internal/daemon/localdb`.
