package lockcheck

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"google.golang.org/protobuf/proto"

	pb "quorate/api/coordinationpb"
)

// The parameters of the workload of CheckPrimitives.
const (
	// MaxAttempts is that of every item.
	MaxAttempts = 3
	// ParticipantCount opens a generation of the barrier.
	ParticipantCount = 3
	// MaxWeight is at most the capacity of every semaphore.
	MaxWeight = 2

	weightLabel   = " weight "
	priorityLabel = " priority "
)

// GetCapacity returns the capacity that all shares of name state. The last name is a shared lock.
func (n Names) GetCapacity(name string) int64 {
	if name == n.ListAll()[nameCount-1] {
		return 0
	}
	return MaxWeight + 1
}

// ListNameSet returns the only set of AcquireAny whose lowest name is lowestName.
func (n Names) ListNameSet(lowestName string) []string {
	names := n.ListAll()
	return names[slices.Index(names, lowestName):]
}

// GetExclusiveName returns a name that only package client uses. Its contenders are exclusive, whatever their values.
func (n Names) GetExclusiveName() string { return string(n) + "suspendable" }

// GetQueue returns the queue whose items only its workers remove.
func (n Names) GetQueue() string { return string(n) + "queue" }

// getUnprotectedQueue returns the queue that the range deletes of RunBreaks cover.
func (n Names) getUnprotectedQueue() string { return string(n) + "deleted-queue" }

func (n Names) listQueues() []string { return []string{n.getUnprotectedQueue(), n.GetQueue()} }

// GetResultKey returns the key to which the completion of an item writes the token of its claim.
func (n Names) GetResultKey(itemID string) string { return string(n) + "results/" + itemID }

// GetBarrier returns the name of the barrier.
func (n Names) GetBarrier() string { return string(n) + "round" }

// GetCounter returns the key of the counter.
func (n Names) GetCounter() string { return string(n) + "sum" }

// FormatOwner returns the value of a contender with weight, from which the checkers read it. 0 means exclusive.
func FormatOwner(description string, weight int64) string {
	return fmt.Sprint(description, weightLabel, weight)
}

// parseLabel returns the number after label in value, or 0.
func parseLabel(value, label string) int64 {
	_, text, _ := strings.Cut(value, label)
	number, _ := strconv.ParseInt(text, 10, 64)
	return number
}

// decodeJob returns nil unless value is that of a granted worker.
func decodeJob(form pb.ContenderForm, value []byte) *pb.Job {
	var job pb.Job
	if form != formWorker || proto.Unmarshal(value, &job) != nil {
		return nil
	}
	return &job
}
