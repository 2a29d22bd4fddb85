package api

// Token describes an API token that holds at every depot.
type Token struct {
	Name string `json:"name"`
	Role string `json:"role"` // "read", "write" or "admin"
	// Prefixes limit the token to the keys that start with one of them. Only nil means every key: an empty list is refused.
	Prefixes []string `json:"prefixes,omitzero"`
	// WritePrefixes limit its writes in the same way, and not its reads. Each lies under one of Prefixes, if it has those.
	WritePrefixes []string `json:"write_prefixes,omitzero"`
	// Depot, if set, is the only one that honours it.
	Depot string `json:"depot,omitempty"`
	// Secret is given once, when the token is made. Nodes keep only its hash.
	Secret string `json:"secret,omitempty"`
}

// Tokens answers GET /v1/tokens.
type Tokens struct {
	Tokens []Token `json:"tokens"`
}
