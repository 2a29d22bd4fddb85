package e2e

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/daemon/node"
	"github.com/tidewater-freight/tideline/internal/dev/swarm"
	"github.com/tidewater-freight/tideline/internal/replica/front"
)

func oldFleet(ctx context.Context, t *testing.T) (expectedLists, []*swarm.Node) {
	l := expectedLists{newFleetOf(ctx, t, buildPreviousRelease(ctx, t), 3), map[*swarm.Node]map[string]string{}}
	return l, l.Nodes()
}

func TestTheOnlyUpgradedDepotHasAnOldOneKeepItsValues(t *testing.T) {
	ctx, next := prepare(t)
	l, all := oldFleet(ctx, t)
	first := all[2]
	l.lose("box", 1, first)
	l.awaitWithdrawn()
	l.expect("at first", all...)
	// A backup's lists count as on one disk.
	backup := t.TempDir() + "/backup"
	l.run(first.Binary, "backup", backup, "--url", first.URL)
	l.must(first.Wipe())
	l.run(next, "restore", "--data", first.DataDir, backup)
	first.Binary = next
	l.must(first.Start(ctx))
	l.run(next, "status", "--wait", "--timeout", "1m", "--url", first.URL)
	l.must(first.Wipe())
	l.must(first.Start(ctx))
	l.expect("after the disk was lost", all...)
	l.upgrade(all[0], next)
	l.upgrade(all[1], next)
	l.expect("after the upgrade", all...)
	l.must(swarm.Await(ctx, all, func(s api.Status) bool { return len(s.Alarms) == 0 && !s.Stale }))
}

func TestAnOldKeepersNewDiskDoesNotWaitForAnUpgradedOwner(t *testing.T) {
	ctx, next := prepare(t)
	l, all := oldFleet(ctx, t)
	owner, keeper := all[1], all[2]
	l.lose("box", 20, owner)
	l.awaitWithdrawn()
	l.upgrade(owner, next)
	l.must(keeper.Wipe())
	l.must(keeper.Start(ctx))
	l.must(swarm.Await(ctx, all, func(s api.Status) bool { return s.State == api.StateCurrent && len(s.Alarms) == 0 }))
	l.expect("with the new disk", all...)
}

func TestAKeepersOldCopyBringsNoDiscardedValueBack(t *testing.T) {
	ctx, next := prepare(t)
	l, all := oldFleet(ctx, t)
	winner, owner, keeper := all[0], all[1], all[2]
	l.lose("box", 1, owner)
	l.awaitWithdrawn()
	l.isolate(keeper)
	const key = "box/depot-2/0000"
	l.isolate(owner)
	l.did(owner.Client.Patch(ctx, key, json.RawMessage(l.want[owner][key])))
	time.Sleep(2 * time.Millisecond) // for a later timestamp
	l.did(winner.Client.Patch(ctx, key, object{"f": 2}))
	l.Heal(owner)
	l.must(swarm.Converge(ctx, all[:2]))
	l.compact(all[:2]...)
	l.awaitWithdrawn()
	l.expect("after the second loss", owner)
	l.run(next, "quarantine", "discard", "--reason", "superseded", "--url", owner.URL)
	clear(l.want[owner])

	l.restartAs(keeper, next)
	l.Heal(keeper)
	l.must(swarm.Converge(ctx, all))
	l.upgrade(winner, next)
	l.upgrade(owner, next)
	l.expect("after the upgrade", all...)
}

func TestNoNoticeOfADiscardOutlastsTheUpgrade(t *testing.T) {
	ctx, next := prepare(t)
	l, all := oldFleet(ctx, t)
	owner := all[1]
	l.lose("box", 3, owner)
	l.awaitWithdrawn()
	l.upgrade(owner, next)
	l.settle(owner, owner)
	namesAKey := func(ctx context.Context) error {
		var saved bytes.Buffer
		l.must(owner.Client.Backup(ctx, &saved))
		backup, err := node.OpenBackup(ctx, &saved)
		l.must(err)
		defer backup.Close()
		notices, err := backup.Get(front.SettingsKey("discarded/" + owner.Name))
		if l.must(err); bytes.Contains(notices.Doc, []byte("box/")) {
			return errors.New("the notices are " + string(notices.Doc))
		}
		return nil
	}
	if namesAKey(ctx) == nil {
		t.Fatal("there is no notice")
	}
	l.upgrade(all[0], next)
	l.upgrade(all[2], next)
	l.must(swarm.Until(ctx, all, namesAKey))
	l.expect("after the upgrade", all...)
}

func TestABackupSaysSoIfAnOldDepotDoesNotGiveItsList(t *testing.T) {
	ctx, next := prepare(t)
	l, all := oldFleet(ctx, t)
	l.upgrade(all[0], next)
	l.must(swarm.Until(ctx, all, func(context.Context) error { // a try counts only while the old depot is still taken to be in touch
		l.must(all[1].Pause())
		said := l.run(next, "backup", t.TempDir()+"/backup", "--url", all[0].URL)
		l.must(all[1].Resume())
		if !strings.Contains(said, "lacks") {
			l.must(swarm.Await(ctx, all, func(s api.Status) bool { return len(s.Neighbours) == 2 }))
			return errors.New(said)
		}
		return nil
	}))
}
