package api

import (
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"sync"
	"sync/atomic"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/crypto/bcrypt"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

const (
	maxQueuedHashes      = 4096
	maxVerifiedPasswords = 1 << 16
)

// passwordHasher runs bcrypt, which takes tens of milliseconds, on a bounded share of the processors.
type passwordHasher struct {
	slots       chan struct{}
	queuedCount atomic.Int64

	// verified holds a keyed digest of each (hash, password) pair that matched. etcd's client authenticates
	// for every new stream, so a fleet that reconnects would otherwise wait minutes for bcrypt.
	// A wrong password always pays for bcrypt. digestKey never leaves this process.
	digestKey []byte
	mutex     sync.Mutex
	verified  map[[sha256.Size]byte]struct{}
}

func newPasswordHasher(coreCount int) *passwordHasher {
	return &passwordHasher{
		slots:     make(chan struct{}, max(coreCount/4, 1)),
		digestKey: []byte(rand.Text()),
		verified:  map[[sha256.Size]byte]struct{}{},
	}
}

func (h *passwordHasher) runLimited(ctx context.Context, work func() error) error {
	defer h.queuedCount.Add(-1)
	if h.queuedCount.Add(1) > maxQueuedHashes {
		return rpctypes.ErrGRPCRequestTooManyRequests
	}
	select {
	case h.slots <- struct{}{}:
		defer func() { <-h.slots }()
		return work()
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (h *passwordHasher) hashPassword(ctx context.Context, password string) (passwordHash []byte, err error) {
	err = h.runLimited(ctx, func() (err error) {
		passwordHash, err = bcrypt.GenerateFromPassword([]byte(password), bcrypt.DefaultCost)
		return err
	})
	if errors.Is(err, bcrypt.ErrPasswordTooLong) {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	return passwordHash, err
}

// checkPassword returns nil if password matches. An empty passwordHash matches nothing.
func (h *passwordHasher) checkPassword(ctx context.Context, passwordHash []byte, password string) error {
	digest := h.computeDigest(passwordHash, password)
	if h.isVerified(digest) {
		return nil
	}
	return h.runLimited(ctx, func() error {
		if h.isVerified(digest) {
			return nil
		}
		if len(passwordHash) == 0 {
			// The same work as a comparison, so that the response time does not reveal which users exist.
			_, _ = bcrypt.GenerateFromPassword(nil, bcrypt.DefaultCost)
		}
		if bcrypt.CompareHashAndPassword(passwordHash, []byte(password)) != nil {
			return rpctypes.ErrGRPCAuthFailed
		}
		h.mutex.Lock()
		defer h.mutex.Unlock()
		if len(h.verified) == maxVerifiedPasswords {
			clear(h.verified)
		}
		h.verified[digest] = struct{}{}
		return nil
	})
}

func (h *passwordHasher) computeDigest(passwordHash []byte, password string) [sha256.Size]byte {
	signer := hmac.New(sha256.New, h.digestKey)
	signer.Write(append(append(binary.AppendUvarint(nil, uint64(len(passwordHash))), passwordHash...), password...))
	return [sha256.Size]byte(signer.Sum(nil))
}

func (h *passwordHasher) isVerified(digest [sha256.Size]byte) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	_, isVerified := h.verified[digest]
	return isVerified
}
