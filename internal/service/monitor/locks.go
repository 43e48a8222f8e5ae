package monitor

import (
	"context"
	"net/http"
	"slices"
	"strconv"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"quorate/internal/service/gateway"
	"quorate/internal/service/lock"
	"quorate/internal/transport/rpc"
)

const (
	lockQueryTimeout    = 3 * time.Second
	maxNamedWaiterCount = 5
)

type uiLocks struct {
	LockCount int       `json:"lockCount"`
	Locks     []lockRow `json:"locks"`
}

type lockRow struct {
	Name         string         `json:"name"`
	IsQueued     bool           `json:"isQueued"`
	FencingToken int64          `json:"fencingToken,string"`
	Holder       *contenderRow  `json:"holder"`
	WaiterCount  int            `json:"waiterCount"`
	Waiters      []contenderRow `json:"waiters"`
}

type contenderRow struct {
	Lease string `json:"lease"`
	Value string `json:"value"`
}

func convertContender(keyValue *mvccpb.KeyValue) contenderRow {
	return contenderRow{Lease: strconv.FormatInt(keyValue.Lease, 16), Value: formatText(keyValue.Value)}
}

// serveLocks makes a linearizable read with the caller's credentials, so both the permission and the locks are current.
func (m *monitor) serveLocks(writer http.ResponseWriter, request *http.Request) {
	info := gateway.GetCallInfo(request)
	ctx, cancel := context.WithTimeout(rpc.WithCallInfo(request.Context(), info), lockQueryTimeout)
	defer cancel()
	var listing lock.Listing
	err := m.Backend.CheckRootAccess(info)
	if err == nil {
		listing, err = lock.ListLocks(ctx, m.LocalConn, request.URL.Query().Get("prefix"))
	}
	if err != nil {
		writeError(writer, err)
		return
	}
	states := listing.States
	slices.SortStableFunc(states, func(left, right lock.State) int { return len(right.Waiters) - len(left.Waiters) })
	result := uiLocks{LockCount: len(states), Locks: []lockRow{}}
	for _, state := range states[:min(len(states), maxTableRowCount)] {
		row := lockRow{
			Name: formatText(state.Name), IsQueued: state.IsQueued, FencingToken: state.Holder.GetCreateRevision(),
			WaiterCount: len(state.Waiters), Waiters: []contenderRow{},
		}
		if state.Holder != nil {
			row.Holder = new(convertContender(state.Holder))
		}
		for _, waiter := range state.Waiters[:min(len(state.Waiters), maxNamedWaiterCount)] {
			row.Waiters = append(row.Waiters, convertContender(waiter))
		}
		result.Locks = append(result.Locks, row)
	}
	gateway.WriteJSON(writer, http.StatusOK, result)
}
