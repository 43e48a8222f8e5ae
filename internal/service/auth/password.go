package auth

import (
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/crypto/bcrypt"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/internal/state/auth"
	"quorate/internal/transport/rpc"
)

const (
	maxCachedPasswords = 1 << 16
	// repeatedFailureDelay replaces bcrypt's time for a known wrong password, so that a client's retry loop stays slow.
	repeatedFailureDelay = 100 * time.Millisecond
)

// guessSource has the host of the connection, because a sender can report any origin.
type guessSource struct{ user, remoteHost string }

// passwordHasher runs bcrypt, which takes tens of milliseconds, on a quarter of the cores.
type passwordHasher struct {
	queue hashQueue

	// isMatchByDigest holds the outcome for a keyed digest of each (user, hash, password). etcd's client authenticates
	// for every new stream, so a fleet that reconnects, or has an outdated password, would otherwise occupy bcrypt for minutes.
	// digestKey never leaves this process.
	isMatchByDigest map[[sha256.Size]byte]bool
	digestKey       []byte
	// latestGuesses holds the digest of each source's latest new password. Until bcrypt has checked it, that source's
	// correct password waits in the queue too. Otherwise a guesser could cancel each call that is not answered at once.
	latestGuesses map[guessSource][sha256.Size]byte
	// guessesByToken holds the digest of a wrong password that came with a token. The proof of that token is ignored until
	// bcrypt has checked the password too, so a stolen token allows no faster guessing, and affects no other token.
	guessesByToken map[auth.Claims][sha256.Size]byte
	mutex          sync.Mutex
}

func newPasswordHasher(coreCount int) *passwordHasher {
	slotCount := max(int(hashSlotsPerCore*float64(coreCount)), 1)
	return &passwordHasher{
		queue:           hashQueue{slotCount: slotCount, freeSlotCount: slotCount},
		digestKey:       []byte(rand.Text()),
		isMatchByDigest: map[[sha256.Size]byte]bool{},
		latestGuesses:   map[guessSource][sha256.Size]byte{},
		guessesByToken:  map[auth.Claims][sha256.Size]byte{},
	}
}

func (h *passwordHasher) hashPassword(ctx context.Context, password string) (passwordHash []byte, err error) {
	err = h.queue.runQueued(ctx, "", func() (err error) {
		passwordHash, err = bcrypt.GenerateFromPassword([]byte(password), bcrypt.DefaultCost)
		return err
	})
	if errors.Is(err, bcrypt.ErrPasswordTooLong) {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	return passwordHash, err
}

// acceptsProof reports whether the password proof in a current token of user replaces checkPassword.
func (h *passwordHasher) acceptsProof(token auth.Claims, user *auth.User, password string, isMatch bool) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if guess, hasGuessed := h.guessesByToken[token]; hasGuessed {
		if _, isChecked := h.isMatchByDigest[guess]; !isChecked {
			return false
		}
		delete(h.guessesByToken, token)
	}
	if !isMatch {
		// A reset gains a guesser one guess per stolen token, and takes longer than a hash.
		if len(h.guessesByToken) == maxCachedPasswords {
			clear(h.guessesByToken)
		}
		h.guessesByToken[token] = h.computeDigest([]byte(user.Name), user.PasswordHash, []byte(password))
	}
	return isMatch
}

// checkPassword returns nil if password matches. An empty passwordHash matches nothing.
func (h *passwordHasher) checkPassword(ctx context.Context, user string, passwordHash []byte, password string) error {
	digest := h.computeDigest([]byte(user), passwordHash, []byte(password))
	if isMatch, isKnown := h.findOutcome(digest); isKnown && !isMatch {
		time.Sleep(repeatedFailureDelay)
		return rpctypes.ErrGRPCAuthFailed
	}
	source := guessSource{user: user, remoteHost: rpc.GetCallInfo(ctx).GetRemoteHost()}
	if len(passwordHash) > 0 && h.acceptsCachedPassword(source, digest) {
		return nil
	}
	return h.queue.runQueued(ctx, user, func() error {
		isMatch, isKnown := h.findOutcome(digest)
		if !isKnown {
			if len(passwordHash) == 0 {
				// The same work as a comparison, so that the response time does not reveal which users exist.
				_, _ = bcrypt.GenerateFromPassword(nil, bcrypt.DefaultCost)
			}
			isMatch = bcrypt.CompareHashAndPassword(passwordHash, []byte(password)) == nil
			h.storeOutcome(source, digest, isMatch)
		}
		if !isMatch {
			return rpctypes.ErrGRPCAuthFailed
		}
		return nil
	})
}

func (h *passwordHasher) computeDigest(parts ...[]byte) [sha256.Size]byte {
	signer := hmac.New(sha256.New, h.digestKey)
	for _, part := range parts {
		signer.Write(append(binary.AppendUvarint(nil, uint64(len(part))), part...))
	}
	return [sha256.Size]byte(signer.Sum(nil))
}

func (h *passwordHasher) findOutcome(digest [sha256.Size]byte) (isMatch, isKnown bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	isMatch, isKnown = h.isMatchByDigest[digest]
	return isMatch, isKnown
}

// acceptsCachedPassword reports whether digest is known to match, and source may learn that without the queue.
func (h *passwordHasher) acceptsCachedPassword(source guessSource, digest [sha256.Size]byte) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if latest, hasGuessed := h.latestGuesses[source]; hasGuessed {
		if _, isChecked := h.isMatchByDigest[latest]; !isChecked {
			return false
		}
	}
	isMatch := h.isMatchByDigest[digest]
	if !isMatch {
		if len(h.latestGuesses) == maxCachedPasswords {
			clear(h.latestGuesses)
		}
		h.latestGuesses[source] = digest
	}
	return isMatch
}

// storeOutcome follows a run of bcrypt, which lets source make one more guess without the queue.
func (h *passwordHasher) storeOutcome(source guessSource, digest [sha256.Size]byte, isMatch bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if len(h.isMatchByDigest) == maxCachedPasswords {
		clear(h.isMatchByDigest)
		clear(h.latestGuesses)
	}
	h.isMatchByDigest[digest] = isMatch
	delete(h.latestGuesses, source)
}
