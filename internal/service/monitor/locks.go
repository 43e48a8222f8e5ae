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
	IsQueued     bool           `json:"isQueued"`
	FencingToken int64          `json:"fencingToken,string"`
	Holder       *contenderRow  `json:"holder"`
	WaiterCount  int            `json:"waiterCount"`
	Waiters      []contenderRow `json:"waiters"`
	Notes        []string       `json:"notes"`
}

type contenderRow struct {
	Lease string `json:"lease"`
	Value string `json:"value"`
}

func convertContender(keyValue *mvccpb.KeyValue) contenderRow {
	row := contenderRow{Lease: "none", Value: formatText(keyValue.Value)}
	if keyValue.Lease != 0 {
		row.Lease = strconv.FormatInt(keyValue.Lease, 16)
	}
	return row
}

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
		return len(state.Waiters)
	}
	slices.SortStableFunc(states, func(left, right lock.State) int { return getRank(right) - getRank(left) })
	result := uiLocks{LockCount: len(states), Locks: []lockRow{}}
	for _, state := range states[:min(len(states), maxTableRowCount)] {
		row := lockRow{
			ID: strconv.FormatUint(xxh3.Hash(state.Name), 16), Name: formatText(state.Name), IsQueued: state.IsQueued, FencingToken: state.Holder.GetCreateRevision(),
			WaiterCount: len(state.Waiters), Waiters: []contenderRow{}, Notes: state.ListNotes(),
		}
		if state.Holder != nil {
			row.Holder = new(convertContender(state.Holder))
		}
		if row.ID != expandedID && !isExactMatch(state) {
			state.Waiters = state.Waiters[:min(len(state.Waiters), maxNamedWaiterCount)]
		}
		for _, waiter := range state.Waiters {
			row.Waiters = append(row.Waiters, convertContender(waiter))
		}
		result.Locks = append(result.Locks, row)
	}
	gateway.WriteJSON(writer, http.StatusOK, result)
}
