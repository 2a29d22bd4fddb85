# The sink prints its PostgreSQL password in an error, if libpq's keywords are written with spaces around the equals sign

**Status:** fixed

**Rank:** 2, security

**Exposed:** It takes a rare combination. With libpq keywords written as "password = X" and any bad setting, such as a missing CA file, the sink prints the password in its error.

**Found by:** a model testing access and erasure on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promise: docs/formats/rules-tools.md#the-sink takes libpq's keywords, which allow those spaces. `sink --help` offers
  TIDELINE_DATABASE to keep a password out of sight, and internal/cli/sink/connect.go says that one "must not ... be printed".
What a user does: sets TIDELINE_DATABASE to "host = ... password = ... sslrootcert = FILE", and that file is missing.
Expected: an error with the password masked, as it is without the spaces. Got: the password, on standard error and so in the service's log.

Control: no spaces.
Shown in 3 of 3 runs.

## The cause

internal/cli/sink/connect.go, connect, passes on the error of pgx.ParseConfig, which quotes the whole string and masks only "password=".

## The fix

The error quotes no part of the address. Passwords with a space or an escaped quote were printed in part too.

## The test

`TestNoErrorHasThePassword`, in `internal/cli/sink`.
`lab/bugs/testdata/sink-prints-its-database-password` stages it on real nodes.
