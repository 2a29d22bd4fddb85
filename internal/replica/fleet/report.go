package fleet

import (
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/host"
)

// Report is what a site says of itself. The zero one stands for a site that has said nothing.
type Report struct {
	State string
	Stage api.Stage
	// These are as in [api.Site], but Unsent counts only changes.
	Unsent, UnsentFiles                    uint64
	Left                                   time.Duration
	MonthBytes, ForecastBytes, BudgetBytes int64
	// The rest are a leaf's. Alarms has their codes, with spaces between. IsHome says that it holds a zone.
	Alarms string
	IsHome bool
}

// after is the report as it should be some time later.
func (r Report) after(d time.Duration) Report {
	r.Left = max(r.Left-max(d, 0), 0)
	return r
}

func (r Report) differsFrom(was Report) bool {
	return r.State != was.State || r.Stage != was.Stage || r.Alarms != was.Alarms || r.IsHome != was.IsHome || r.BudgetBytes != was.BudgetBytes ||
		isFar(r.Unsent, was.Unsent, 4, 0) || isFar(r.UnsentFiles, was.UnsentFiles, 4, 0) || isFar(r.Left, was.Left, 4, 2*time.Second)
}

func (r Report) billDiffersFrom(was Report) bool {
	return isFar(r.MonthBytes, was.MonthBytes, billParts, leastBillBytes) || isFar(r.ForecastBytes, was.ForecastBytes, billParts, leastBillBytes)
}

// isFar reports that two figures differ by more than one part in so many, and more than least.
func isFar[N ~int64 | ~uint64](a, b, parts, least N) bool {
	return max(a, b)-min(a, b) > max(max(a, b)/parts, least)
}

// Teller is a leaf's part. It tells each new upstream how the leaf is, and then only of changes.
type Teller struct {
	Host host.Host
	Self func() Report

	link           host.Link
	told           Report
	toldAt, tendAt time.Time
	wavering
}

// Tick is called while the leaf has an upstream that speaks [host.Version12].
func (t *Teller) Tick(link host.Link) {
	now := t.Host.Now()
	if link == t.link && now.Before(t.tendAt) {
		return
	}
	t.tendAt = now.Add(tendEvery)
	r, since := t.Self(), now.Sub(t.toldAt)
	hasNews := r.differsFrom(t.told.after(since)) || since >= leastBillGap && r.billDiffersFrom(t.told)
	if t.hasSettled(hasNews, now, leafHold) || link != t.link || r.IsHome && since >= signEvery {
		t.link, t.told, t.toldAt = link, r, now
		send(t.Host, link, r)
	}
}
