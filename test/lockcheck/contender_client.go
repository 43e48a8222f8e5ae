package lockcheck

import (
	"bytes"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	pb "quorate/api/coordinationpb"
)

// session is a lease with the contenders of several names. It follows docs/locks.md, not package client.
type session struct {
	*Client
	lease int64
	epoch uint64
	// renewalTime is the send time of the last acknowledged renewal or grant.
	renewalTime time.Duration
	state       sessionState
	contenders  []*contender
}

type sessionState int

const (
	sessionReady sessionState = iota
	// sessionUnresolved follows a command with an unknown outcome.
	sessionUnresolved
	sessionEnded
)

type contender struct {
	// Hold has the Start 0 until the client knows of the grant.
	Hold
	key              []byte
	verifiedRevision int64
	deadline         time.Duration
	// isMarked makes the holder work on until its deadline, instead of releasing the lock.
	isMarked bool
	// job is nil, except for a worker whose claim the client has seen.
	job *pb.Job
}

// RunContenders sends every command of the Coordination service, on two leases at a time.
// It calls Wait only if canWait.
func (c *Client) RunContenders(canWait bool) {
	sessions := [2]*session{{state: sessionEnded}, {state: sessionEnded}}
	for c.PauseClient() {
		index := c.Random.IntN(len(sessions))
		if s := sessions[index]; s.state != sessionEnded {
			s.sendNextCall(sessions[1-index], canWait)
			continue
		}
		sendTime := c.ReadClock()
		if lease := c.GrantLease(); lease != 0 {
			sessions[index] = &session{Client: c, lease: lease, renewalTime: sendTime}
		}
	}
	for _, s := range sessions {
		s.abandonLease()
	}
}

func (s *session) sendNextCall(other *session, canWait bool) {
	choice := s.Random.IntN(100)
	switch {
	case s.state == sessionUnresolved:
		s.resolveOutcome()
	case choice == 0 && s.drawChance(0.3):
		s.abandonLease()
	case choice < 10 || s.ReadClock() > s.renewalTime+TTL/4:
		s.renewLease()
	case (choice < 25 || len(s.contenders) == 0) && s.usesPrimitives:
		s.acquirePrimitive()
	case choice < 25 || len(s.contenders) == 0:
		s.acquireLock()
	default:
		s.useContender(s.contenders[s.Random.IntN(len(s.contenders))], other, canWait)
	}
}

func (s *session) useContender(target *contender, other *session, canWait bool) {
	switch choice := s.Random.IntN(100); {
	case target.isMarked && s.usesPrimitives && choice < 30:
		s.releasePrimitive(target)
	case target.isMarked:
		s.verifyContenders()
	case choice < 8 && other.state == sessionReady:
		s.transferContender(target, other)
	case target.Form == formWorker && choice < 90:
		s.useWorker(target)
	case choice < 16:
		request := &pb.ProclaimRequest{
			Key: target.key, Lease: s.lease, Epoch: s.epoch, Token: target.Token, Value: s.CreateValue(),
		}
		if s.sendCommand(request, &pb.ProclaimResponse{}) {
			s.recordGrant(target)
		}
	case choice < 30 || (target.Start != 0 && choice < 85):
		s.dropContender(target)
		s.releaseContender(target.key, target.Token)
	case target.Start != 0:
		s.WriteFencedKey(string(target.key), target.Token)
	case canWait && choice < 70:
		if s.sendCall(&pb.WaitRequest{Key: target.key, Token: target.Token}, &pb.WaitResponse{}) == nil {
			s.recordGrant(target)
		}
	default:
		s.verifyContenders()
	}
}

// sendCommand reports whether request is acknowledged.
func (s *session) sendCommand(request, response proto.Message) bool {
	err := s.sendCall(request, response)
	if err != nil && pb.GetFailure(err) == nil {
		s.state = sessionUnresolved
	}
	return err == nil
}

func (s *session) acquireLock() {
	name := s.DrawName()
	request := &pb.AcquireRequest{
		Name: []byte(name), Lease: s.lease, Epoch: s.epoch, Value: s.CreateValue(),
		OnlyIfFree: s.drawChance(0.2), ChecksLossRevision: s.drawChance(0.9),
	}
	var response pb.AcquireResponse
	if s.sendCommand(request, &response) && response.Contender.GetToken() == response.Header.Revision {
		s.addContender(name, response.Contender, nil)
	}
}

// addContender takes a contender that the last command has created or returned unchanged.
func (s *session) addContender(name string, described *pb.Contender, job *pb.Job) {
	token := described.Token
	if slices.ContainsFunc(s.contenders, func(known *contender) bool { return known.Token == token }) {
		return
	}
	created := &contender{
		Hold: Hold{Name: name, Form: described.Form, Token: token},
		key:  described.Key, verifiedRevision: token, deadline: s.renewalTime + TTL, job: job,
	}
	s.contenders = append(s.contenders, created)
	if described.State == stateGranted {
		s.recordGrant(created)
	}
}

func (s *session) recordGrant(granted *contender) {
	if granted.Start == 0 {
		granted.Start = s.ReadClock()
	}
}

func (s *session) removeContender(removed *contender) {
	s.contenders = slices.DeleteFunc(s.contenders, func(known *contender) bool { return known == removed })
}

// dropContender stops the work under a contender, which the client then no longer waits for.
func (s *session) dropContender(dropped *contender) {
	s.removeContender(dropped)
	if dropped.Start != 0 {
		s.RecordHold(dropped.Hold, dropped.deadline)
	}
}

func (s *session) releaseContender(key []byte, token int64) {
	s.sendCommand(&pb.ReleaseRequest{Key: key, Lease: s.lease, Epoch: s.epoch, Token: token}, &pb.ReleaseResponse{})
}

func (s *session) transferContender(target *contender, destination *session) {
	target.deadline = min(target.deadline, destination.renewalTime+TTL)
	request := &pb.TransferRequest{
		Key: target.key, Lease: s.lease, Epoch: s.epoch, Token: target.Token, NewLease: destination.lease,
	}
	var response pb.TransferResponse
	if s.sendCommand(request, &response) {
		target.verifiedRevision = response.Header.Revision
		s.removeContender(target)
		destination.contenders = append(destination.contenders, target)
	} else if s.state == sessionUnresolved {
		// The next listing of either lease releases it.
		s.dropContender(target)
	}
}

func (s *session) renewLease() {
	sendTime := s.ReadClock()
	var response pb.RenewResponse
	if s.sendCall(&pb.RenewRequest{Lease: s.lease}, &response) != nil {
		return
	}
	if response.TtlSeconds == 0 {
		s.abandonLease()
		return
	}
	s.renewalTime = sendTime
	needsListing := false
	for _, known := range s.contenders {
		if response.LossRevision > 0 && response.LossRevision <= known.verifiedRevision {
			known.deadline = sendTime + TTL
		} else {
			needsListing = true
		}
	}
	if needsListing {
		s.verifyContenders()
	}
}

func (s *session) resolveOutcome() {
	s.epoch++
	err := s.sendCall(&pb.RaiseEpochRequest{Lease: s.lease, Epoch: s.epoch}, &pb.RaiseEpochResponse{})
	if pb.GetFailure(err).GetReason() == pb.Failure_REASON_LEASE_ENDED {
		s.abandonLease()
	} else if err == nil {
		s.state = sessionReady
		if !s.verifyContenders() {
			s.state = sessionUnresolved
		}
	}
}

// verifyContenders updates the contenders from a listing, and releases those that the client does not know.
// A marked holder goes on working, but its deadline stays.
func (s *session) verifyContenders() (isListed bool) {
	var response pb.ListContendersResponse
	if s.sendCall(&pb.ListContendersRequest{Lease: s.lease}, &response) != nil {
		return false
	}
	unknown := slices.Clone(response.Contenders)
	for _, known := range slices.Clone(s.contenders) {
		index := slices.IndexFunc(unknown, func(listed *pb.Contender) bool { return listed.Token == known.Token })
		if index < 0 {
			s.dropContender(known)
			continue
		}
		listed := unknown[index]
		if listed.State == stateGranted {
			s.recordGrant(known)
			known.job = decodeJob(listed.Form, listed.Value)
		}
		known.isMarked = listed.State == stateBroken
		if !known.isMarked {
			known.verifiedRevision = response.Header.Revision
			known.deadline = s.renewalTime + TTL
		}
		unknown = slices.DeleteFunc(unknown, func(other *pb.Contender) bool {
			isGrantedName := listed.Form == formAnyWaiter && bytes.Equal(other.Name, listed.Value)
			return other.Token == listed.Token || isGrantedName
		})
	}
	for _, listed := range unknown {
		s.releaseContender(listed.Key, listed.Token)
	}
	return true
}

// abandonLease lets the lease expire. Its holders work until their deadlines.
func (s *session) abandonLease() {
	s.state = sessionEnded
	for _, known := range s.contenders {
		if known.Start != 0 {
			known.End = known.deadline
			s.UpdateRecord(func(record *Record) { record.Holds = append(record.Holds, known.Hold) })
		}
	}
	s.contenders = nil
}
