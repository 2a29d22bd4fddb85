# If a depot's certificate is revoked before its new one is in place, its leaves keep the alarm `upstream_refuses` after it is renewed and current again

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** It takes a rare combination.

**Found by:** a model testing the fixes to leaves on real nodes. The kind and rank are model-labelled.

## How it showed

Takes: an operator's slip (the runbook says to put the new file in place first).
Promise: A2, a renewed certificate works with no restart; an alarm ends with its cause.
Expected: no alarm once the depot is back.
Got: the leaf, now at its second upstream, says that the first "has been removed from the swarm, or its certificate revoked", until it next changes upstream.

--control keeps to the runbook's order.

## The cause

older than 3553b8e7 and ecfaefe7, which mend only the runbook's order. address.refusal (leaf/dial.go) is cleared only by a pulse from that
address, which is not dialled while another serves.

## The fix

While another upstream serves, the leaf dials such an address again, only to see its certificate. A new one that stands ends the alarm.
The pause grows by half each time, from 10 s to six hours. That is about 25 handshakes on the first day, and then four a day.

## The test

`TestALeafsAlarmEndsWhenAnUpstreamThatItLeftIsRenewed` in `lab/leafsim` fails without the fix.
`lab/bugs/testdata/leaf-calls-its-upstream-revoked-after-a-late-renewal` stages it on real nodes.
