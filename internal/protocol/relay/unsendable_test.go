package relay

import (
	"strings"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/lab/simnet"
)

func TestAChangeThatCannotBeEncodedRaisesAnAlarmAndStopsNoOtherWriter(t *testing.T) {
	for _, bytes := range []int{10, 2 * host.MaxFrameBytes} { // in a live batch, and in a run
		s := line(t, 3, simnet.LAN, sizes{})
		a, b, c := s.nodes[0], s.nodes[1], s.nodes[2]
		b.write()
		a.write()
		s.await(s.nodes, 2*time.Second)
		last := b.clock[b.writer]
		outside := crdt.Entry{Writer: b.writer, Seq: last + 2, Value: strings.Repeat("x", bytes)}
		b.Publish([]crdt.Span{b.record(crdt.Span{Writer: b.writer, From: last, To: last + 1, Rows: string(crdt.AppendRow(nil, "k", &outside))})})
		for range 10 {
			a.write()
			a.Publish([]crdt.Span{a.blob(1, host.MaxFrameBytes)})
			s.Run(3 * time.Second)
		}
		if alarms := b.Alarms(); len(alarms) != 1 || c.clock[a.writer] != a.clock[a.writer] || c.clock[b.writer] != last {
			t.Errorf("%d bytes: the alarms are %q, and beyond that node %v has become %v", bytes, alarms, b.clock, c.clock)
		}
		b.swap(2, b.clock.Clone())
		if alarms := b.Alarms(); len(alarms) > 0 {
			t.Errorf("an epoch holds the change, yet: %q", alarms)
		}
	}
}
