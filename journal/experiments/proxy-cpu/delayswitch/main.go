// delayswitch COUNT DELAY creates tun1..tunCOUNT and forwards each IPv4 packet, after DELAY, to the device of its destination's last byte.
package main

import (
	"bytes"
	"fmt"
	"os"
	"strconv"
	"syscall"
	"time"
	"unsafe"
)

type packet struct {
	data []byte
	due  time.Time
}

func main() {
	count, _ := strconv.Atoi(os.Args[1])
	delay, _ := time.ParseDuration(os.Args[2])
	fds := make([]int, count+1)
	for index := 1; index <= count; index++ {
		fd, err := syscall.Open("/dev/net/tun", syscall.O_RDWR, 0)
		if err != nil {
			panic(err)
		}
		var request struct {
			name  [16]byte
			flags uint16
			_     [22]byte
		}
		copy(request.name[:], fmt.Sprint("tun", index))
		request.flags = syscall.IFF_TUN | syscall.IFF_NO_PI
		if _, _, errno := syscall.Syscall(syscall.SYS_IOCTL, uintptr(fd), syscall.TUNSETIFF, uintptr(unsafe.Pointer(&request))); errno != 0 {
			panic(errno)
		}
		fds[index] = fd
	}
	for _, fd := range fds[1:] {
		queue := make(chan packet, 8192)
		go func() {
			buffer := make([]byte, 65536)
			for {
				if n, _ := syscall.Read(fd, buffer); n >= 20 && buffer[0]>>4 == 4 && buffer[19] >= 1 && int(buffer[19]) <= count {
					queue <- packet{bytes.Clone(buffer[:n]), time.Now().Add(delay)}
				}
			}
		}()
		go func() {
			for p := range queue {
				if wait := time.Until(p.due); wait > 20*time.Microsecond {
					timeout := syscall.NsecToTimespec(int64(wait))
					syscall.Nanosleep(&timeout, nil)
				}
				syscall.Write(fds[p.data[19]], p.data)
			}
		}()
	}
	select {}
}
