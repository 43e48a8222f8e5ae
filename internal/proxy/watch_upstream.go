package proxy

import (
	"context"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/internal/service/watch"
	"quorate/internal/state/auth"
	"quorate/internal/transport/rpc"
	"quorate/internal/transport/wire"
)

// watchUpstream is the view that watches have of the proxy.
type watchUpstream struct{ proxy *Proxy }

// OpenStream returns nil while there is no upstream.
func (u watchUpstream) OpenStream(batch *rpc.Batch, method *rpc.Method, receiver rpc.Receiver) rpc.ClientStream {
	l := u.proxy.getPrimaryRoute().acquireLink()
	if l == nil {
		return nil
	}
	defer l.releaseReference()
	return l.openStream(batch, method, receiver)
}

func (u watchUpstream) GetToken(info rpc.CallInfo) string { return u.proxy.getToken(info) }

func (u watchUpstream) CheckAvailability(info rpc.CallInfo) error {
	return u.proxy.checkAvailability(requiresLeader(info))
}

func (p *Proxy) registerWatches(router *rpc.Router) {
	p.upstream = watchUpstream{p}
	p.watches = &watchService{
		proxy:         p,
		subscriptions: map[identity]*subscription{},
		history:       historyBudget{maxBytes: p.options.HistoryBytes},
		backfills:     backfillPool{proxy: p, waitingSources: map[*rangeSource]struct{}{}},
	}
	p.hub = watch.NewHub(p.watches, watch.Options{
		StallTimeout:       p.options.StallTimeout,
		ProgressInterval:   p.options.ProgressInterval,
		IntervalPerWatcher: time.Millisecond,
		MaxInterval:        50 * time.Millisecond,
		SharesProcessor:    true,
		CheckInterval:      taskInterval,
		Logger:             p.options.Logger,
	})
	router.HandleStream(pb.Watch_Watch_FullMethodName, p.hub.AcceptStream)
}

// moveWatches is called when the primary route has a new link.
func (p *Proxy) moveWatches() { p.hub.Post(p.watches.moveSubscriptions) }

const taskInterval = time.Second

func (p *Proxy) runWatches(ctx context.Context) {
	go p.hub.Run(ctx)
	for sleepFor(ctx, taskInterval) {
		p.hub.Post(p.watches.runPeriodicTasks)
	}
}

func (u watchUpstream) acquireLink() *link { return u.proxy.getPrimaryRoute().acquireLink() }

type identity struct {
	token     string
	isExpired bool
}

func (u watchUpstream) getIdentity(info rpc.CallInfo) identity {
	token := u.GetToken(info)
	return identity{token, auth.IsTokenExpired(token, u.proxy.status.Load().LogTime)}
}

func (i identity) newMethod(path string, metadataPairs ...string) *rpc.Method {
	return rpc.NewMethod(path, append(metadataPairs, wire.ProxiedMetadataKey, "true", rpctypes.TokenFieldNameGRPC, i.token)...)
}

// isTransient reports whether the same request may succeed on a new stream.
func isTransient(err error) bool {
	code := status.Code(err)
	return code == codes.Unavailable || code == codes.Canceled || code == codes.ResourceExhausted
}
