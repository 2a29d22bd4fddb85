package replica

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
)

func (d *depot) patch(key, body string) error {
	_, err := d.front.Write(d.t.Context(), []api.Edit{{Op: api.Patch, Key: key, Doc: []byte(body)}}, "")
	return err
}

// Every entry spells out its path, so many fields under one long name cost far more than their JSON.
func TestLimitsApplyToWhatWritesMakeOfADocument(t *testing.T) {
	t.Parallel()
	a := newSwarm(t, "a")[0]
	wide := func(n int) string {
		var members []string
		for i := range 2 {
			members = append(members, fmt.Sprintf(`"%d-%d":1`, n, i))
		}
		return fmt.Sprintf(`{%q:{%s}}`, strings.Repeat("x", 30_000), strings.Join(members, ","))
	}
	must(t, a.patch("k", wide(1)))
	if err := a.patch("k", wide(2)); api.CodeOf(err) != api.CodeTooLarge {
		t.Errorf("a second patch that is within the limits by itself gave %v", err)
	}
}

func TestALongNameOverManyFieldsIsRefused(t *testing.T) {
	t.Parallel()
	a := newSwarm(t, "a")[0]
	beneath := func(nameBytes int) string {
		var members []string
		for i := range 1000 {
			members = append(members, fmt.Sprintf(`"%d":1`, i))
		}
		return fmt.Sprintf(`{%q:{%s}}`, strings.Repeat("x", nameBytes), strings.Join(members, ","))
	}
	must(t, a.patch("short", beneath(300)))
	if err := a.patch("long", beneath(30_000)); api.CodeOf(err) != api.CodeTooLarge {
		t.Errorf("40 kB of JSON that makes 30 MB of entries gave %v", err)
	}
}

func TestAnEpochRaisesTheAlarmForADocumentThatNobodyReads(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, "a", "b", "c")
	a, b := s[0], s[1]
	wantAlarms := func(when string, want bool) {
		t.Helper()
		awaitCurrent(s...)
		for _, d := range s {
			if d.hasAlarm("size limit") != want {
				t.Fatalf("%s, the alarms are %q", when, d.Status(false).Alarms)
			}
		}
	}
	must(t, a.patch("k", `{"a":1,"b":1}`))
	a.compactNow()
	awaitCurrent(s...)

	// These only overwrite values, which is what a fold does by its short cut.
	large := strings.Repeat("x", 700_000)
	must(t, a.patch("k", fmt.Sprintf(`{"a":%q}`, large)))
	must(t, b.patch("k", fmt.Sprintf(`{"b":%q}`, large)))
	awaitCurrent(s...)
	a.compactNow()
	wantAlarms("after the merge was folded", true)

	a.increment("other")
	a.compactNow()
	wantAlarms("after an epoch that left it alone", true)

	b.node.Crash()
	b.start()
	wantAlarms("after a restart", true)

	must(t, a.patch("k", `{"b":null}`))
	a.compactNow()
	wantAlarms("after it had shrunk", false)
}

func TestADocumentThatAMergeTakesPastTheLimitOnlyShrinks(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, "a", "b")
	a, b := s[0], s[1]
	large := strings.Repeat("x", 700_000)
	must(t, a.patch("k", fmt.Sprintf(`{"a":%q,"n":1}`, large)))
	must(t, b.patch("k", fmt.Sprintf(`{"b":%q}`, large)))
	awaitCurrent(s...)

	alarmed := func() bool { return strings.Contains(fmt.Sprint(a.Status(false).Alarms), "size limit") }
	if doc, _ := a.get("k"); len(doc) < 2*len(large) || !alarmed() {
		t.Fatalf("it reads as %d bytes, with the alarms %q", len(doc), a.Status(false).Alarms)
	}
	for _, body := range []string{`{"c":1}`, `{"n":2}`} {
		if err := a.patch("k", body); api.CodeOf(err) != api.CodeTooLarge {
			t.Errorf("%s, which does not shrink it, gave %v", body, err)
		}
	}
	must(t, a.patch("k", `{"n":null}`))
	must(t, a.patch("k", `{"b":null}`))
	if alarmed() {
		t.Error("the alarm outlasted its cause")
	}
}

func TestTheSizeAlarmOutlastsAnEpochThatLacksItsCause(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, "a", "b", "c")
	a, c := s[0], s[2]
	large := strings.Repeat("x", 700_000)
	a.foldTakes, s[1].foldTakes, c.foldTakes = 20*time.Second, 20*time.Second, 20*time.Second
	before := a.epoch
	a.Compact(func(_ epoch.ID, err error) { must(t, err) })
	a.await("it folds", func() bool { return a.foldBegun })
	must(t, a.patch("k", fmt.Sprintf(`{"a":%q}`, large)))
	must(t, c.patch("k", fmt.Sprintf(`{"c":%q}`, large)))
	a.await("it has both", func() bool { return a.levelWith(c) })
	if a.get("k"); !a.hasAlarm("size limit") || a.epoch != before {
		t.Fatalf("on %v the alarms are %q", a.epoch, a.Status(false).Alarms)
	}
	a.await("it swaps", func() bool { return a.epoch != before })
	if a.world.Run(time.Second); !a.hasAlarm("size limit") {
		t.Error("the alarm ended, and the document is as large as before")
	}

	a.foldTakes, s[1].foldTakes, c.foldTakes = 0, 0, 0
	awaitCurrent(s...)
	must(t, c.patch("k", `{"c":null}`))
	awaitCurrent(s...)
	a.compactNow()
	if a.world.Run(time.Second); a.hasAlarm("size limit") {
		t.Error("the alarm outlasted its cause")
	}
}
