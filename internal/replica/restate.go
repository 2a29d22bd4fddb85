package replica

// restatePuts completes the quarantine entries of this node's puts that have raced deletes. If the node is known
// to have such puts, it waits for nothing, since a restart would lose the view that has their values.
func (r *Replica) restatePuts() {
	c := &r.chores.restate
	if c.upkeep = r.store.RestateMayWait(); c.ready(r) && r.store.RestateDue() {
		c.start(r, "complete the puts that raced deletes", r.store.Restate, nil)
	}
}
