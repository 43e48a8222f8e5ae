package replica

import "errors"

var (
	// ErrOverloaded means that the request was refused before it was proposed. A retry is safe.
	ErrOverloaded = errors.New("request refused: too many requests are pending")
	// ErrCanceled means that the client canceled the write before it entered the log. It has no effect.
	ErrCanceled = errors.New("write canceled before it was proposed")
	// ErrTimeout means that the request did not complete in time. A write may still commit.
	ErrTimeout = errors.New("request timed out")
	// ErrOutcomeUnknown means that a snapshot replaced the entries that could hold the write.
	ErrOutcomeUnknown = errors.New("write outcome unknown: a snapshot was installed over it")
	// ErrStopped means that the replica is stopping. A pending write may still commit.
	ErrStopped = errors.New("replica stopped")
	// ErrReopenNeeded is returned by Run when it has saved a received snapshot that does not fit in memory beside the
	// state. The caller drops every reference to the replica, and calls Open again.
	ErrReopenNeeded = errors.New("the received snapshot does not fit in memory beside the former state")
	// ErrRemoved is returned by Run when the cluster has removed this member.
	ErrRemoved = errors.New("this member was removed from the cluster")
	// ErrReplaced is returned by Run when another process has been verified as this member.
	ErrReplaced = errors.New("another process has replaced this one as the same member; disable the service on the machine that is not at the member's peer address")
	// ErrDiverged is returned by Run when the state differs from that of a majority.
	ErrDiverged = errors.New("state differs from the hashes that a majority logged; keep the data directory. If `quorate status` shows a healthy " +
		"majority, rename it and restart to copy their state; otherwise run the release that wrote it")
)
