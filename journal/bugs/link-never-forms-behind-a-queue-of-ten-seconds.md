# While a modem's queue holds ten seconds of traffic, no depot or leaf behind it can link

**Status:** fixed

**Rank:** 2, crash or hang

**Exposed:** It takes a link that drops once while another application keeps its queue full. Writes stay at the site for as long as that lasts.

**Found by:** a model reading the timeouts of a new link. The kind and rank are model-labelled.

## The cause and the fix

Each step of a new link had a fixed timeout. [Journal 632](../632-handshakes-that-go-by-the-path.md) has them, and what they go by now.

## The test

Its folder in `lab/bugs/testdata`, on real nodes, and `TestALinkComesUpOverAPathOfTenSeconds` in `internal/protocol/mesh`.
