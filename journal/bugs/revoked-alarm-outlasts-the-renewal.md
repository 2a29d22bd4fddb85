# A depot went on saying that its certificate was revoked, after it had been renewed

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** It took a certificate that was revoked before it was renewed. The false alarm lasted for up to a minute.

**Found by:** a tester of the operator's tools, on real nodes.

## How it showed

The depot was current again, and its alarm still said that its writes reached nobody until it was enrolled again.

## The cause

The alarm ended only a minute after the last refusal.

## The fix

A node notes which of its certificates was refused, and ends the alarm when it gains a neighbour under another. Just any link would not do, since a peer that has not heard of the revocation still admits the old one.

## What it cost

Nothing.

## The test

`TestTheAlarmAboutARevokedCertificateEndsWithItsRenewal` in `internal/replica`.
