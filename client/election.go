package client

import (
	"context"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"quorate/internal/service/lock/layout"
)

// Leader describes the leader of an election.
type Leader struct {
	Key, Value string
	Token      int64
}

// Campaign waits until this candidate leads the election name. An election is a lock whose key holds value, so Unlock resigns.
func (c *Client) Campaign(ctx context.Context, name, value string) (*Lock, error) {
	return c.acquireLock(ctx, name, value, true)
}

// Proclaim replaces the leader's value. Its errors are those of Commit.
func (l *Lock) Proclaim(ctx context.Context, value string) error {
	_, err := l.Commit(ctx, clientv3.OpPut(l.Key, value, clientv3.WithIgnoreLease()))
	return err
}

// GetLeader returns the first candidate of the election name, or ErrNoLeader if there is none or it still waits.
func (c *Client) GetLeader(ctx context.Context, name string) (Leader, error) {
	if name == "" {
		return Leader{}, errEmptyName
	}
	holder, _, err := layout.Name(name).FindHolder(ctx, c.rawKV)
	if err != nil {
		return Leader{}, rpctypes.Error(err)
	}
	if holder == nil {
		return Leader{}, ErrNoLeader
	}
	return Leader{Key: string(holder.Key), Value: string(holder.Value), Token: holder.CreateRevision}, nil
}
