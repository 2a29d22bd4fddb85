// Package paxos chooses the one successor of an epoch. It holds only the rules:
// it does no I/O and reads no clock. Package compact decides when to apply them.
//
// The technique is single-decree Paxos (Lamport, "Paxos Made Simple", 2001). Ours
// differs from the paper in three ways.
//
// First, nobody sends a message to anyone in particular, because a node has links to
// only a few of the voters. Each [Node] holds a [Gossip], which sums up all that it
// has heard, and neighbours merge each other's in any order, any number of times.
// Votes are bits in a [VoteSet], so the votes of 600 depots take 75 bytes.
//
// Second, a ballot has an extra stage, in which every node builds the snapshot:
//
//  1. Any node opens a ballot, and voters promise to accept no lower one.
//  2. With a quorum of promises, the ballot's owner drafts a [Value]. That says how
//     to build the snapshot, and every node starts to fold it.
//  3. The owner names the hash that the folds gave. That is the ballot's [Proposal].
//  4. Voters that hold a snapshot with that hash accept it. Any node that counts a
//     quorum of accepts knows the successor.
//
// What Paxos chooses is the hash; the draft only lets everyone start work early. Had
// the voters chosen the draft, each accepting its own fold of it, one faulty fold could
// give a draft two hashes, and two ballots could then choose two successors.
//
// Third, the paper assumes that a disk never forgets, but a depot restored from a
// backup looks healthy from inside. So the vote of a node that has restarted is
// "unsure", and counts only if every voter votes: see [Rule.Needed]. The node becomes
// sure again when the next epoch names its writer, or sooner, when a new [Term] does.
// Voters that are away would leave too few to spare for that, so their seats may be [Suspended].
//
// At most one hash is ever decided, however many voters silently lose their votes, unless
// all the voters of one quorum do. For that the caller must keep to this order:
//
//  1. Ask [Node.Vote] for a record.
//  2. Make it durable, asking for no other meanwhile.
//  3. Call [Node.Saved]. Only that puts the vote where other nodes can hear of it.
package paxos
