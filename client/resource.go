package client

import (
	"context"
	"fmt"

	"quorate/api/coordinationpb"
)

// Resource is a lock, a shared lock or a part of a semaphore. With only a Name, it is an exclusive lock.
type Resource struct {
	Name     string
	IsShared bool
	// Capacity makes Name a semaphore, of which this takes Weight. A Weight of 0 means 1.
	Capacity, Weight int64
}

func (r Resource) buildShare() (*coordinationpb.Share, error) {
	switch {
	case r.Capacity < 0 || r.Weight < 0 || r.Weight > r.Capacity:
		return nil, newWeightError(r.Name, r.Capacity, r.Weight)
	case r.IsShared && r.Capacity > 0:
		return nil, fmt.Errorf("%q has both IsShared and Capacity, expected a shared lock or a semaphore", r.Name)
	case r.IsShared || r.Capacity > 0:
		return &coordinationpb.Share{Capacity: r.Capacity, Weight: r.Weight}, nil
	default:
		return nil, nil
	}
}

func newWeightError(name string, capacity, weight int64) error {
	return fmt.Errorf("semaphore %q has capacity %d and weight %d, expected 1 <= weight <= capacity",
		name, capacity, weight)
}

// Lock waits for the lock name, in order of arrival. ctx limits only the wait. After an error, the lock is not held.
func (c *Client) Lock(ctx context.Context, name string) (*Lock, error) {
	return c.Acquire(ctx, Resource{Name: name})
}

// TryLock returns ErrLocked instead of waiting.
func (c *Client) TryLock(ctx context.Context, name string) (*Lock, error) {
	return c.TryAcquire(ctx, Resource{Name: name})
}

// LockShared is Lock for a reader: it excludes only exclusive holders, and waits behind earlier ones.
func (c *Client) LockShared(ctx context.Context, name string) (*Lock, error) {
	return c.Acquire(ctx, Resource{Name: name, IsShared: true})
}

// TryLockShared returns ErrLocked instead of waiting.
func (c *Client) TryLockShared(ctx context.Context, name string) (*Lock, error) {
	return c.TryAcquire(ctx, Resource{Name: name, IsShared: true})
}

// LockAll is Acquire for exclusive locks.
func (c *Client) LockAll(ctx context.Context, names ...string) (*Lock, error) {
	return c.Acquire(ctx, listExclusiveResources(names)...)
}

// TryLockAll returns ErrLocked instead of waiting.
func (c *Client) TryLockAll(ctx context.Context, names ...string) (*Lock, error) {
	return c.TryAcquire(ctx, listExclusiveResources(names)...)
}

func listExclusiveResources(names []string) []Resource {
	resources := make([]Resource, len(names))
	for index, name := range names {
		resources[index].Name = name
	}
	return resources
}

// Acquire waits for up to 128 resources at once, which cannot deadlock in any order. They are one Lock with one token:
// Commit is fenced by all of them, and the loss of one ends all. ctx limits only the wait.
func (c *Client) Acquire(ctx context.Context, resources ...Resource) (*Lock, error) {
	return c.acquireResources(ctx, resources, c.owner, true)
}

// TryAcquire returns ErrLocked instead of waiting.
func (c *Client) TryAcquire(ctx context.Context, resources ...Resource) (*Lock, error) {
	return c.acquireResources(ctx, resources, c.owner, false)
}

func (c *Client) acquireResources(
	ctx context.Context, resources []Resource, value string, shouldWait bool,
) (*Lock, error) {
	request := acquisition{form: formLock, shouldWait: shouldWait}
	var encoded []*coordinationpb.Resource
	for _, resource := range resources {
		share, err := resource.buildShare()
		if err != nil {
			return nil, err
		}
		request.names = append(request.names, resource.Name)
		encoded = append(encoded, &coordinationpb.Resource{Name: []byte(resource.Name), Share: share})
	}
	request.send = func(
		ctx context.Context, stub coordinationpb.CoordinationClient, leaseID int64, epoch uint64,
	) (enrollment, error) {
		if len(encoded) == 1 {
			response, err := stub.Acquire(ctx, &coordinationpb.AcquireRequest{
				Name: encoded[0].Name, Share: encoded[0].Share, Lease: leaseID, Epoch: epoch, Value: []byte(value),
				OnlyIfFree: !shouldWait, ChecksLossRevision: true,
			})
			return enrollment{revision: response.GetHeader().GetRevision(), contender: response.GetContender()}, err
		}
		response, err := stub.AcquireAll(ctx, &coordinationpb.AcquireAllRequest{
			Resources: encoded, Lease: leaseID, Epoch: epoch, Value: []byte(value),
			OnlyIfFree: !shouldWait, ChecksLossRevision: true,
		})
		if len(response.GetContenders()) == 0 {
			return enrollment{}, err
		}
		return enrollment{revision: response.Header.GetRevision(), contender: response.Contenders[0]}, err
	}
	return c.acquireLock(ctx, request, nil)
}

// Semaphore admits holders in order of arrival while their weights fit its capacity.
type Semaphore struct {
	client   *Client
	name     string
	capacity int64
}

// Semaphore makes no request. All users of name must state the same capacity, or get ErrDefinitionMismatch.
func (c *Client) Semaphore(name string, capacity int64) Semaphore {
	return Semaphore{client: c, name: name, capacity: capacity}
}

// Acquire is Client.Lock for weight units of the semaphore. Unlock returns them.
func (s Semaphore) Acquire(ctx context.Context, weight int64) (*Lock, error) {
	return s.acquireWeight(ctx, weight, true)
}

// TryAcquire returns ErrLocked instead of waiting.
func (s Semaphore) TryAcquire(ctx context.Context, weight int64) (*Lock, error) {
	return s.acquireWeight(ctx, weight, false)
}

func (s Semaphore) acquireWeight(ctx context.Context, weight int64, shouldWait bool) (*Lock, error) {
	if weight < 1 {
		return nil, newWeightError(s.name, s.capacity, weight)
	}
	resources := []Resource{{Name: s.name, Capacity: s.capacity, Weight: weight}}
	return s.client.acquireResources(ctx, resources, s.client.owner, shouldWait)
}
