package metrics

import (
	"strconv"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/daemon/transport"
	"github.com/tidewater-freight/tideline/internal/replica"
)

// place is the node's place in the swarm.
func (out sink) place(status api.Status, members []api.Member) {
	for _, state := range []string{api.StateJoining, api.StateCurrent, api.StateOffline, api.StateRejoining, api.StatePaced} {
		out.flag("tideline_state", "1 for the state that the node is in.", status.State == state, "state", state)
	}
	out.flag("tideline_stale", "1 while the node marks its answers stale.", status.Stale)
	out.gauge("tideline_lag_seconds", "How long the node has waited for the oldest change that a neighbour has.", status.LagSeconds)
	out.gauge("tideline_alarms", "Alarms listed in the node's status.", float64(len(status.Alarms)))
	raised := map[api.AlarmCode]float64{}
	for _, code := range status.AlarmCodes {
		raised[code]++
	}
	for _, code := range api.AlarmCodes() {
		out.gauge("tideline_alarm", "Alarms listed in the node's status, by code.", raised[code], "code", string(code))
	}
	out.gauge("tideline_losses", "Losses of acknowledged writes, anywhere in the swarm, that no operator has cleared.", float64(len(status.Losses)))
	out.files(status)
	out.gauge("tideline_neighbours", "Peers that the node syncs with directly.", float64(len(status.Neighbours)))
	out.flag("tideline_reachable", "1 once a peer has dialled the node, which makes it a hub.", status.Reachable)

	var all, silent, votersInTouch float64
	for _, m := range members {
		if m.Removed {
			continue
		}
		if all++; !m.InTouch {
			silent++
		} else if m.Voter {
			votersInTouch++
		}
	}
	out.gauge("tideline_members", "Depots on the roster.", all)
	out.gauge("tideline_members_silent", "Depots that the node has lost word of.", silent)
	out.gauge("tideline_voters", "Voters named by the node's epoch.", float64(len(status.Voters)))
	out.gauge("tideline_voters_in_touch", "Voters that the node has word of.", votersInTouch)
}

// changes is what has become of the writes.
func (out sink) changes(stats replica.Stats, t *tally) {
	out.counter("tideline_changes_written_total", "Changes made durable at this node. Each edit in a batch is one.", float64(stats.Own))
	out.counter("tideline_changes_applied_total", "Changes shown by live sync or written here.", float64(stats.Applied))
	out.gauge("tideline_changes_unshared", "This depot's changes that no depot in touch is known to hold, and superseded values that have yet to be copied.", float64(stats.Unshared))
	out.gauge("tideline_changes_unsent", "Those of them that no other depot has ever been known to hold.", float64(stats.Unsent))
	out.gauge("tideline_clock_offset_seconds", "How far this node's clock is ahead of most of its neighbours'.", stats.ClockOffset.Seconds())
	out.counter("tideline_sync_stalls_total", "Times that live sync left a source that was not delivering.", float64(stats.Relay.Stalls))
	for kind, bytes := range map[string]uint64{
		"live": stats.Relay.LiveBytesOut, "catching_up": stats.Relay.CatchUpBytesOut, "runs": stats.Relay.RunBytesOut,
		"clocks": stats.Relay.ReportBytesOut, "offers": stats.Relay.OfferBytesOut,
	} {
		out.counter("tideline_sync_sent_bytes_total", "Payload that live sync has sent.", float64(bytes), "kind", kind)
	}
	for kind, bytes := range map[string]uint64{"live": stats.Relay.WastedSpanBytes, "runs": stats.Relay.WastedRunBytes} {
		out.counter("tideline_sync_duplicate_bytes_total", "Payload of changes that came and were not needed.", float64(bytes), "kind", kind)
	}
	applied := stats.Relay.Applied
	for how, bytes := range map[string]uint64{"table": applied.AsTables, "failed": applied.Failed, "declined": applied.Declined, "too_few": applied.TooFew} {
		out.counter("tideline_sync_applied_run_bytes_total", "Runs that became tables, and why the others went row by row, which costs more.", float64(bytes), "how", how)
	}
	out.counter("tideline_sync_failed_tables_total", "Times that some runs could not be made into a table.", float64(stats.Relay.FailedTables))
	out.counter("tideline_spent_claims_total", "Conditional writes that were never sent, because this depot released their documents while it was cut off.", float64(stats.SpentClaims))
	const lapsed = "Entries of expired values that this node has put in a list: its own depot's, or that of one which did not fold the epoch."
	out.counter("tideline_lapsed_listed_total", lapsed, float64(stats.Lapsed.Own), "list", "own")
	out.counter("tideline_lapsed_listed_total", lapsed, float64(stats.Lapsed.StoodIn), "list", "other")
	const spooled = "Bytes of expired values that this node's folds have set aside, and that it has sent to depots which had not folded."
	out.counter("tideline_lapsed_spool_bytes_total", spooled, float64(stats.Lapsed.Spooled), "how", "written")
	out.counter("tideline_lapsed_spool_bytes_total", spooled, float64(stats.Lapsed.Sent), "how", "sent")
	out.gauge("tideline_lapsed_spools", "Folds whose expired values this node keeps until they are listed on enough disks.", float64(stats.Lapsed.Waiting))
	const decided, forwarded = "Writes that this node has answered as the home of a zone.", "Requests for a home that got no answer, by what their clients were told."
	out.gauge("tideline_home_zones", "Zones whose home this node is.", float64(stats.Homes.Held))
	out.counter("tideline_home_writes_total", decided, float64(stats.Homes.Granted), "answer", "granted")
	out.counter("tideline_home_writes_total", decided, float64(stats.Homes.Refused), "answer", "refused")
	out.counter("tideline_home_expired_total", "Documents that this node has expired as their home.", float64(stats.Homes.Expired))
	out.counter("tideline_home_foreign_total", "Documents of its zones in which this node has found a write that did not come from the home.", float64(stats.Homes.Foreign))
	out.counter("tideline_home_forwarded_total", "Requests that this node has had for another depot's zones.", float64(stats.Homes.Forwarded))
	out.counter("tideline_home_unanswered_total", forwarded, float64(stats.Homes.Unreachable), "outcome", "nothing")
	out.counter("tideline_home_unanswered_total", forwarded, float64(stats.Homes.Unknown), "outcome", "unknown")
	out.counter("tideline_lapsed_refolds_total", "Folds that this node repeated because no other depot had kept all that expired in them.", float64(stats.Lapsed.Refolds))
	if t == nil {
		return // no figure is better than a false zero
	}
	const entries = "Quarantine entries, at the last census."
	out.gauge("tideline_quarantine_entries", entries, float64(t.Deleted), "reason", api.ReasonDeleted)
	out.gauge("tideline_quarantine_entries", entries, float64(t.LostClaims), "reason", api.ReasonLostClaim)
	out.gauge("tideline_quarantine_entries", entries, float64(t.Orphans), "reason", api.ReasonOrphaned)
	out.gauge("tideline_quarantine_entries", entries, float64(t.Recovered), "reason", api.ReasonRecovered)
	out.gauge("tideline_conflicted_documents", "Documents with conflicts, at the last census.", float64(t.Conflicted))
	out.gauge("tideline_census_age_seconds", "Time since the last census began.", time.Since(t.began).Seconds())
	out.gauge("tideline_census_seconds", "How long the last census took.", t.took.Seconds())
}

func (out sink) epochs(status api.Status, stats replica.Stats) {
	epoch, vote := status.Epoch, status.Compaction
	out.gauge("tideline_epoch", "The number of the node's epoch; 0 with an empty disk.", float64(epoch.Number))
	out.gauge("tideline_epoch_info", "The node's epoch.", 1, "number", strconv.FormatUint(epoch.Number, 10), "hash", epoch.Hash)
	out.gauge("tideline_transactions_undecided", "Conditional writes, retries and waiting batches that no epoch has made final.", float64(stats.Undecided))
	out.gauge("tideline_epochs_rejected", "Epochs refused for not descending from the node's.", float64(stats.RejectedEpochs))
	out.gauge("tideline_votes_needed", "The quorum, in the last ballot.", float64(vote.Needed))
	out.flag("tideline_compaction_stalled", "1 while an epoch is wanted and is not coming. An alarm says what to do.", vote.Stalled)
	out.gauge("tideline_voters_unsure", "Voters in the last ballot that had restarted, and had yet to recover.", float64(vote.Unsure))
	out.gauge("tideline_voters_suspended", "Voters whose seats are suspended while they are away.", float64(vote.Suspended))

	const folds = "Attempts to build the next epoch from the node's own data."
	out.counter("tideline_folds_total", folds, float64(stats.Folds), "result", "built")
	out.counter("tideline_folds_total", folds, float64(stats.FailedFolds), "result", "failed")
	const steps = "This node's part in homecomings, which fold a large return in shards."
	out.counter("tideline_homecoming_steps_total", steps, float64(stats.Homecoming.Calls), "step", "called")
	out.counter("tideline_homecoming_steps_total", steps, float64(stats.Homecoming.Bundles), "step", "handed_in")
	out.counter("tideline_homecoming_steps_total", steps, float64(stats.Homecoming.Shards), "step", "folded")
	out.counter("tideline_homecoming_steps_total", steps, float64(stats.Homecoming.FellBack), "step", "fell_back")
	out.counter("tideline_homecoming_disagreements_total", "Workers whose shard differed from two others', in homecomings that this node led.", float64(stats.Homecoming.Disagreements))
	out.gauge("tideline_last_fold_seconds", "How long the last fold took.", stats.LastFold.Seconds())
	out.counter("tideline_swaps_total", "Swaps to a new or repaired snapshot.", float64(stats.Swaps))
	out.gauge("tideline_last_swap_pause_seconds", "How long the last swap held up writers.", stats.LastSwapPause.Seconds())
	out.gauge("tideline_longest_swap_pause_seconds", "The longest that a swap has held up writers.", stats.LongestSwapPause.Seconds())
}

// stages is for a depot. A leaf has none.
func (out sink) stages(status api.Status) {
	if status.Stage == "" {
		return
	}
	for _, stage := range api.Stages() {
		out.flag("tideline_stage", "1 for the stage that the depot has reached on its way back.", status.Stage == stage, "stage", string(stage))
	}
	for _, s := range status.LastReturn {
		const help = "When the depot's last return first reached a stage."
		out.gauge("tideline_stage_began_timestamp_seconds", help, float64(s.Began.UnixMilli())/1000, "stage", string(s.Stage))
	}
}

func (out sink) rejoin(progress *api.Rejoin, stats replica.Stats) {
	left := 0
	if progress != nil {
		left = progress.RangesTotal - progress.RangesDone
	}
	out.gauge("tideline_rejoin_ranges_left", "Key ranges that the present fetch still lacks.", float64(left))
	out.counter("tideline_rejoin_fetches_total", "Snapshots fetched from peers.", float64(stats.Rejoin.Fetches))
	out.counter("tideline_rejoin_bad_pieces_total", "Fetched pieces that failed their hash, and were not used.", float64(stats.Rejoin.BadPieces))
	out.counter("tideline_rejoin_duplicate_bytes_total", "Bytes of pieces that came from a second source too.", float64(stats.Rejoin.DuplicateBytes))
	out.gauge("tideline_rejoin_fetchers", "Peers that are fetching from this node.", float64(stats.Rejoin.Fetchers))
}

func (out sink) disk(stats replica.Stats) {
	store := stats.Store
	const used = "Disk used, apart from the log."
	out.gauge("tideline_disk_bytes", used, float64(store.SnapshotBytes), "part", "snapshots")
	out.gauge("tideline_disk_bytes", used, float64(store.Overlay.DiskBytes), "part", "overlay")
	out.gauge("tideline_overlay_memory_bytes", "Memory held by the changes beyond the epoch.", float64(store.Overlay.MemBytes))
	out.flag("tideline_disk_failed", "1 while the disk is full or failing, so that writes are refused.", store.Failure != nil)
	out.flag("tideline_disk_damaged", "1 while damaged data waits to be fetched from peers.", stats.Damaged)
	out.gauge("tideline_damage_alarms", "Damage reported since the node started, repaired or not.", float64(len(store.Alarms)))
}

var (
	classNames = map[host.Class]string{host.Live: "live", host.Bulk: "bulk"}
	topicNames = map[host.Topic]string{host.TopicMesh: "mesh", host.TopicRelay: "relay", host.TopicCompact: "compact", host.TopicRejoin: "rejoin", host.TopicJoin: "join", host.TopicCopies: "copies", host.TopicHomecoming: "homecoming"}
)

func (out sink) links(links transport.Stats, stats replica.Stats) {
	const onWire, inFrames = "Bytes on peer links as the kernel counts them, with TLS, TCP and IP. Linux only.", "Bytes in frames, by protocol."
	for class, name := range classNames {
		wire := links.Wire[class]
		out.counter("tideline_link_bytes_total", onWire, float64(wire.SentBytes+wire.SentPackets*transport.PacketHeaderBytes), "class", name, "direction", "out")
		out.counter("tideline_link_bytes_total", onWire, float64(wire.ReceivedBytes+wire.ReceivedPackets*transport.PacketHeaderBytes), "class", name, "direction", "in")
		out.counter("tideline_link_resent_bytes_total", "Bytes that TCP sent again.", float64(wire.ResentBytes), "class", name)
		out.gauge("tideline_links", "Peer links that are up.", float64(links.Links[class]), "class", name)
	}
	for topic, name := range topicNames {
		out.counter("tideline_frame_bytes_total", inFrames, float64(links.SentBytes[topic]), "topic", name, "direction", "out")
		out.counter("tideline_frame_bytes_total", inFrames, float64(links.ReceivedBytes[topic]), "topic", name, "direction", "in")
	}
	out.flag("tideline_bbr", "0 once the kernel has refused BBR for a link.", links.BBR)
	out.counter("tideline_handshakes_refused_total", "Peer connections refused at the handshake.", float64(links.RefusedHandshakes))
	out.counter("tideline_bad_frames_total", "Links closed for sending a frame that made no sense.", float64(stats.BadFrames))
}

// traffic is kept by the node itself, so it is right even where scrapes do not get through.
func (out sink) traffic(t api.Traffic) {
	const help = "Bytes exchanged with peers in a period of whole UTC days, across restarts."
	for period, usage := range map[string]api.Usage{"today": t.Today, "yesterday": t.Yesterday, "last_30_days": t.Last30Days} {
		for direction, bytes := range map[string]api.Bytes{"out": usage.Sent, "in": usage.Received} {
			for _, purpose := range bytes.Purposes() {
				out.gauge("tideline_traffic_bytes", help, float64(purpose.Bytes), "period", period, "purpose", purpose.Name, "direction", direction)
			}
		}
	}
}
