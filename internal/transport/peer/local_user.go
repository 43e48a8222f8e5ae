package peer

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"net"
	"os"

	"golang.org/x/sys/unix"
)

// socketID is struct inet_diag_sockid of sock_diag(7). Ports and addresses are in network byte order.
type socketID struct {
	LocalPort, RemotePort [2]byte
	LocalIP, RemoteIP     [16]byte
	_                     uint32
	Cookie                uint64
}

// socketRequest is a netlink message with a struct inet_diag_req_v2.
type socketRequest struct {
	Header           unix.NlMsghdr
	Family, Protocol uint8
	_                [6]byte
	ID               socketID
}

// socketResponse is a netlink message with a struct inet_diag_msg.
type socketResponse struct {
	Header unix.NlMsghdr
	// NegatedErrno has that meaning only in an NLMSG_ERROR.
	NegatedErrno  int32
	ID            socketID
	_             [3]uint32
	UserID, Inode uint32
}

// checkDialingUser applies Options.RequiresSameUser to an accepted connection.
func (t *Transport) checkDialingUser(conn net.Conn) error {
	if !t.options.RequiresSameUser {
		return nil
	}
	return checkSocketOwner(conn.RemoteAddr().(*net.TCPAddr), conn.LocalAddr().(*net.TCPAddr))
}

// checkListeningUser applies Options.RequiresSameUser to a dialed connection, because any user can bind the port of a stopped replica.
// It examines the listener: the connection's other socket has no owner until it is accepted.
func (t *Transport) checkListeningUser(conn net.Conn) error {
	destination := conn.RemoteAddr().(*net.TCPAddr)
	if !t.options.RequiresSameUser || !destination.IP.IsLoopback() {
		return nil
	}
	return checkSocketOwner(destination, &net.TCPAddr{})
}

func checkSocketOwner(local, remote *net.TCPAddr) error {
	switch userID, err := findSocketOwner(local, remote); {
	case err != nil:
		return fmt.Errorf("find the user of %s: %w; on a kernel without sock_diag(7), replicas need peer TLS, or --insecure", local, err)
	case userID != 0 && userID != os.Geteuid():
		return fmt.Errorf("%s belongs to user ID %d, expected %d: replicas of different users need peer TLS, or --insecure", local, userID, os.Geteuid())
	}
	return nil
}

// findSocketOwner returns the user of the open socket with these addresses. The zero remote selects a listener.
func findSocketOwner(local, remote *net.TCPAddr) (userID int, err error) {
	request := socketRequest{Family: unix.AF_INET6, Protocol: unix.IPPROTO_TCP, ID: socketID{Cookie: math.MaxUint64}}
	request.Header = unix.NlMsghdr{Len: uint32(binary.Size(request)), Type: unix.SOCK_DIAG_BY_FAMILY, Flags: unix.NLM_F_REQUEST}
	localIP, remoteIP := local.IP, remote.IP
	if local.IP.To4() != nil {
		request.Family, localIP, remoteIP = unix.AF_INET, local.IP.To4(), remote.IP.To4()
	}
	copy(request.ID.LocalIP[:], localIP)
	copy(request.ID.RemoteIP[:], remoteIP)
	binary.BigEndian.PutUint16(request.ID.LocalPort[:], uint16(local.Port))
	binary.BigEndian.PutUint16(request.ID.RemotePort[:], uint16(remote.Port))
	switch response, err := sendSocketRequest(&request); {
	case err != nil:
		return 0, err
	case response.Header.Type == unix.NLMSG_ERROR:
		return 0, unix.Errno(-response.NegatedErrno)
	case response.Inode == 0 || response.ID.RemotePort != request.ID.RemotePort:
		// The kernel reports a closed socket as root's, and a listener in place of one that is gone.
		return 0, errors.New("the socket is closed")
	default:
		return int(response.UserID), nil
	}
}

// sendSocketRequest does not block, because the kernel answers within the write.
func sendSocketRequest(request *socketRequest) (response socketResponse, err error) {
	descriptor, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return response, err
	}
	defer unix.Close(descriptor)
	message, err := binary.Append(nil, binary.NativeEndian, request)
	if err == nil {
		_, err = unix.Write(descriptor, message)
	}
	if message = make([]byte, binary.Size(response)); err == nil {
		_, err = unix.Read(descriptor, message)
	}
	if err == nil {
		_, err = binary.Decode(message, binary.NativeEndian, &response)
	}
	return response, err
}
