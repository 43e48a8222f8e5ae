package lock

import (
	"cmp"
	"context"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/emptypb"

	"quorate/internal/kv/outcome"
	"quorate/internal/transport/rpc"
	"quorate/internal/wire"
)

const (
	// shortCallDuration exempts short calls from token renewals and from watchAccess.
	shortCallDuration = 250 * time.Millisecond
	// maxTokenCheckInterval bounds the time for which an unused tokenKeeper stays in memory.
	maxTokenCheckInterval = time.Minute
)

// tokenKeepers has a tokenKeeper for each auth token of the waiting calls of a connection.
type tokenKeepers struct {
	mutex   sync.Mutex
	keepers map[tokenKey]*tokenKeeper
}

type tokenKey struct {
	connectionID uint64
	token        string
}

// tokenKeeper uses an auth token regularly, so that it does not expire while a call waits. It stays until its next
// renewal is due, so that successive calls share their renewals. A revocation ends a call through its watch.
type tokenKeeper struct {
	key  tokenKey
	info rpc.CallInfo
	// tokenKeepers.mutex guards callCount.
	callCount int
}

// retainToken keeps the token of info alive until releaseToken. It returns nil if there is none. info must be
// immutable.
func (s *Service) retainToken(info rpc.CallInfo) *tokenKeeper {
	token := cmp.Or(info.GetMetadata(rpctypes.TokenFieldNameGRPC), info.GetMetadata(rpctypes.TokenFieldNameSwagger))
	if token == "" {
		return nil
	}
	key := tokenKey{info.GetConnectionID(), token}
	s.tokens.mutex.Lock()
	defer s.tokens.mutex.Unlock()
	keeper := s.tokens.keepers[key]
	if keeper == nil {
		keeper = &tokenKeeper{key: key, info: info}
		s.tokens.keepers[key] = keeper
		time.AfterFunc(shortCallDuration, func() { s.renewToken(keeper) })
	}
	keeper.callCount++
	return keeper
}

func (s *Service) releaseToken(keeper *tokenKeeper) {
	if keeper != nil {
		s.tokens.mutex.Lock()
		defer s.tokens.mutex.Unlock()
		keeper.callCount--
	}
}

func (k *tokenKeepers) removeIfUnused(keeper *tokenKeeper) (isRemoved bool) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if keeper.callCount == 0 {
		delete(k.keepers, keeper.key)
	}
	return keeper.callCount == 0
}

func (s *Service) renewToken(keeper *tokenKeeper) {
	if s.tokens.removeIfUnused(keeper) {
		return
	}
	var lifetime durationpb.Duration
	ctx := rpc.WithCallInfo(context.Background(), keeper.info)
	err := s.conn.Invoke(ctx, wire.RenewTokenMethod, &emptypb.Empty{}, &lifetime)
	delay := min(max(lifetime.AsDuration()/4, shortCallDuration), maxTokenCheckInterval)
	if !outcome.IsTransient(err) && lifetime.AsDuration() == 0 {
		delay = maxTokenCheckInterval
	}
	time.AfterFunc(delay, func() { s.renewToken(keeper) })
}
