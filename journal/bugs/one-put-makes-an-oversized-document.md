# A single put could make a document of 3 MB

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** It takes field names with very many line breaks or tabs.

## How it showed

A put of 1 MB got 200 and read back as 3 MB. It raised an alarm, refused patches, and could not be imported again.

## The cause

A line break in a name is two bytes as it is sent, and six as it is read. The store assumed that a put leaves a document no larger than its body.

## The fix

A put or an import is measured with its names as they will be read, and the store checks the result of a put like that of any other edit.

## What it cost

Such a put gets 413.

## The test

`TestAPutIsMeasuredAsItWillBeRead` in `internal/storage/store`.
