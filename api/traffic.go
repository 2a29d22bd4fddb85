package api

// Traffic is what a node has sent to its peers and received from them, for those whose
// links are metered. Days begin at midnight UTC, by the node's clock. The figures outlast
// restarts. They leave out the client API.
type Traffic struct {
	Today     Usage `json:"today"`
	Yesterday Usage `json:"yesterday"`
	// Last30Days is today and the 29 days before it.
	Last30Days Usage `json:"last_30_days"`
}

// Usage is the traffic of one period.
type Usage struct {
	Sent     Bytes `json:"sent"`
	Received Bytes `json:"received"`
}

// Bytes is the traffic in one direction, by purpose.
type Bytes struct {
	// Sync is changes, as they are traded with neighbours.
	Sync int64 `json:"sync"`
	// CatchUp is what a depot fetches when it joins, returns or repairs its disk.
	CatchUp int64 `json:"catch_up"`
	// Votes is agreeing on epochs.
	Votes int64 `json:"votes"`
	// Membership is finding neighbours, heartbeats, and word of other depots.
	Membership int64 `json:"membership"`
	// Overhead is TLS, TCP and IPv4 headers, acknowledgements, and packets that were
	// sent again. It is known only on Linux.
	Overhead int64 `json:"overhead"`
	// Total adds up the rest.
	Total int64 `json:"total"`
}

// A Purpose is one part of [Bytes], under its JSON name.
type Purpose struct {
	Name  string
	Bytes int64
}

// Purposes lists the parts that make up the total.
func (b Bytes) Purposes() []Purpose {
	return []Purpose{
		{"sync", b.Sync},
		{"catch_up", b.CatchUp},
		{"votes", b.Votes},
		{"membership", b.Membership},
		{"overhead", b.Overhead},
	}
}
