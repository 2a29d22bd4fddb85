package bench

import (
	"fmt"
	"slices"
	"strings"
)

// A lineWriter writes one line of the report, whose columns are parted by tabs.
type lineWriter func(format string, args ...any)

// reportWhere writes the table of where the time went.
func (r *Result) reportWhere(line lineWriter) {
	if r.Where == nil {
		return
	}
	for _, part := range []func(lineWriter){r.reportLimit, r.reportPhases, r.reportShares, r.reportLaggards} {
		part(line)
		line("")
	}
}

func (r *Result) reportLimit(line lineWriter) {
	took := fmt.Sprintf("took %.1f s", r.Seconds)
	if r.Seconds == 0 {
		took = fmt.Sprintf("had not ended after %v", r.watched())
	}
	if r.FloorSeconds == 0 {
		line("The return %s. No limit was worked out: that needs shaped links, writes that are known ahead, and a whole run or `bench report`.", took)
		return
	}
	if r.Seconds > 0 {
		took += fmt.Sprintf(", which is %.1f times the limit", r.Seconds/r.FloorSeconds)
	}
	line("The return %s. The limit is %.1f s.", took, r.FloorSeconds)
	line("That is the compressed net change that each depot missed, at most %.1f MB, over %s.", float64(r.NetChangeBytes)/1e6, r.FloorSetBy)
}

func (r *Result) reportPhases(line lineWriter) {
	row := func(who string, f Finish) {
		line("%s %s\t%d\t%v\t%v\t%v", who, f.Phase, f.Nodes, f.Half, f.Ninety, f.Last)
	}
	line("seconds after the heal\tnodes\thalf\t90%%\tlast")
	for _, phase := range r.Where.Returned.Phases {
		row("returned:", phase)
	}
	for _, phase := range r.Where.Stayed.Phases {
		row("stayed:", phase)
	}
	row("all", r.Where.All)
	line("")
	line("a request during the return, ms\ttypical\tslowest 1%%")
	line("read\t%.1f\t%.1f", r.Where.Reads.Typical, r.Where.Reads.P99)
	line("write\t%.1f\t%.1f", r.Where.Writes.Typical, r.Where.Writes.P99)
}

func percent(share float64) string { return fmt.Sprintf("%.0f%%", 100*share) }

func (r *Result) reportShares(line lineWriter) {
	const leastShown = 0.005
	returned, stayed := r.Where.Returned.Shares, r.Where.Stayed.Shares
	row := func(name string, ofReturned, ofStayed float64) {
		line("%s\t%s\t%s", name, percent(ofReturned), percent(ofStayed))
	}
	if r.Where.All.Ninety == never {
		line("in all %.0f s, as 90%% never finished\treturned\tstayed", r.Where.UpTo)
	} else {
		line("up to the 90%%, at %.1f s\treturned\tstayed", r.Where.UpTo)
	}
	row("computing", returned.Computing, stayed.Computing)
	row("sending, of the uplink", returned.Sending, stayed.Sending)
	row("receiving, of the downlink", returned.Receiving, stayed.Receiving)
	row("blocked on the disk", returned.Disk, stayed.Disk)
	row("waiting, with neither core nor link filled by the node", returned.Waiting, stayed.Waiting)
	var both Shares
	both.add(returned)
	both.add(stayed)
	for _, cause := range both.causes() {
		if max(returned.WaitingFor[cause], stayed.WaitingFor[cause]) >= leastShown {
			row("    "+cause, returned.WaitingFor[cause], stayed.WaitingFor[cause])
		}
	}
	row("kept from its core", returned.Taken, stayed.Taken)
	row("    by the hypervisor", returned.Stolen, stayed.Stolen)
	row("computing, just before the heal", r.Where.Returned.Before.Computing, r.Where.Stayed.Before.Computing)
	line("received until the last had everything, MB: median, most\t%s\t%s", r.Returned.ReceivedBytes.text(1e6), r.Stayed.ReceivedBytes.text(1e6))
	line("sent, likewise\t%s\t%s", r.Returned.SentBytes.text(1e6), r.Stayed.SentBytes.text(1e6))
	if r.Scenario.Download {
		line("the competing download, Mbit/s: median, most\t%s\t%s", r.Returned.DownloadBytesPerSec.text(1e6/8), r.Stayed.DownloadBytesPerSec.text(1e6/8))
	}
}

func (r *Result) reportLaggards(line lineWriter) {
	line("Why the last were last:")
	for _, l := range slices.Concat(r.Where.Last, r.Where.Awaited) {
		side, role := "stayed", ""
		if r.Scenario.leaves(l.Depot) {
			side = "returned"
		}
		if l.AwaitedBy > 0 {
			role = fmt.Sprintf(", whose writes came last at %d of the nodes", l.AwaitedBy)
		}
		line("depot %d (%s, machine %d)%s, done at %v: %s", l.Depot, side, l.Machine, role, l.Done, l.verdict())
		line("    %s", l.evidence())
	}
}

func (l *Laggard) verdict() string {
	switch {
	case l.Reason == Fault:
		return fmt.Sprintf("%s: %s", l.Reason, l.Fault)
	case l.Reason == Others && l.LastLacked != nil:
		return fmt.Sprintf("%s, at the end for depot %d", l.Reason, *l.LastLacked)
	}
	return string(l.Reason)
}

func (l *Laggard) evidence() string {
	s := l.Shares
	facts := []string{fmt.Sprintf("from %.0f s: computing %s, sending %s, disk %s, core taken %s, waiting %s",
		l.From, percent(s.Computing), percent(s.Sending), percent(s.Disk), percent(s.Taken), percent(s.Waiting))}
	if causes := s.causes(); len(causes) > 0 {
		facts[0] += ", most " + causes[0]
	}
	if l.Swapped != never {
		facts = append(facts, fmt.Sprintf("newer epoch at %v", l.Swapped))
	}
	facts = append(facts, fmt.Sprintf("processor time %.1f of the median, machine's slowness %.1f", l.Work, l.Slowness))
	return strings.Join(facts, "; ")
}
