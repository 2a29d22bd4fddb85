package api

import (
	"fmt"
	"slices"
)

// AlarmCode names a kind of alarm, for programs. An alarm's words may change from one release to the next, and its code never does.
type AlarmCode string

// The codes. docs/monitoring.md says what each means, and what to do.
const (
	AlarmOther AlarmCode = "other" // one that a depot on a later release has, and this release does not know

	AlarmFork              AlarmCode = "fork"
	AlarmFoldMismatch      AlarmCode = "fold_mismatch"
	AlarmCompactionStalled AlarmCode = "compaction_stalled"
	AlarmRemovalUnfinished AlarmCode = "removal_unfinished"

	AlarmWritesLost       AlarmCode = "writes_lost"
	AlarmWritesDisputed   AlarmCode = "writes_disputed"
	AlarmChangesMissing   AlarmCode = "changes_missing"
	AlarmKeysLost         AlarmCode = "keys_lost"
	AlarmDamageFound      AlarmCode = "damage_found"
	AlarmDamageUnrepaired AlarmCode = "damage_unrepaired"
	AlarmDiskFailed       AlarmCode = "disk_failed"
	AlarmDiskNearlyFull   AlarmCode = "disk_nearly_full"
	AlarmCannotStore      AlarmCode = "cannot_store"

	AlarmListLost       AlarmCode = "list_lost"
	AlarmListIncomplete AlarmCode = "list_incomplete"
	AlarmListUncopied   AlarmCode = "list_uncopied"
	AlarmListAgeing     AlarmCode = "list_ageing"

	AlarmFilesShort AlarmCode = "files_short"
	AlarmFilesLost  AlarmCode = "files_lost"

	AlarmLagging           AlarmCode = "lagging"
	AlarmWritesNotLeaving  AlarmCode = "writes_not_leaving"
	AlarmPeerWritesLate    AlarmCode = "peer_writes_late"
	AlarmChangesUnsendable AlarmCode = "changes_unsendable"
	AlarmPeerSendsBadData  AlarmCode = "peer_sends_bad_data"
	AlarmTooFewHubs        AlarmCode = "too_few_hubs"

	AlarmJoinBlocked           AlarmCode = "join_blocked"
	AlarmJoinedWithoutMajority AlarmCode = "joined_without_majority"
	AlarmSoleVoterAlone        AlarmCode = "sole_voter_alone"
	AlarmCopyUnconfirmed       AlarmCode = "copy_unconfirmed"
	AlarmTicketUnmatched       AlarmCode = "ticket_unmatched"

	AlarmRemoved            AlarmCode = "removed"
	AlarmCertificateRevoked AlarmCode = "certificate_revoked"
	AlarmAPICertificate     AlarmCode = "api_certificate_expiring"
	AlarmDuplicateName      AlarmCode = "duplicate_name"
	AlarmOtherSwarm         AlarmCode = "other_swarm"
	AlarmOtherProtocol      AlarmCode = "other_protocol"
	AlarmUpgradeNeeded      AlarmCode = "upgrade_needed"

	AlarmClockWrong        AlarmCode = "clock_wrong"
	AlarmDocumentOversized AlarmCode = "document_oversized"
	AlarmDocumentLittered  AlarmCode = "document_littered"

	AlarmHomeClosed   AlarmCode = "home_closed"
	AlarmForeignWrite AlarmCode = "foreign_write"

	AlarmBudgetSpent     AlarmCode = "budget_spent"
	AlarmUpstreamRefuses AlarmCode = "upstream_refuses"
)

// AlarmCodes lists every code. Depots tell one another of a code by its place here, so a new one goes at the end.
func AlarmCodes() []AlarmCode {
	return []AlarmCode{
		AlarmOther, AlarmFork, AlarmFoldMismatch, AlarmCompactionStalled, AlarmRemovalUnfinished,
		AlarmWritesLost, AlarmWritesDisputed, AlarmChangesMissing, AlarmKeysLost, AlarmDamageFound, AlarmDamageUnrepaired,
		AlarmDiskFailed, AlarmDiskNearlyFull, AlarmCannotStore, AlarmListLost, AlarmListIncomplete, AlarmListUncopied,
		AlarmLagging, AlarmWritesNotLeaving, AlarmPeerWritesLate, AlarmChangesUnsendable, AlarmPeerSendsBadData, AlarmTooFewHubs,
		AlarmJoinBlocked, AlarmJoinedWithoutMajority, AlarmSoleVoterAlone, AlarmCopyUnconfirmed, AlarmTicketUnmatched,
		AlarmRemoved, AlarmCertificateRevoked, AlarmAPICertificate, AlarmDuplicateName, AlarmOtherSwarm, AlarmOtherProtocol, AlarmUpgradeNeeded,
		AlarmClockWrong, AlarmDocumentOversized, AlarmDocumentLittered, AlarmHomeClosed, AlarmForeignWrite,
		AlarmBudgetSpent, AlarmUpstreamRefuses, AlarmListAgeing, AlarmFilesShort, AlarmFilesLost,
	}
}

// Alarm is something that needs an operator. The zero value is no alarm.
type Alarm struct {
	Code AlarmCode
	Text string // in plain words, with what to do
}

// Alarmf makes an alarm, as [Errorf] makes an error.
func Alarmf(code AlarmCode, format string, args ...any) Alarm {
	return Alarm{Code: code, Text: fmt.Sprintf(format, args...)}
}

// Raise adds alarms to the status, but for zero ones. It leaves any copy of the status as it is.
func (s *Status) Raise(alarms ...Alarm) {
	s.Alarms, s.AlarmCodes = slices.Clip(s.Alarms), slices.Clip(s.AlarmCodes)
	for _, a := range alarms {
		if a != (Alarm{}) {
			s.Alarms, s.AlarmCodes = append(s.Alarms, a.Text), append(s.AlarmCodes, a.Code)
		}
	}
}

// Known is the code itself, or [AlarmOther] if it is a later release's.
func (c AlarmCode) Known() AlarmCode {
	if slices.Contains(AlarmCodes(), c) {
		return c
	}
	return AlarmOther
}
