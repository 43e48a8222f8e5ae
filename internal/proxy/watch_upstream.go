package proxy

import (
	"cmp"
	"strings"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"quorate/internal/proxy/feed"
	"quorate/internal/service/watch"
	"quorate/internal/transport/rpc"
	"quorate/internal/wire"
)

// watchUpstream implements feed.Upstream.
type watchUpstream struct{ proxy *Proxy }

// OpenStream returns nil while there is no upstream.
func (u watchUpstream) OpenStream(flushQueue *rpc.FlushQueue, method *rpc.Method, receiver rpc.Receiver) rpc.ClientStream {
	l := u.proxy.acquireFeedLink()
	if l == nil {
		return nil
	}
	defer l.releaseReference()
	return l.openStream(flushQueue, method, receiver)
}

func (u watchUpstream) GetToken(info rpc.CallInfo) string { return u.proxy.getToken(info) }

func (u watchUpstream) RenewOverdueToken(info rpc.CallInfo) bool {
	return u.proxy.identity.isLentTo(info) && u.proxy.identity.requestOverdueRenewal()
}

func (u watchUpstream) RenewToken(flushQueue *rpc.FlushQueue, info rpc.CallInfo, token, refusal string, replacementCount *int, retry rpc.FlusherFunc) bool {
	// A feed reports only the text of an error.
	for _, err := range []error{rpctypes.ErrGRPCInvalidAuthToken, rpctypes.ErrGRPCUserEmpty} {
		if strings.HasSuffix(refusal, rpctypes.ErrorDesc(err)) {
			return u.proxy.renewToken(flushQueue, info, token, err, replacementCount, retry)
		}
	}
	return false
}

func (u watchUpstream) GetHeader() wire.Header {
	return u.proxy.term.raiseTerm(u.proxy.status.Load().Header)
}

func (u watchUpstream) CheckAvailability(info rpc.CallInfo) error {
	err := u.proxy.checkAvailability(rpc.RequiresLeader(info))
	if err != nil {
		err = watch.OutageError{Cause: err}
	}
	return cmp.Or(u.proxy.checkCluster(info, 0), u.proxy.identity.checkStream(info), err)
}

func (p *Proxy) registerWatches(router *rpc.Router) {
	options := &p.options
	p.watches = feed.New(watchUpstream{p}, feed.Options{
		HistoryBytes:        options.HistoryBytes,
		DisablesCompression: options.DisablesCompression,
		Watch: watch.Options{
			StallTimeout: options.StallTimeout, ProgressInterval: options.ProgressInterval, Budget: options.OutputBudget, Logger: options.Logger,
		},
	})
	p.watches.Hub.Register(router)
}
