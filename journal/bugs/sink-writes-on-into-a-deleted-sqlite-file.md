# A running sink writes on into a SQLite file that has been deleted, and says nothing

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** It takes deleting or replacing the file while the sink runs. Restart the sink after that.

**Found by:** a model reading the sink's code, and then trying it on a real node. The rank is model-labelled.

## How it showed

The file was deleted, to start afresh. The sink kept running, and made no new one.

## The cause

`connect` (`internal/cli/sink/connect.go`) keeps its connection, and so the old file, open for good.

## The fix

Before each round the sink compares the file with the one that it opened, and opens the database again if they differ. A name in the form `file:` is not followed.

## The test

`TestADeletedFileIsMadeAgain`, in `internal/cli/sink`. `lab/bugs/testdata/sink-writes-on-into-a-deleted-sqlite-file` stages it on a real node.
