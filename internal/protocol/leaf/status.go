package leaf

import (
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/api"
)

// Age is how old the leaf's view is. It is negative if there is no view.
func (c *Client) Age() time.Duration { return c.age(c.node.Self()) }

// Updates counts those that have been applied whole.
func (c *Client) Updates() uint64 { return c.updates }

// IsCatchingUp reports that the leaf has been away for longer than its pace, and has yet to make up for it.
func (c *Client) IsCatchingUp() bool {
	l := c.line
	return c.asOf.IsZero() || l != nil && l.upAt.Sub(c.asOf) > c.pace+FreshFor && c.Age() > c.pace+FreshFor
}

// IsHeldBack reports that the budget allows no update just now.
func (c *Client) IsHeldBack() bool { return c.wait(c.host.Now()) > 0 && c.isIdle() }

// Status is the leaf's account of its link.
func (c *Client) Status() *api.LeafStatus {
	self := c.node.Self()
	s := &api.LeafStatus{
		PaceSeconds: max(c.pace, c.wait(c.host.Now())).Seconds(), LeastPaceSeconds: c.opts.Pace.Seconds(), Updates: c.updates,
		BudgetBytes: c.opts.MonthlyBytes, MonthBytes: c.allowance.UsedBytes(), ForecastBytes: c.allowance.ForecastBytes(),
	}
	if age := c.age(self); age >= 0 {
		s.AsOf, s.AgeSeconds = self.TimeOfDay.Add(-age).UTC(), age.Seconds()
	}
	if up := c.Upstream(); up != nil {
		s.Upstream = up.Name
	}
	return s
}

// IsRemoved reports that an upstream has said that the leaf has been removed from the swarm.
func (c *Client) IsRemoved() bool {
	return slices.ContainsFunc(c.addresses, func(a *address) bool { return a.refusal.Code == api.AlarmRemoved })
}

// ForkCure is the way on for a leaf whose epoch its swarm does not have.
const ForkCure = "Stop the leaf, bring its writes over with `tideline carry-over --from ITS-FOLDER --url A-DEPOT`, and then start it on an empty folder"

// Alarms lists what needs an operator.
func (c *Client) Alarms() (alarms []api.Alarm) {
	now, self, l := c.host.Now(), c.node.Self(), c.line
	for _, a := range c.addresses {
		alarms = append(alarms, a.refusal)
	}
	if c.allowance.LeftBytes() == 0 || now.Before(c.brokeUntil) {
		alarms = append(alarms, api.Alarmf(api.AlarmBudgetSpent, "this leaf has used %d bytes of its monthly budget of %d, and cannot afford its next update. "+
			"Its own writes still leave. Raise --monthly-budget, or wait for the next month", c.allowance.UsedBytes(), c.opts.MonthlyBytes))
	}
	if c.failure != nil && now.Sub(c.failingSince) > usualPatience {
		alarms = append(alarms, api.Alarmf(api.AlarmCannotStore, "this leaf cannot store the update that it has been sent, and keeps trying: %v", c.failure))
	}
	if up := c.Upstream(); up != nil && up.Epoch.Number == self.Epoch.Number && up.Epoch != self.Epoch {
		alarms = append(alarms, api.Alarmf(api.AlarmFork, "fork: %s is on epoch %s and this leaf on %s, so they exchange no changes. See the runbook for a fork", up.Name, up.Epoch, self.Epoch))
	}
	if !c.aheadSince.IsZero() && now.Sub(c.aheadSince) > aheadAlarmAfter {
		alarms = append(alarms, api.Alarmf(api.AlarmFork, "this leaf is on epoch %s, and its upstream says that an earlier one is current, so its writes cannot leave. "+
			"If the swarm has been restored from an older backup, run `tideline compact` there. %s", self.Epoch, ForkCure))
	}
	late := 2*c.pace + lagAlarmAfter
	if age := c.age(self); l != nil && !l.usefulSince.IsZero() && now.Sub(l.usefulSince) > late && age > late && !c.IsHeldBack() {
		alarms = append(alarms, api.Alarmf(api.AlarmLagging, "this leaf's view is %v old, although it has an upstream. Its link is too thin for its pace", age.Round(time.Minute)))
	}
	return alarms
}
