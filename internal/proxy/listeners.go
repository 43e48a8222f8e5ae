package proxy

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/coreos/go-systemd/v22/daemon"
	"golang.org/x/sys/unix"

	"quorate/internal/transport/listener"
	"quorate/internal/transport/netaddr"
)

// A proxy passes its listeners to its successor on a control socket. The listeners never close, so no connection is refused.
//
//  1. The predecessor sends handoverVersion with the descriptors of the client, control and optional health listeners, and goes on serving.
//     Its clusterIDs follow in the same message. Release 0.5 sends none, and takes them for bytes of step 3.
//  2. Once it is ready, the successor sends 1 if it uses that health listener, and otherwise 0.
//  3. The predecessor stops accepting, lets its writes settle, and closes the connection. The successor then starts its reads and writes.
//     Each byte before that extends its wait. It accepts connections after maxAcceptDelay at the latest.
const (
	handoverVersion = 1
	// handoverTimeout bounds each wait for a predecessor, which is silent for up to unavailableTimeout.
	handoverTimeout = unavailableTimeout + time.Second
	// maxAcceptDelay exceeds an ordinary handover, and leaves the renewal of a new connection time within the shortest TTL.
	maxAcceptDelay = 250 * time.Millisecond
)

// listenerSet holds the listeners of a proxy. health and control may be nil.
type listenerSet struct {
	client, control, health net.Listener
	// predecessor is nil unless the listeners belong to a proxy that is being replaced.
	predecessor       net.Conn
	isHealthInherited bool
	// inheritedIDs are those of the predecessor, or zero.
	inheritedIDs clusterIDs
	// handoverDone is closed after step 3.
	handoverDone chan struct{}
}

// openListeners returns a set that the caller must close even after an error.
func openListeners(config *Config) (l *listenerSet, err error) {
	l = &listenerSet{}
	if config.SocketMode != 0 {
		// A proxy creates only sockets, and a later chmod would leave them open for a moment.
		syscall.Umask(int(os.ModePerm &^ config.SocketMode))
	}
	switch l.client, err = config.Security.Listen(config.Listen); {
	case err == nil:
		if l.control, err = config.Security.Listen("unix:" + getControlPath(config.Listen)); err != nil {
			config.Logger.Warn("cannot open the control socket, so --replace cannot replace this proxy", "error", err)
		}
	case !errors.Is(err, syscall.EADDRINUSE):
		return l, fmt.Errorf("--listen: %w", err)
	case !config.ReplacesProxy:
		return l, fmt.Errorf("--listen: %w (--replace takes over from a running proxy)", err)
	default:
		if err := l.receiveListeners(getControlPath(config.Listen)); err != nil {
			return l, fmt.Errorf("--replace: %s is in use, but not by a running proxy of this user that supports --replace: %w", config.Listen, err)
		}
	}
	return l, l.openHealthListener(config.ListenHealth)
}

// getControlPath names a socket that is visible wherever address is: beside its file, or else in its network namespace.
func getControlPath(address string) string {
	if path := listener.GetSocketPath(address); path != "" {
		return path + ".ctl"
	}
	if resolved, err := net.ResolveTCPAddr("tcp", netaddr.StripScheme(address)); err == nil && resolved.IP.IsUnspecified() {
		address = fmt.Sprint(":", resolved.Port)
	} else if err == nil {
		address = resolved.String()
	}
	return "@quorate-proxy/" + strings.TrimPrefix(address, "unix:")
}

// openHealthListener prefers a listener of its own, because a predecessor in another container has one at another IP address.
func (l *listenerSet) openHealthListener(address string) error {
	own, err := listener.ListenForHealthChecks(address)
	if failure, isFailure := errors.AsType[*net.OpError](err); isFailure && l.health != nil && errors.Is(err, syscall.EADDRINUSE) {
		if l.isHealthInherited = failure.Addr.(*net.TCPAddr).Port == l.health.Addr().(*net.TCPAddr).Port; l.isHealthInherited {
			return nil
		}
	}
	closeListeners(l.health)
	l.health = own
	return err
}

func closeListeners(listeners ...net.Listener) {
	for _, open := range listeners {
		if open != nil {
			_ = open.Close()
		}
	}
}

func (l *listenerSet) closeAll() {
	if closeListeners(l.client, l.control, l.health); l.predecessor != nil {
		_ = l.predecessor.Close()
	}
}

func getDescriptor(socket syscall.Conn) (descriptor int, err error) {
	raw, err := socket.SyscallConn()
	if err == nil {
		err = raw.Control(func(value uintptr) { descriptor = int(value) })
	}
	return descriptor, err
}

// checkPeerUser keeps the listeners from the workers, who can open the control socket too.
func checkPeerUser(conn *net.UnixConn) error {
	descriptor, err := getDescriptor(conn)
	if err != nil {
		return err
	}
	peer, err := unix.GetsockoptUcred(descriptor, unix.SOL_SOCKET, unix.SO_PEERCRED)
	if err == nil && int(peer.Uid) != os.Geteuid() {
		return fmt.Errorf("the other process has user ID %d, expected %d", peer.Uid, os.Geteuid())
	}
	return err
}

func (l *listenerSet) limitWait() (stop func() bool) {
	return time.AfterFunc(handoverTimeout, func() { _ = l.predecessor.SetDeadline(time.Unix(1, 0)) }).Stop
}

func (l *listenerSet) receiveListeners(controlPath string) (err error) {
	if l.predecessor, err = net.Dial("unix", controlPath); err != nil {
		return err
	}
	conn := l.predecessor.(*net.UnixConn)
	if err := checkPeerUser(conn); err != nil {
		return err
	}
	defer l.limitWait()()
	targets := []*net.Listener{&l.client, &l.control, &l.health}
	message, ancillary := make([]byte, 1+binary.Size(l.inheritedIDs)), make([]byte, unix.CmsgLen(4*len(targets)))
	messageBytes, ancillaryBytes, _, _, err := conn.ReadMsgUnix(message, ancillary)
	messages, parseErr := unix.ParseSocketControlMessage(ancillary[:max(ancillaryBytes, 0)])
	if err := cmp.Or(err, parseErr); err != nil {
		return err
	}
	if message[0] != handoverVersion || len(messages) != 1 {
		return fmt.Errorf("its handover has version %d and %d control messages, expected %d and 1", message[0], len(messages), handoverVersion)
	}
	if messageBytes == len(message) {
		if _, err := binary.Decode(message[1:], binary.LittleEndian, &l.inheritedIDs); err != nil {
			return err
		}
	}
	descriptors, err := unix.ParseUnixRights(&messages[0])
	for index := 0; index < len(descriptors) && err == nil; index++ {
		file := os.NewFile(uintptr(descriptors[index]), controlPath)
		*targets[index], err = net.FileListener(file)
		_ = file.Close()
	}
	return err
}

// takeOver runs the successor's step 2, and starts step 3. It cannot fail: the listeners also work if the predecessor has died or is frozen.
func (l *listenerSet) takeOver(config *Config) {
	// Otherwise systemd would take the predecessor's exit for the end of the service.
	_, err := daemon.SdNotify(false, fmt.Sprint("MAINPID=", os.Getpid()))
	if config.SocketMode != 0 {
		err = errors.Join(err, os.Chmod(listener.GetSocketPath(config.Listen), config.SocketMode))
	}
	message := []byte{0}
	if l.isHealthInherited {
		message[0] = 1
	}
	_, readErr := l.predecessor.Write(message)
	l.handoverDone = make(chan struct{})
	go func() {
		defer close(l.handoverDone)
		for readErr == nil {
			stop := l.limitWait()
			_, readErr = l.predecessor.Read(message)
			stop()
		}
		if os.IsTimeout(readErr) {
			err = errors.Join(err, readErr)
		}
		if err != nil {
			config.Logger.Warn("a step of the replacement failed", "error", err)
		}
	}()
	ctx, cancel := context.WithTimeout(context.Background(), maxAcceptDelay)
	defer cancel()
	l.waitForPredecessor(ctx)
}

// waitForPredecessor reports whether step 3, if there is one, has ended before ctx.
func (l *listenerSet) waitForPredecessor(ctx context.Context) bool {
	if l.predecessor != nil {
		select {
		case <-l.handoverDone:
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}

// waitForSuccessor runs the predecessor's steps 1 and 2, and closes the listeners that were taken.
// It returns the connection for step 3, or nil once the control listener is closed. successorCount counts an attempt until it fails.
func (l *listenerSet) waitForSuccessor(config *Config, successorCount *atomic.Int32) net.Conn {
	for l.control != nil {
		conn, err := l.control.Accept()
		if errors.Is(err, net.ErrClosed) {
			break
		}
		if err == nil {
			successorCount.Add(1)
			if err = l.offerListeners(conn.(*net.UnixConn), config.memory.current.Load().clusterIDs); err == nil {
				return conn
			}
			successorCount.Add(-1)
			_ = conn.Close()
		}
		config.Logger.Warn("an attempt to replace this proxy failed", "error", err)
		time.Sleep(retryDelay)
	}
	return nil
}

func (l *listenerSet) offerListeners(conn *net.UnixConn, ids clusterIDs) error {
	if err := checkPeerUser(conn); err != nil {
		return err
	}
	var descriptors []int
	for _, offered := range []net.Listener{l.client, l.control, l.health} {
		if socket, isUnix := offered.(*net.UnixListener); isUnix {
			socket.SetUnlinkOnClose(false)
		}
		if offered != nil {
			descriptor, err := getDescriptor(offered.(syscall.Conn))
			if err != nil {
				return err
			}
			descriptors = append(descriptors, descriptor)
		}
	}
	message, err := binary.Append([]byte{handoverVersion}, binary.LittleEndian, ids)
	if err != nil {
		return err
	}
	if _, _, err := conn.WriteMsgUnix(message, unix.UnixRights(descriptors...), nil); err != nil {
		return err
	}
	if _, err := conn.Read(message[:1]); err != nil {
		return err
	}
	if closeListeners(l.client, l.control); message[0] == 1 {
		closeListeners(l.health)
	}
	return nil
}
