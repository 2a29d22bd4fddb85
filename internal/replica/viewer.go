package replica

// isViewer says that the node was started only to show its folder, which may be a backup
// on a laptop. It must not dial the depots that the folder names, from whatever network that is on.
func (c *Config) isViewer() bool { return c.NoVote && c.JoinWithoutMajority && len(c.Seeds) == 0 }
