# The status showed a token that is limited to prefixes the keys of other documents

**Status:** fixed

**Rank:** 3, security

**Exposed:** It takes an alarm that names documents, such as the one about their size.

## How it showed

`/v1/status` gave the whole text of each alarm to any token that may read.

## The cause

Alarms name keys, and were not filtered.

## The fix

Such a token gets each alarm without its list of keys.

## What it cost

Nothing.

## The test

`TestAnAlarmNamesNoKeysToATokenThatIsLimitedToPrefixes` in `internal/server/httpapi`.
