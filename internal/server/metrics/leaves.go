package metrics

import (
	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/replica"
)

// leaves is what the node has done for leaves, and its own link if it is one.
func (out sink) leaves(l *api.LeafStatus, stats replica.Stats) {
	out.gauge("tideline_leaves", "Leaves whose upstream this node is.", float64(stats.Leaves.Leaves))
	out.counter("tideline_leaves_updates_total", "Updates that this node has sent to leaves.", float64(stats.Leaves.Updates))
	out.counter("tideline_leaves_sent_bytes_total", "The size of those.", float64(stats.Leaves.SentBytes))
	out.counter("tideline_leaves_rounds_total", "Rounds of changes that this node has packed for leaves, which share them.", float64(stats.Rounds.Packed))
	if out.flag("tideline_leaf", "1 if this node is a leaf.", l != nil); l == nil {
		l = new(api.LeafStatus)
	}
	out.flag("tideline_leaf_linked", "1 while this leaf has an upstream.", l.Upstream != "")
	out.gauge("tideline_leaf_age_seconds", "How old this leaf's view is.", l.AgeSeconds)
	out.gauge("tideline_leaf_pace_seconds", "The time between this leaf's updates, as its budget allows.", l.PaceSeconds)
	out.counter("tideline_leaf_updates_total", "Updates that this leaf has applied.", float64(l.Updates))
	out.gauge("tideline_leaf_budget_bytes", "This leaf's monthly budget, or 0.", float64(l.BudgetBytes))
	out.gauge("tideline_leaf_month_bytes", "What this leaf's link has carried in this calendar month.", float64(l.MonthBytes))
	out.gauge("tideline_leaf_forecast_bytes", "What that is likely to come to.", float64(l.ForecastBytes))
}
