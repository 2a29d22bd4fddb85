# Listing the lapsed values of a depot that has yet to be upgraded gets 503, and is told to try again

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** During an upgrade from 450e2491, if you ask an upgraded node for `?reason=lapsed&node=` and name a depot that is in touch and not upgraded.

The scenario `upgrade` shows it as a breach of P17 and P84 whenever it ends half upgraded (seeds 1080261 and 2080302). Nothing is lost, but trying again cannot help.

`aside.pageOfPart` refused any list of an old depot that is in touch, since only that depot has its superseded values. An old depot keeps no other list, so for the other reasons the holders now answer.

The test is `TestAnOldDepotsLapsedValuesCanBeListed` in `lab/sim`.
