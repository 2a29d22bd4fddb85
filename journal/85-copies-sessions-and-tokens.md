# Copies, sessions and tokens for the whole swarm

**Status:** in use.

**Summary:** a write can wait until several depots have it on disk. That is found out by a small question-and-answer protocol of its own, which costs nothing unless it is used.
Tokens that hold for the whole swarm are kept in one of the swarm's own documents, so they need no protocol at all.

## Counting copies

Nothing told a client that its write had left its depot. The relay does know what each neighbour has logged, and the first idea was to count from that. It fails in two ways.
A neighbour reports a change up to a second before it syncs its log, so a power cut could take a copy that had been counted. And a depot that can only dial out has three neighbours, so `copies=5` could never be met.

The second idea was to add each node's durable clock to its reports. Every node would then pay for it all the time, for a feature that few writes use, and it would still reach only neighbours.

So the node asks. Each depot that is asked syncs before it answers, with one fsync for all the questions that are waiting. To reach beyond the neighbours a question is passed on.
A limit on hops is usual, but two hops through a hub reach hundreds of depots, and each would sync its disk for one client. A question carries a budget of depots instead, which starts at two more than are needed and doubles each second.
None of these alternatives was built; they were turned down by these arguments.

## Reading your write elsewhere

`Tideline-After` names a change, and the node waits until it shows it. A change has the same name on every epoch, so this needs no state and works across compactions and rejoins.

## Tokens

A token file has to be copied to 600 depots, and again to revoke one token. A swarm-wide token is a field of one of the swarm's own documents, named by the hash of its secret.
Nobody ever writes that name twice, and a value that a removal has seen never comes back, so a revoked token stays revoked whatever the order in which depots hear of it.
The price is the same as for any write: a depot that is cut off honours the token until it is back in touch.
