package bench

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/netip"
	"os"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/lab/bench/link"
)

// begin takes the swarm to the start of the first outage's epoch.
func (d *depot) begin() {
	d.plan = d.planAhead(d.ctx, d.Scenario)
	d.connect()
	d.found()
	d.age()
	d.declareLinks()
	d.startApps()
	d.startClients()
}

// script is one outage and its heal, as every depot follows it.
func (d *depot) script() {
	d.outage()
	d.heal()
	noteNetChange := d.measureNetChange()
	d.audit()
	noteNetChange()
	d.join()
}

// connect tells the depot's link where the others are.
func (d *depot) connect() {
	ports := share(d, "share the ports", d.port.UDPPort())
	d.step("find the hosts", func() error {
		peers := make([]netip.AddrPort, d.Spec.Depots)
		for other, port := range ports {
			addrs, err := net.DefaultResolver.LookupNetIP(d.ctx, "ip4", d.hostOf(other))
			if err != nil {
				return err
			}
			peers[other] = netip.AddrPortFrom(addrs[0].Unmap(), port)
		}
		d.port.Change(func(c *link.Conditions) {
			c.Peers = peers
			c.DialOnly = d.Hubs > 0 && d.index >= d.Hubs
		})
		return nil
	})
}

// found starts the nodes on copies of the first epoch, and makes them all voters.
func (d *depot) found() {
	d.provideFirstEpoch()
	d.say("copying the documents to %d depots", d.Spec.Depots)
	d.step("copy the first epoch", d.copyFirstEpoch)
	d.step("keep cores for the load", d.keepToLoadCPUs)
	d.step("start the nodes", func() error { return d.startNode(d.ctx, false) })
	d.lendCPUs()
	d.startObserving()
	d.settle()
	d.step("vouch for the founder", d.vouchForFounder)
	d.enlistVoters()
	d.step("open the zones", d.openZone)
}

func (d *depot) startObserving() {
	d.observer, d.beacons = newActivity(d.ctx), newActivity(d.until.load)
	d.observer.Go(d.observe)
	d.observer.Go(d.sample)
	if d.index == d.Self {
		d.observer.Go(d.watchMachine)
	}
}

// vouchForFounder is needed since the first epoch's only voter runs on a copy of its folder.
func (d *depot) vouchForFounder() error {
	if d.index != 0 {
		return nil
	}
	return d.await(func() error { return d.api.Vouch(d.ctx, nameOf(0)) })
}

// vouchForSelf lets voters that have all restarted make an epoch, even if one of their machines is lost first.
func (d *depot) vouchForSelf() error {
	if len(d.Hosts) == 1 {
		return nil
	}
	return d.await(func() error { return d.api.Vouch(d.ctx, nameOf(d.index)) })
}

func (d *depot) enlistVoters() {
	const mostTries = 10
	for try := 1; d.halted == nil; try++ {
		d.settle()
		d.compact()
		missing := 0
		d.step("count the voters", func() error {
			status, err := d.status(d.ctx)
			missing = len(slices.DeleteFunc(d.present(), func(depot int) bool { return d.isLeaf(depot) || slices.Contains(status.Voters, nameOf(depot)) }))
			if err == nil && missing > 0 && try == mostTries {
				return fmt.Errorf("the only voters are %v", status.Voters)
			}
			return err
		})
		if d.greatest("share the count", int64(missing)) == 0 {
			return
		}
	}
}

// age gives the swarm a history, with an epoch for each part. declareLinks ends the last.
func (d *depot) age() {
	for i, part := range d.plan.age {
		if i == 0 {
			d.say("playing %d hours of history", d.AgeHours)
		} else {
			d.compact()
		}
		d.step("play the history", func() error { return d.play(part.take(d.index)) })
		d.settle()
	}
}

// declareLinks shapes the links, and restarts the nodes knowing their speed. Had
// they known it from the start, they would have paced their history to it.
func (d *depot) declareLinks() {
	d.say("shaping the links")
	d.step("stop the nodes", func() error {
		d.stopNode(true)
		d.port.Change(func(c *link.Conditions) { c.Shape = d.linkOf(d.index) })
		return nil
	})
	d.measureLink()
	d.step("restart the nodes", func() error { return d.startNode(d.ctx, true) })
	d.lendCPUs()
	d.step("vouch for the nodes", d.vouchForSelf)
	d.awaitOneClock()
	d.enlistVoters() // a voter that has restarted counts for less until the next epoch
}

func (d *depot) startClients() {
	d.step("start the readers", func() error {
		d.enter(Played)
		d.startReaders()
		d.beacons.Go(d.writeBeacons)
		return nil
	})
}

// outage plays from the start of the epoch in which depots leave until just
// before the heal. Compactions come on the hour, and the last is under live load.
func (d *depot) outage() {
	d.say("playing %.0f minutes of the epoch in which depots leave", 60*d.Moment)
	d.step("take the holds", d.takeHolds)
	d.playHour(-1)
	var awaitAhead func() error
	for hour := range d.Hours {
		if d.cut(hour); hour == 0 {
			awaitAhead = d.runAhead()
		}
		d.step("take the holds over", d.takeOver)
		d.say("outage: playing hour %d of %d", hour+1, d.Hours)
		compacts := d.Outage != Split
		d.playHour(hour)
		switch {
		case compacts && hour+1 < d.Hours:
			d.say("outage: compacting")
			d.compact()
			d.step("finish the lone depots' hour", func() error {
				if d.runsAhead {
					return nil
				}
				return d.awaitPlayer()
			})
		case compacts:
			d.rollout()
		}
	}
	d.step("play the lone depots' hours", awaitAhead)
	d.say("outage: playing the last %.0f minutes", 60*d.Moment)
	d.step("take the import", d.takeImport)
	d.playHour(d.Hours)
	d.step("post the notices", d.postNotice)
	d.step("use the stale holds", d.useStaleHolds)
}

func (d *depot) inMainGroup() bool { return d.groups(d.hour)[d.index] == 0 }

// cut parts the depots as they are in an hour of the outage.
func (d *depot) cut(hour int) {
	d.step("cut the links", func() error {
		d.hour = hour
		d.port.Change(func(c *link.Conditions) { c.Groups = d.groups(hour) })
		d.mu.Lock()
		defer d.mu.Unlock()
		if d.cutOffAt.IsZero() && (d.Outage == Split || !d.inMainGroup()) {
			d.cutOffAt = time.Now()
		}
		d.record.Hours = append(d.record.Hours, Moment{UnixMs: time.Now().UnixMilli(), Write: d.next})
		return nil
	})
	if d.RealRateFor > 0 && !slices.Equal(d.groups(hour), d.groups(hour-1)) {
		d.startLoad(Played)
		d.pause(d.RealRateFor)
		d.stopLoad()
		d.lendCPUs()
	}
}

// compact has one depot ask for an epoch, and waits until all that it reaches have it.
func (d *depot) compact() { d.compactUntil(d.ctx) }

// compactUntil gives up, and halts nothing, if a stop of the run ends ctx.
func (d *depot) compactUntil(ctx context.Context) {
	unlessStopped := func(err error) error {
		if errors.Is(context.Cause(ctx), errStopped) {
			return nil
		}
		return err
	}
	var number uint64
	before := d.lastSeen().epoch
	// All must have looked before one asks. A depot that came late would take the new epoch for the old, and have everybody wait for another.
	least := d.greatest("note the epoch", int64(before+1))
	d.lead("compact", func() error {
		return unlessStopped(d.awaitUntil(ctx, func() error {
			// An earlier request may have outlasted its answer.
			if number = d.lastSeen().epoch; number > before {
				return nil
			}
			asking, cancel := context.WithTimeout(ctx, d.Patience)
			defer cancel()
			epoch, err := d.api.Compact(asking)
			number = epoch.Number
			if api.CodeOf(err) == api.CodeNoQuorum {
				sleep(ctx, time.Second)
			}
			return err
		}))
	})
	number = uint64(d.greatest("share the epoch", max(int64(number), least)))
	d.step("reach the new epoch", func() error {
		if !d.inMainGroup() {
			return nil
		}
		_, err := d.awaitSeen(ctx, nil, number)
		return unlessStopped(err)
	})
}

// rollout is a compaction under live load.
func (d *depot) rollout() {
	d.say("outage: compacting under live load")
	d.startLoad(Rollout)
	d.pause(d.Margin / 3)
	began := time.Now()
	d.compact()
	d.note(func(r *Record) { r.RolloutSeconds = time.Since(began).Seconds() })
	d.pause(d.Margin / 3)
	d.stopLoad()
	d.enter(Played)
	d.lendCPUs()
}

// compactWithAll is a compaction under the live load of the whole swarm, once all have converged.
func (d *depot) compactWithAll() {
	if d.CompactAfter == 0 {
		return
	}
	d.say("running on for %v, and then compacting", d.CompactAfter)
	d.pause(d.CompactAfter)
	began := time.Now()
	if d.compactUntil(d.until.load); !d.anyone("agree that all have the epoch", d.until.stopped()) {
		d.note(func(r *Record) { r.LastCompactionSeconds = time.Since(began).Seconds() })
	}
}

func (d *depot) pause(length time.Duration) {
	d.step("pause", func() error {
		sleep(d.until.load, length)
		return d.until.failure()
	})
}

// heal joins the links under load, and waits for every node to converge.
func (d *depot) heal() {
	d.say("outage: running the load at its real rate")
	// An older build's first scrape starts a scan, after which it rests. That must not count against it at the heal.
	d.step("scrape the nodes", func() error { d.readCounters(); return nil })
	downloading := d.startDownload()
	defer downloading.end()
	d.startLoad(Offline)
	d.pause(d.Margin)
	if d.Stopped {
		d.stopLoad()
		d.step("mark the last write", d.silence)
	}
	d.step("hand over the last writes", d.handOver)
	newest := uint64(d.greatest("share the newest epoch", int64(d.lastSeen().epoch)))
	settleAccount := d.openAccount()
	const notice = 500 // milliseconds, for all to hear of the moment in time
	healAt := time.UnixMilli(d.greatest("agree on the heal", time.Now().UnixMilli()+notice))

	halving := d.halveCore()
	d.say("healing")
	d.step("converge", func() error { return d.converge(healAt, newest) })
	d.enter(After)
	downloading.end()
	settleAccount()
	d.announce()
	if !d.Stopped {
		d.compactWithAll()
		d.say("running on")
		d.pause(d.Margin)
		d.stopLoad()
		d.drain(newest)
	}
	d.readers.end()
	halving.end()
}

// converge is a depot's part in the return. A node that does not converge halts nothing, since the others
// can still be audited, and it may yet catch up once the load stops.
func (d *depot) converge(healAt time.Time, newest uint64) error {
	sleep(d.ctx, time.Until(healAt))
	d.joinLinks(healAt, newest)
	underLoad := d.until.load
	if d.Stopped {
		underLoad = d.until.spread // there is none to stop
	} else if !d.isWiped(d.index) {
		if err := d.mark(); err != nil && !d.until.stopped() {
			return err
		}
	}
	faults := d.startFaults(healAt)
	defer faults.end()
	at, err := d.awaitSeen(underLoad, d.inTouch(d.index, -1), newest)
	if err == nil {
		d.note(func(r *Record) { r.ConvergedMs = at.UnixMilli() })
		if len(d.Hosts) > 1 {
			d.tell("depot %d has converged, after %.1f s", d.index, at.Sub(healAt).Seconds())
		}
		faults.Wait()
	}
	return d.until.failure()
}

// drain waits for the last writes to spread. The roll call finds any node that has not made or got them.
func (d *depot) drain(newest uint64) {
	var silent bool
	d.step("mark the last write", func() error {
		silent = d.silence() == nil
		return d.until.failure()
	})
	marked := share(d, "share who has marked", silent)
	maps.DeleteFunc(marked, func(_ int, silent bool) bool { return !silent })
	d.step("spread the last writes", func() error {
		if !silent {
			return nil
		}
		if at, err := d.awaitSeen(d.until.spread, slices.Sorted(maps.Keys(marked)), newest); err == nil {
			d.note(func(r *Record) { r.DrainedMs = at.UnixMilli() })
		}
		return d.until.failure()
	})
}

// announce gives the main number at once, in case the run goes no further.
func (d *depot) announce() {
	var times []Time
	converged := 0
	for _, ms := range share(d, "share the times", d.record.ConvergedMs) {
		times, converged = append(times, d.record.timeOf(ms)), converged+int(min(1, ms))
	}
	if d.halted == nil {
		all := finishOf("", times)
		d.say("%d of %d have converged; seconds for half, 90%% and all: %v, %v, %v", converged, all.Nodes, all.Half, all.Ninety, all.Last)
		d.save("converge")
	}
}

func (d *depot) joinLinks(at time.Time, newest uint64) {
	d.hour = -1
	d.mu.Lock()
	d.phase = Return
	d.cutOffAt = time.Time{}
	d.record.SecondsToHeal = at.Sub(d.began).Seconds()
	d.record.Heal = Moment{UnixMs: at.UnixMilli(), Write: d.record.Written}
	d.record.EpochAtHeal, d.record.NewestAtHeal = d.seen.epoch, newest
	d.record.ReceivedAtHeal, d.record.SentAtHeal = d.port.Traffic()
	d.mu.Unlock()
	d.port.Change(func(c *link.Conditions) { c.Groups = nil })
}

// join empties the last depot's disk, and times its node until it holds everything again.
func (d *depot) join() {
	if !d.Join || d.anyone("agree to join", d.until.stopped()) {
		return
	}
	d.say("joining with an empty disk")
	d.step("join", func() error {
		if d.index != d.Spec.Depots-1 {
			return nil
		}
		d.observer.end() // its reads would rightly be refused
		d.stopNode(false)
		return d.startEmpty(d.ctx)
	})
	d.compareDigests(d.until.digests, d.present(), false)
}

// startEmpty deletes a stopped node's data, starts it, and times its join.
func (d *depot) startEmpty(ctx context.Context) error {
	began := time.Now()
	before, _ := d.port.Traffic()
	if err := errors.Join(os.RemoveAll(d.dataDir()), d.startNode(ctx, true)); err != nil {
		return err
	}
	after, _ := d.port.Traffic()
	join := Join{time.Since(began).Seconds(), after - before, takePeakMemory(d.process.Load().Pid)}
	d.note(func(r *Record) { r.Join = join })
	return nil
}

// startFaults begins whatever befalls the depot during the return.
func (d *depot) startFaults(healAt time.Time) *activity {
	faults := newActivity(d.until.load)
	if d.Flap && d.leaves(d.index) {
		faults.Go(func() { d.flap(faults, healAt.Add(d.FaultsFor)) })
	}
	if d.isKilled(d.index) {
		faults.Go(func() { d.crash(faults) })
	}
	if d.isWiped(d.index) {
		faults.Go(func() { d.loseDisk(faults) })
	}
	if d.Replies && d.staysUp(d.index) {
		faults.Go(func() { d.reply(faults) })
	}
	if d.Profile && (d.index == d.firstAway()-1 || d.index == d.Spec.Depots-1) {
		d.observer.Go(d.saveProfiles)
	}
	return faults
}
