package uplink

// HasUrgentSpare is [Uplink.HasSpare] for bulk data that goes before all other. That may run into debt, which the rest then waits out.
func (u *Uplink) HasUrgentSpare() bool {
	return u.capacity == 0 || u.credit > -u.capacity*burst.Seconds()
}
