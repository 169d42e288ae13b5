package recovery

// A mutant is one rule or assumption, broken on purpose.
type mutant uint8

const (
	none mutant = iota

	oneCopyCommits
	ackBeforeSync
	followerDeliversEarly
	closeOnOneCopy
	sealedWriterGoesOn
	restartedWriterResumes
	tailWithoutSeal
	oneReplyIsEnough
	sealedFollowerGoesOn
	closeWithoutCompare
	endFinalBeforeClose
	restartedFollowerResumes
	restartedIsCertain
	lostDiskHasNothing

	replyBeforeSync
	readIgnoresEpoch
	// firstReplyKept is a recovery that never asks a running replica again.
	firstReplyKept

	// vouchForBadDisk is an operator who is wrong, or a node that forgets its damage in a restart.
	vouchForBadDisk
	// damageForgottenEarly is a running replica that takes its disk for repaired, since
	// it lacks no record that it knows to be committed.
	damageForgottenEarly
	twoBadDisksAtOnce
	repairedInOpenEpoch

	// indexUncommitted builds an index from what a disk holds, rather than from what was applied.
	indexUncommitted
	forgetOnOneIndex

	handoverBeforeCommit
	closeIgnoresPlan
	// savedBeforeClose lets a checkpoint, or a mark in the map, pass a handover's end before the map has
	// that end. Neither names an epoch, so a recovery takes the offset for one of the old epoch.
	savedBeforeClose
	// replyAfterHandover is a replica that has taken up the next epoch, and so forgotten its tail, and still answers a seal.
	replyAfterHandover
	restartedWriterHandsOver
	// followerHandsOver is a successor that begins the planned epoch in the place of a silent writer.
	followerHandsOver

	handoverWithoutWaiver
	// sealedFollowerWaives is one that promises the writer to take no part in a takeover, though it has joined one.
	sealedFollowerWaives
	// writerEndsAlone is a recovery that hears the running writer, and neither a follower nor the witness.
	writerEndsAlone
	acceptanceIgnored
	acceptsAfterSeal
	shorterTailEnds
	oneAcceptanceIsEnough
	confirmsUnsyncedTail
	confirmsUnsavedAcceptance
	// askerSavesNothing is a new writer that relies on the other follower's disk alone for the acceptance.
	askerSavesNothing
	witnessNotAsked
	witnessChangesSides
	replacedGrantHeeded
	// firstWitnessForgotten is a writer that asks only its latest witness, though no follower has confirmed that grant.
	firstWitnessForgotten
)

// mutantNames start with the simulator's number for the same mutant, if it has one.
var mutantNames = [...]string{
	oneCopyCommits:           "1a-one-copy-commits",
	ackBeforeSync:            "1b-ack-before-sync",
	followerDeliversEarly:    "1c-follower-delivers-early",
	closeOnOneCopy:           "1d-close-on-one-copy",
	sealedWriterGoesOn:       "2a-sealed-writer-goes-on",
	restartedWriterResumes:   "2b-restarted-writer-resumes",
	tailWithoutSeal:          "4a-tail-without-seal",
	oneReplyIsEnough:         "4b-one-reply-is-enough",
	sealedFollowerGoesOn:     "5-sealed-follower-goes-on",
	closeWithoutCompare:      "6a-close-without-compare",
	endFinalBeforeClose:      "6b-end-final-before-close",
	restartedFollowerResumes: "7-restarted-follower-resumes",
	restartedIsCertain:       "8a-restarted-is-certain",
	lostDiskHasNothing:       "9a-lost-disk-has-nothing",

	replyBeforeSync:  "reply-before-sync",
	readIgnoresEpoch: "read-ignores-epoch",
	firstReplyKept:   "first-reply-kept",

	vouchForBadDisk:      "vouch-for-bad-disk",
	damageForgottenEarly: "damage-forgotten-early",
	twoBadDisksAtOnce:    "two-bad-disks-at-once",
	repairedInOpenEpoch:  "repaired-in-open-epoch",

	indexUncommitted: "index-uncommitted",
	forgetOnOneIndex: "6c-forget-on-one-index",

	handoverBeforeCommit:     "6d-handover-before-commit",
	closeIgnoresPlan:         "6e-close-ignores-plan",
	savedBeforeClose:         "6f-saved-before-close",
	replyAfterHandover:       "6h-reply-after-handover",
	restartedWriterHandsOver: "restarted-writer-hands-over",
	followerHandsOver:        "follower-hands-over",

	handoverWithoutWaiver:     "6i-handover-without-waiver",
	sealedFollowerWaives:      "sealed-follower-waives",
	writerEndsAlone:           "6j-writer-ends-alone",
	acceptanceIgnored:         "6k-acceptance-ignored",
	acceptsAfterSeal:          "6l-accepts-after-seal",
	shorterTailEnds:           "6m-shorter-tail-ends",
	oneAcceptanceIsEnough:     "6n-one-acceptance-is-enough",
	confirmsUnsyncedTail:      "confirms-unsynced-tail",
	confirmsUnsavedAcceptance: "6o-confirms-unsaved-acceptance",
	askerSavesNothing:         "asker-saves-nothing",
	witnessNotAsked:           "6p-witness-not-asked",
	witnessChangesSides:       "witness-changes-sides",
	replacedGrantHeeded:       "6q-replaced-grant-heeded",
	firstWitnessForgotten:     "first-witness-forgotten",
}

// resumes reports whether a replica goes on in its epoch after a restart.
func (m *shard) resumes(r replica) bool {
	return (r.role == writer && m.mutant == restartedWriterResumes) || (r.role == follower && m.mutant == restartedFollowerResumes)
}

// ignoresSeal reports whether a replica goes on in an epoch that it has sealed.
func (m *shard) ignoresSeal(r replica) bool {
	return (r.role == writer && m.mutant == sealedWriterGoesOn) || (r.role == follower && m.mutant == sealedFollowerGoesOn)
}
