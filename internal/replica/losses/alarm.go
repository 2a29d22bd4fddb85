package losses

import (
	"fmt"
	"slices"
	"strings"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/replica/roster"
)

// List has the swarm's losses that no operator has cleared. This node's own show
// even if it cannot write its report.
func (ls *Losses) List() (out []api.Loss) {
	all := slices.Clone(ls.members.Losses())
	for _, loss := range ls.store.Repairs.Losses() {
		own := ls.reportOf(loss)
		i := slices.IndexFunc(all, func(l roster.Reported) bool { return l.Member == own.Member && l.Writer == own.Writer })
		if i < 0 {
			all = append(all, own)
		} else {
			all[i].Report = own.Report
		}
	}
	for _, loss := range all {
		if loss.Alarming() {
			out = append(out, ls.members.List().Describe(loss))
		}
	}
	return out
}

// namesInAlarm bounds how many depots an alarm lists.
const namesInAlarm = 5

// Alarm tells an operator of a loss.
func Alarm(l api.Loss) api.Alarm {
	var b strings.Builder
	switch {
	case l.MaybeMore && l.Lost == 0:
		fmt.Fprintf(&b, "damage to the disk of %s may have LOST acknowledged writes that it took just before it stopped, and nothing is left to count them by", l.Node)
	case l.MaybeMore:
		fmt.Fprintf(&b, "damage to the disk of %s has LOST %d acknowledged writes, and perhaps more that it took just before it stopped", l.Node, l.Lost)
	default:
		fmt.Fprintf(&b, "damage to the disk of %s has LOST %d acknowledged writes", l.Node, l.Lost)
	}
	b.WriteString(". Any that another depot holds will come back, or be listed in the quarantine as recovered.")
	if l.Stranded > 0 {
		fmt.Fprintf(&b, " %d later writes are sound, and will show once that depot has asked the others", l.Stranded)
		if n := len(l.WaitingFor); n > 0 {
			fmt.Fprintf(&b, " (%d have yet to answer, such as %s)", n, strings.Join(l.WaitingFor[:min(n, namesInAlarm)], ", "))
		}
		b.WriteString(".")
	}
	fmt.Fprintf(&b, " Check that disk, and then run: tideline losses clear %s", l.ID)
	return api.Alarm{Code: api.AlarmWritesLost, Text: b.String()}
}
