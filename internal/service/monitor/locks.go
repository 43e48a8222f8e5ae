package monitor

import (
	"context"
	"math"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/zeebo/xxh3"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"quorate/internal/service/gateway"
	"quorate/internal/service/lock"
	"quorate/internal/transport/rpc"
)

const (
	lockQueryTimeout = 3 * time.Second
	// maxNamedWaiterCount applies to all locks but the one that was searched for or expanded.
	maxNamedWaiterCount = 5
)

type uiLocks struct {
	LockCount int       `json:"lockCount"`
	Locks     []lockRow `json:"locks"`
}

type lockRow struct {
	// ID is a digest of the whole name.
	ID           string         `json:"id"`
	Name         string         `json:"name"`
	Kind         lock.Kind      `json:"kind"`
	FencingToken int64          `json:"fencingToken,string"`
	Holder       *contenderRow  `json:"holder"`
	WaiterCount  int            `json:"waiterCount"`
	Waiters      []contenderRow `json:"waiters"`
	// OtherHolders follow Holder.
	OtherHolders     []contenderRow `json:"otherHolders"`
	OtherHolderCount int            `json:"otherHolderCount"`
	WaitingItemCount int64          `json:"waitingItemCount"`
}

type contenderRow struct {
	Lease string   `json:"lease"`
	Value string   `json:"value"`
	Token int64    `json:"token,string"`
	Notes []string `json:"notes"`
}

func convertContenders(listing *lock.Listing, state *lock.State, keys []*mvccpb.KeyValue) []contenderRow {
	rows := make([]contenderRow, len(keys))
	for index, key := range keys {
		owner, notes := listing.DescribeContender(state, key)
		rows[index] = contenderRow{Lease: "none", Value: formatText(owner), Token: key.CreateRevision, Notes: notes}
		if key.Lease != 0 {
			rows[index].Lease = strconv.FormatInt(key.Lease, 16)
		}
	}
	return rows
}

// convertState names at most maxNamedCount waiters, and as many further holders.
func convertState(listing *lock.Listing, state *lock.State, maxNamedCount int) lockRow {
	row := lockRow{
		ID: formatLockID(state), Name: formatText(state.Name), Kind: state.Kind,
		FencingToken: state.Holder.GetCreateRevision(), WaiterCount: len(state.Waiters),
		Waiters:      convertContenders(listing, state, state.Waiters[:min(len(state.Waiters), maxNamedCount)]),
		OtherHolders: []contenderRow{}, WaitingItemCount: state.WaitingItemCount,
	}
	if state.Holder != nil {
		row.OtherHolderCount = len(state.Holders) - 1
		holders := convertContenders(listing, state, state.Holders[:1+min(row.OtherHolderCount, maxNamedCount)])
		row.Holder = &holders[0]
		row.OtherHolders = holders[1:]
	}
	return row
}

func formatLockID(state *lock.State) string { return strconv.FormatUint(xxh3.Hash(state.Name), 16) }

// serveLocks makes a linearizable read with the caller's credentials, so both the permission and the locks are current.
func (m *monitor) serveLocks(writer http.ResponseWriter, request *http.Request) {
	info := gateway.GetCallInfo(request)
	ctx, cancel := context.WithTimeout(rpc.WithCallInfo(request.Context(), info), lockQueryTimeout)
	defer cancel()
	var listing lock.Listing
	prefix, expandedID := request.URL.Query().Get("prefix"), request.URL.Query().Get("expand")
	err := m.Backend.Access.CheckRootAccess(info)
	if err == nil {
		listing, err = lock.ListLocks(ctx, m.LocalConn, prefix)
	}
	if err == nil {
		err = listing.AddQueueDepths(ctx, m.LocalConn, prefix)
	}
	if err != nil {
		writeError(writer, err)
		return
	}
	states := listing.States
	isExactMatch := func(state lock.State) bool {
		return string(state.Name) == prefix || string(state.Name) == strings.TrimSuffix(prefix, "/")
	}
	getRank := func(state lock.State) int {
		if isExactMatch(state) {
			return math.MaxInt
		}
		return len(state.Waiters) + int(state.WaitingItemCount)
	}
	slices.SortStableFunc(states, func(left, right lock.State) int { return getRank(right) - getRank(left) })
	result := uiLocks{LockCount: len(states), Locks: []lockRow{}}
	for _, state := range states[:min(len(states), maxTableRowCount)] {
		maxNamedCount := maxNamedWaiterCount
		if formatLockID(&state) == expandedID || isExactMatch(state) {
			maxNamedCount = math.MaxInt
		}
		result.Locks = append(result.Locks, convertState(&listing, &state, maxNamedCount))
	}
	gateway.WriteJSON(writer, http.StatusOK, result)
}
