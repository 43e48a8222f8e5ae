package lockcheck

import (
	"fmt"
	"slices"
	"strconv"

	pb "quorate/api/coordinationpb"
)

const (
	maxSubmitCopies = 4
	// maxWaitingItems keeps a queue near empty, so that both items and workers wait.
	maxWaitingItems = 4
)

// ListPrimitiveRuns returns the clients whose Record CheckPrimitives checks. The arguments are those of
// RunContenders and RunBreaks.
func ListPrimitiveRuns(canWait bool, lowestKey string) []func(*Client) {
	runContenders := func(c *Client) {
		c.usesPrimitives = true
		c.RunContenders(canWait)
	}
	return []func(*Client){
		runContenders, runContenders, runContenders, runContenders,
		(*Client).RunTryLocks,
		(*Client).RunClientKeys,
		func(c *Client) {
			c.Environment = slowEnvironment{c.Environment}
			c.RunBreaks(lowestKey)
		},
		(*Client).runSubmissions,
		(*Client).runArrivalsAndAdditions,
		(*Client).runArrivalsAndAdditions,
	}
}

// slowEnvironment has longer pauses. A broken group delays all its names for a TTL.
type slowEnvironment struct{ Environment }

// PauseClient implements Environment.
func (e slowEnvironment) PauseClient() bool {
	const pauseCount = 5
	for range pauseCount - 1 {
		e.Environment.PauseClient()
	}
	return e.Environment.PauseClient()
}

// DrawNames returns 1 to 3 distinct names, in any order.
func (c *Client) DrawNames() []string {
	names := c.Names.ListAll()
	c.Random.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	return names[:1+c.Random.IntN(nameCount-1)]
}

// DrawNameSet returns the names of an AcquireAny.
func (c *Client) DrawNameSet() []string {
	return c.Names.ListNameSet(c.Names.ListAll()[c.Random.IntN(nameCount-1)])
}

// CreateItem returns an item with a unique ID.
func (c *Client) CreateItem() *pb.Item {
	id := c.CreateValue()
	priority := c.Random.Int32N(3) - 1
	return &pb.Item{Id: id, Value: fmt.Append(slices.Clone(id), priorityLabel, priority), Priority: priority}
}

// CreateDelta returns a delta that is unique in the Record.
func (c *Client) CreateDelta() int64 {
	const maxClientCount = 100
	c.valueCount++
	return int64(c.valueCount*maxClientCount+c.ID) * (1 - 2*c.Random.Int64N(2))
}

// DrawParticipant returns a participant of the barrier, which other clients use too.
func (c *Client) DrawParticipant() []byte {
	return fmt.Append(nil, "participant", c.Random.IntN(ParticipantCount+1))
}

func (c *Client) drawQueue() string {
	if c.drawChance(0.25) {
		return c.Names.getUnprotectedQueue()
	}
	return c.Names.GetQueue()
}

func (s *session) acquirePrimitive() {
	switch choice := s.Random.IntN(100); {
	case choice < 40:
		s.claimJob(s.drawQueue(), s.drawChance(0.2))
	case choice < 55:
		s.acquireAnyName()
	default:
		s.acquireShares(s.DrawNames())
	}
}

// acquireShares sends Acquire for one name, and AcquireAll for several.
func (s *session) acquireShares(names []string) {
	weight := s.Random.Int64N(MaxWeight + 1)
	request := &pb.AcquireAllRequest{
		Lease: s.lease, Epoch: s.epoch, Value: []byte(FormatOwner(string(s.CreateValue()), weight)),
		OnlyIfFree: s.drawChance(0.2), ChecksLossRevision: s.drawChance(0.9),
	}
	for _, name := range names {
		resource := &pb.Resource{Name: []byte(name)}
		if capacity := s.Names.GetCapacity(name); weight > 0 {
			resource.Share = &pb.Share{Capacity: capacity, Weight: min(weight, capacity)}
		}
		request.Resources = append(request.Resources, resource)
	}
	if len(names) > 1 {
		var response pb.AcquireAllResponse
		if s.sendCommand(request, &response) && len(response.Contenders) > 0 {
			s.addIfCreated(names[0], response.Contenders[0], response.Header, nil)
		}
		return
	}
	single := &pb.AcquireRequest{
		Name: request.Resources[0].Name, Share: request.Resources[0].Share, Lease: s.lease, Epoch: s.epoch,
		Value: request.Value, OnlyIfFree: request.OnlyIfFree, ChecksLossRevision: request.ChecksLossRevision,
	}
	var response pb.AcquireResponse
	if s.sendCommand(single, &response) {
		s.addIfCreated(names[0], response.Contender, response.Header, nil)
	}
}

// addIfCreated ignores an existing contender, which may be known by another key of its group.
func (s *session) addIfCreated(name string, described *pb.Contender, header *pb.ResponseHeader, job *pb.Job) {
	if described.GetToken() >= header.Revision {
		s.addContender(name, described, job)
	}
}

func (s *session) acquireAnyName() {
	request := &pb.AcquireAnyRequest{
		Lease: s.lease, Epoch: s.epoch, Value: s.CreateValue(),
		OnlyIfFree: s.drawChance(0.2), ChecksLossRevision: s.drawChance(0.9),
	}
	for _, name := range s.DrawNameSet() {
		request.Names = append(request.Names, []byte(name))
	}
	var response pb.AcquireAnyResponse
	if s.sendCommand(request, &response) {
		s.addIfCreated(string(request.Names[0]), response.Contender, response.Header, nil)
	}
}

func (s *session) claimJob(queue string, isOnlyIfFree bool) {
	request := &pb.ClaimRequest{
		Name: []byte(queue), Lease: s.lease, Epoch: s.epoch, Value: s.CreateValue(),
		OnlyIfFree: isOnlyIfFree, ChecksLossRevision: s.drawChance(0.9),
	}
	var response pb.ClaimResponse
	if s.sendCommand(request, &response) {
		s.addIfCreated(queue, response.Contender, response.Header, response.Job)
	}
}

func (s *session) useWorker(worker *contender) {
	switch {
	case worker.job == nil && s.drawChance(0.8):
		s.verifyContenders()
	case worker.job == nil || s.drawChance(0.4):
		s.releasePrimitive(worker)
	default:
		s.completeJob(worker, s.drawChance(0.6))
	}
}

func (s *session) releasePrimitive(target *contender) {
	s.dropContender(target)
	s.sendCommand(&pb.ReleaseRequest{
		Key: target.key, Lease: s.lease, Epoch: s.epoch, Token: target.Token, IsUnused: target.Start == 0,
	}, &pb.ReleaseResponse{})
}

func (s *session) completeJob(worker *contender, claimsNext bool) {
	s.dropContender(worker)
	put := &pb.Operation_Put{
		Key:   []byte(s.Names.GetResultKey(string(worker.job.GetItem().GetId()))),
		Value: strconv.AppendInt(nil, worker.Token, 10),
	}
	request := &pb.CompleteRequest{
		Key: worker.key, Lease: s.lease, Epoch: s.epoch, Token: worker.Token,
		ItemRevision: worker.job.GetItemRevision(),
		Operations:   []*pb.Operation{{Request: &pb.Operation_RequestPut{RequestPut: put}}}, ClaimNext: claimsNext,
	}
	var response pb.CompleteResponse
	if s.sendCommand(request, &response) {
		s.addIfCreated(worker.Name, response.Contender, response.Header, response.Job)
	}
}

// runSubmissions also repeats acknowledged submissions, and preempts jobs.
func (c *Client) runSubmissions() {
	for c.PauseClient() {
		queue := []byte(c.drawQueue())
		var listing pb.ListQueuesResponse
		if c.sendCall(&pb.ListQueuesRequest{Prefix: queue}, &listing) != nil {
			continue
		}
		if c.drawChance(0.2) {
			c.preemptJob(queue)
		}
		if len(listing.Queues) > 0 && listing.Queues[0].WaitingItems >= maxWaitingItems {
			continue
		}
		request := &pb.SubmitRequest{Name: queue, MaxAttempts: MaxAttempts, SinceRevision: listing.Header.Revision}
		for range 1 + c.Random.IntN(3) {
			request.Items = append(request.Items, c.CreateItem())
		}
		for range maxSubmitCopies {
			if (c.sendCall(request, &pb.SubmitResponse{}) == nil && c.drawChance(0.5)) || !c.PauseClient() {
				break
			}
		}
	}
}

func (c *Client) preemptJob(queue []byte) {
	var listing pb.ListContendersResponse
	if c.sendCall(&pb.ListContendersRequest{Name: queue}, &listing) == nil && len(listing.Contenders) > 0 {
		// The outcome is among the events.
		_ = c.sendCall(&pb.BreakRequest{Name: queue, Token: listing.Contenders[0].Token}, &pb.BreakResponse{})
	}
}

func (c *Client) runArrivalsAndAdditions() {
	var generation uint64
	for c.PauseClient() {
		// The outcome is among the calls.
		_ = c.sendCall(&pb.AddRequest{Key: []byte(c.Names.GetCounter()), Delta: c.CreateDelta()}, &pb.AddResponse{})
		request := &pb.ArriveRequest{
			Name: []byte(c.Names.GetBarrier()), Generation: generation,
			Participant: c.DrawParticipant(), ParticipantCount: ParticipantCount,
		}
		if c.drawChance(0.1) {
			request.Generation = c.Random.Uint64N(generation + 3)
		}
		var response pb.ArriveResponse
		if c.sendCall(request, &response) == nil && response.IsOpen {
			generation = max(generation, request.Generation+1)
		}
	}
}

// DrainQueues completes jobs until no queue has an item or a worker. It must follow the end of
// all other clients and faults. CheckPrimitives reports what remains if PauseClient ends it first.
func (c *Client) DrainQueues() {
	s := &session{state: sessionEnded}
	for c.PauseClient() {
		switch {
		case s.state == sessionUnresolved:
			s.resolveOutcome()
		case s.state == sessionEnded:
			s = &session{Client: c, renewalTime: c.ReadClock()}
			if s.lease = c.GrantLease(); s.lease == 0 {
				s.state = sessionEnded
			}
		case s.ReadClock() > s.renewalTime+TTL/2:
			s.renewLease()
		case len(s.contenders) > 0:
			s.completeJob(s.contenders[0], false)
		default:
			var listing pb.ListQueuesResponse
			if c.sendCall(&pb.ListQueuesRequest{Prefix: []byte(c.Names)}, &listing) != nil {
				continue
			}
			if len(listing.Queues) == 0 {
				return
			}
			s.claimJob(string(listing.Queues[0].Name), true)
		}
	}
}
