package raft

// DataLoss is the evidence that a disk lacks what its member may have acknowledged. Its zero value means none.
//
// A start repairs the files, and an incomplete catch-up refills the log, so neither shows the loss afterwards.
// The evidence is therefore saved with the commit bound, until a leader or a unanimous election verifies the disk.
type DataLoss struct {
	Reason string `json:"reason"`
	// IsEmpty means that no entry remained. Those that arrive later may be a deposed leader's.
	IsEmpty bool `json:"isEmpty"`
}

// isDiskEmpty reports whether this member's log says nothing about the entries that it once acknowledged.
func (n *Node) isDiskEmpty() bool { return n.log.lastIndex == 0 || n.dataLoss.IsEmpty }

// clearDataLoss reports whether the disk is free of the evidence too. A follower announces its verification only then:
// after a power loss, the evidence would otherwise disqualify a disk that a commit has relied on.
func (n *Node) clearDataLoss() (isSaved bool) {
	if n.dataLoss != (DataLoss{}) {
		n.dataLoss, n.storage.isCommitBoundDirty = DataLoss{}, true
		n.storage.markDirty()
	}
	return n.isDiskFreeOfDataLoss()
}

func (n *Node) isDiskFreeOfDataLoss() bool {
	return n.storage.savedDataLoss == DataLoss{} && n.storage.writeDataLoss == DataLoss{}
}

// isVerificationDurable is false for a new leader until it has saved the end of its DataLoss. An operator or a rollout
// that saw it verified earlier could replace a second disk while a power loss would still leave this one empty.
func (n *Node) isVerificationDurable() bool { return n.isVerified && n.isDiskFreeOfDataLoss() }

// getAnnouncedVerifications holds back an unsaved VerificationCount of a new leader. After a power loss, it would pass for evidence of a run on another disk.
func (n *Node) getAnnouncedVerifications() []Verification {
	own, position := findVerification(n.verifications, n.config.ID)
	saved, _ := findVerification(n.storage.savedVerifications, n.config.ID)
	if own.VerificationCount == saved.VerificationCount {
		return n.verifications
	}
	own.VerificationCount = saved.VerificationCount
	return replaceVerification(n.verifications, position, own)
}

// appendDataLoss completes the reason of a wait, whose advice may not apply to this member.
func (n *Node) appendDataLoss(waitReason string) string {
	if waitReason == "" || n.dataLoss.Reason == "" {
		return waitReason
	}
	return waitReason + ". This member's own disk is not current: " + n.dataLoss.Reason
}
