package replica

// restatePuts completes the quarantine entries of this node's puts that have raced deletes. It waits for nothing, since
// a restart would lose the view that has their values.
func (r *Replica) restatePuts() {
	if c := &r.chores.restate; c.ready(r) && r.store.RestateDue() {
		c.start(r, "complete the puts that raced deletes", r.store.Restate, nil)
	}
}
