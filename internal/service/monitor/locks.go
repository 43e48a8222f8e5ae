package monitor

import (
	"context"
	"math"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"quorate/internal/service/gateway"
	"quorate/internal/service/lock"
	"quorate/internal/transport/rpc"
	"quorate/internal/transport/wire"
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
	Holder       contenderRow   `json:"holder"`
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

// listLocks returns the locks that have a key with prefix. It reads from prefix's last slash,
// because prefix may end inside a contender's key, and a part of a queue does not show its holder.
func (m *monitor) listLocks(ctx context.Context, prefix string) ([]lock.State, error) {
	parent := prefix[:strings.LastIndexByte(prefix, '/')+1]
	request := &pb.RangeRequest{Key: []byte(max(parent, "\x00")), RangeEnd: []byte(clientv3.GetPrefixRangeEnd(parent))}
	var response pb.RangeResponse
	err := m.LocalConn.Invoke(ctx, wire.ListLeasedKeysMethod, request, &response, grpc.MaxCallRecvMsgSize(math.MaxInt32))
	hasPrefix := func(keyValue *mvccpb.KeyValue) bool { return strings.HasPrefix(string(keyValue.Key), prefix) }
	return slices.DeleteFunc(lock.GroupKeys(response.Kvs), func(state lock.State) bool {
		return !hasPrefix(state.Holder) && !slices.ContainsFunc(state.Waiters, hasPrefix)
	}), err
}

// serveLocks makes a linearizable read with the caller's credentials, so both the permission and the locks are current.
func (m *monitor) serveLocks(writer http.ResponseWriter, request *http.Request) {
	info := gateway.GetCallInfo(request)
	ctx, cancel := context.WithTimeout(rpc.WithCallInfo(request.Context(), info), lockQueryTimeout)
	defer cancel()
	var states []lock.State
	err := m.Backend.CheckRootAccess(info)
	if err == nil {
		states, err = m.listLocks(ctx, request.URL.Query().Get("prefix"))
	}
	if err != nil {
		writeError(writer, err)
		return
	}
	slices.SortStableFunc(states, func(left, right lock.State) int { return len(right.Waiters) - len(left.Waiters) })
	result := uiLocks{LockCount: len(states), Locks: []lockRow{}}
	for _, state := range states[:min(len(states), maxTableRowCount)] {
		row := lockRow{
			Name: formatText(state.Name), IsQueued: state.IsQueued, FencingToken: state.Holder.CreateRevision,
			Holder: convertContender(state.Holder), WaiterCount: len(state.Waiters), Waiters: []contenderRow{},
		}
		for _, waiter := range state.Waiters[:min(len(state.Waiters), maxNamedWaiterCount)] {
			row.Waiters = append(row.Waiters, convertContender(waiter))
		}
		result.Locks = append(result.Locks, row)
	}
	gateway.WriteJSON(writer, http.StatusOK, result)
}
