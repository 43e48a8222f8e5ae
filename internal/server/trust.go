package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"time"

	"quorate/internal/replica"
	"quorate/internal/storage/datadir"
	"quorate/internal/storage/vfs"
	"quorate/internal/storage/wal"
)

// A running replica has a Unix socket beside its witness, which only its own user can open.
// A client sends trustRequest, and the replica answers with trustResponse or the text of an error.
const (
	trustSocketSuffix = ".sock"
	trustRequest      = "trust-disk"
	trustResponse     = "trusted"
	trustTimeout      = 10 * time.Second
)

// TrustDisk declares that the data directory of a stopped or waiting replica is current.
// A waiting replica writes the audit line itself; for a stopped one, logger receives it.
func TrustDisk(dataDirectory string, logger *slog.Logger) error {
	directory, err := datadir.Open(dataDirectory)
	if errors.Is(err, vfs.ErrLocked) {
		return sendTrustRequest(dataDirectory)
	}
	if err != nil {
		return err
	}
	defer directory.Close()
	witness, err := wal.ReopenWitness(dataDirectory)
	if err != nil {
		return err
	}
	identity, err := directory.LoadIdentity()
	if err != nil {
		return err
	}
	if err = replica.TrustDisk(vfs.OS, dataDirectory, identity, witness); err == nil {
		logDiskTrust(logger, dataDirectory)
	}
	return err
}

// logDiskTrust names this process's user as the caller, because TrustDisk refuses every other.
func logDiskTrust(logger *slog.Logger, dataDirectory string) {
	logger.Warn("audit", "action", "recover.trustDisk", "uid", os.Geteuid(), "dataDirectory", dataDirectory)
}

func sendTrustRequest(dataDirectory string) error {
	witnessPath, err := wal.FindWitnessPath(dataDirectory)
	if err != nil {
		return err
	}
	conn, err := net.Dial("unix", witnessPath+trustSocketSuffix)
	if err != nil {
		return fmt.Errorf("the process that has locked %s accepts no request; it may be loading its data: %w", dataDirectory, err)
	}
	defer conn.Close()
	defer time.AfterFunc(trustTimeout, func() { conn.Close() }).Stop()
	_, writeErr := io.WriteString(conn, trustRequest)
	response, readErr := io.ReadAll(conn)
	if err := cmp.Or(writeErr, readErr); err != nil || string(response) == trustResponse {
		return err
	}
	return fmt.Errorf("the replica refuses: %s", response)
}

// serveTrustRequests binds the socket before it returns, and serves in the background until ctx ends.
// Without it, TrustDisk still works on the stopped replica.
func (s *server) serveTrustRequests(ctx context.Context) {
	logFailure := func(err error) {
		if ctx.Err() == nil {
			s.config.Logger.Warn("`quorate recover trust-disk` will need this replica to be stopped", "error", err)
		}
	}
	listener, err := listenForTrustRequests(s.config.DataDirectory)
	if err != nil {
		logFailure(err)
		return
	}
	context.AfterFunc(ctx, func() { listener.Close() })
	go func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				logFailure(err)
				return
			}
			go s.handleTrustRequest(conn)
		}
	}()
}

func listenForTrustRequests(dataDirectory string) (net.Listener, error) {
	witnessPath, err := wal.FindWitnessPath(dataDirectory)
	if err != nil {
		return nil, err
	}
	path := witnessPath + trustSocketSuffix
	// Listen fails if an earlier process's socket remains.
	_ = os.Remove(path)
	listener, err := net.Listen("unix", path)
	if err != nil {
		return nil, err
	}
	if err := os.Chmod(path, 0o600); err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	return listener, nil
}

func (s *server) handleTrustRequest(conn net.Conn) {
	defer conn.Close()
	request := make([]byte, len(trustRequest))
	if _, err := io.ReadFull(conn, request); err != nil || string(request) != trustRequest {
		return
	}
	if err := s.replica.TrustDisk(); err != nil {
		fmt.Fprint(conn, err)
		return
	}
	logDiskTrust(s.config.Logger, s.config.DataDirectory)
	fmt.Fprint(conn, trustResponse)
}
