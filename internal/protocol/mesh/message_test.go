package mesh

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/lab/simnet"
)

func sampleMessages() []message {
	s := status{epoch.Hash{1}, epochID(1), epochID(2), 3, 4, "current", true, true, 150 * capacityUnit, 6, epochID(3)}
	rows := []row{{true, s.profile(), time.Second, 0}, {}, {true, profile{epoch: 2}, time.Hour, time.Minute}}
	records := []record{{"a", "a:1", rows[0]}, {"b", "", rows[0]}}
	report := leaseReport{9, 8, time.Second, true, 2 * time.Second, []byte{5}, 3 * time.Second}
	return []message{
		&hello{7, "a:1", "b", time.Second, vital, s, records},
		&goodbye{reason: noRoom, status: s, referrals: records},
		&goodbye{reason: otherSwarm},
		&goodbye{reason: nameRemoved, genesis: epoch.Hash{1}},
		&s,
		&heartbeat{time.Hour, time.Minute, time.UnixMilli(1_800_000_000_000), true, true, 0, "", 300, true, true, time.Second, report, false, true, report.proof()},
		&heartbeat{lease: report, lagging: true},
		&heartbeat{lease: leaseReport{signed: []byte{}}},
		&gossip{4, rows, records},
	}
}

// alarmMessages has one for each code, whose place must never change.
func alarmMessages(codes []api.AlarmCode) []message {
	messages := []message{&alarmChanges{4, []alarmChange{{0, 1}, {1, 0}, {300, 1<<40 | 1}}}}
	for _, code := range slices.Sorted(slices.Values(codes)) {
		messages = append(messages, new(alarmSetOf([]api.AlarmCode{code})))
	}
	return messages
}

func TestMessagesRoundTrip(t *testing.T) {
	for _, msg := range append(sampleMessages(), alarmMessages(alarmCodes)...) {
		body := msg.appendTo(nil)
		if got, err := decode(body); err != nil || !reflect.DeepEqual(got, msg) {
			t.Errorf("%+v came back as %+v, %v", msg, got, err)
		}
		for n := range body {
			if _, err := decode(body[:n]); err == nil {
				t.Errorf("%T decodes from %d of %d bytes", msg, n, len(body))
			}
		}
	}
}

// FuzzReceive requires that what decodes also encodes again, and that a mesh
// which is sent it carries on, and sends only frames that its peers can read.
func FuzzReceive(f *testing.F) {
	for _, msg := range append(sampleMessages(), alarmMessages(alarmCodes)...) {
		f.Add(msg.appendTo(nil))
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		msg, err := decode(body)
		if err != nil {
			return
		}
		if again, err := decode(msg.appendTo(nil)); err != nil || !reflect.DeepEqual(again, msg) {
			t.Fatalf("%+v came back as %+v, %v", msg, again, err)
		}
		s := newSwarm(t, 1, 3, simnet.LAN)
		s.start()
		s.Await("linked", time.Second, s.Members, degreeAtLeast(2))
		n := s.Members[0]
		if link := n.mesh.Neighbours()[0].Link; n.mesh.Receive(link, body) != nil {
			n.Close(link)
		}
		s.Run(2 * time.Second)
	})
}

func TestAHeartbeatCarriesItsClocksCorrection(t *testing.T) {
	body := (&heartbeat{wallClock: time.UnixMilli(1), correction: -5 * time.Second}).appendTo(nil)
	if h := readHeartbeat(wire.NewReader(string(body[1:]))); h.correction != -5*time.Second {
		t.Errorf("it reads back as %v", h.correction)
	}
}
