// Package coverage names the protocol's rare branches. A node counts them for its
// metrics, and the simulator fails if its faults never reach one.
package coverage

// A Branch is a path through the protocol that calm traffic never takes.
type Branch string

// All lists every branch.
var All []Branch

func branch(name string) Branch {
	All = append(All, Branch(name))
	return Branch(name)
}

// Judging nodes, and placing their work.
var (
	FoundSlow = branch("node_found_slow")
	Balanced  = branch("homes_reordered")
)

// Changing the epoch.
var (
	Takeover         = branch("takeover")
	Handover         = branch("handover")
	HandedOver       = branch("handed_over_ahead_of_the_store")
	HandoverRepeated = branch("handovers_close_repeated")
	DrainGivenUp     = branch("drain_given_up")
	SealedByRival    = branch("finished_anothers_seal")
	TakeoverAgreed   = branch("takeover_agreed")
	AgreementGivenUp = branch("agreement_given_up")
	ClosedAsAgreed   = branch("recovery_found_an_acceptance")
	WriterWitnessed  = branch("writer_first_at_witness")
	WriterAlone      = branch("recovered_from_writer_alone")
	HeardEveryone    = branch("recovered_from_restarted_replicas")
	LostReplica      = branch("recovered_without_lost_disk")
	TailCopied       = branch("tail_copied")
	RecoveryRepeated = branch("recovery_repeated")
	RivalClosed      = branch("rival_chose_another_end")
	TailDropped      = branch("records_past_end_dropped")
	StandIn          = branch("stand_in_chosen")
	TwoReplicas      = branch("epoch_on_two_replicas")
	WriterToldSealed = branch("writer_told_sealed")
)

// Replication and repair.
var (
	RunBeforeMap      = branch("run_before_map")
	Rewound           = branch("follower_rewound")
	FollowerLeft      = branch("follower_left_behind")
	CheckpointLoaded  = branch("checkpoint_loaded")
	CheckpointFetched = branch("checkpoint_fetched")
	FetchedFromPeer   = branch("fetched_from_peer")
	Repaired          = branch("range_repaired")
	PackCopied        = branch("pack_copied")
)

// The archive.
var (
	Uploaded        = branch("archive_uploaded")
	UploadRejected  = branch("archive_upload_rejected")
	ArchiveMended   = branch("archive_mended")
	ArchivePurged   = branch("archive_purged")
	ReadFromArchive = branch("archive_read")
)

// Forwarding for clients.
var (
	Forwarded     = branch("request_forwarded")
	HedgeServed   = branch("hedge_served")
	StandbyBegun  = branch("standby_begun")
	HedgeNeedless = branch("hedge_needless")
	ChannelClosed = branch("channel_closed")
)

// Retried writes.
var (
	RetryRemembered = branch("retry_remembered")
	RetryPending    = branch("retry_still_pending")
	RetryForgotten  = branch("retry_forgotten")
	OutOfTurn       = branch("write_out_of_turn")
	PushedBack      = branch("write_pushed_back")
	Rationed        = branch("appends_rationed")

	KeyRepeated = branch("key_repeated")
	KeyReused   = branch("key_reused")
	KeysFull    = branch("keys_full")
	KeysTicked  = branch("keys_ticked")
	KeyOutdated = branch("key_outdated")

	Overtaken = branch("write_overtaken")
	Fenced    = branch("write_fenced")
)

// The epoch store.
var (
	Campaigned    = branch("campaigned")
	VoteWithheld  = branch("vote_withheld")
	MapFromPeer   = branch("map_from_peer")
	RaftSnapshot  = branch("raft_snapshot_restored")
	VoterReplaced = branch("voter_replaced")

	VoterProved   = branch("voter_proved_its_disk")
	ReplicaProved = branch("replica_proved_its_disk")

	FarewellInherited     = branch("farewell_inherited")
	FarewellShowedOldDisk = branch("farewell_showed_old_disk")
)

// Leases and watches.
var (
	TimersAdopted = branch("lease_timers_adopted")
	LeaseMarked   = branch("lease_marked_unheard")
	LeaseRevived  = branch("lease_revived")
	ClockStopped  = branch("lease_clock_stopped")
	MassSilence   = branch("leases_silent_together")
	AllSilent     = branch("leases_all_silent")
	Resync        = branch("watch_resync")
	WatcherPaused = branch("watcher_paused")
)

// Consumer groups.
var (
	GroupRecall     = branch("group_stream_recalled")
	GroupLoan       = branch("group_stream_lent")
	GroupHold       = branch("group_stream_held_over")
	GroupBarrier    = branch("group_barrier")
	GroupReread     = branch("group_stream_reread")
	GroupWindowFull = branch("group_window_full")
	GroupParked     = branch("group_event_parked")
	GroupGap        = branch("group_gap")
)
