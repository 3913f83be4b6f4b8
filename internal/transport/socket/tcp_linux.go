package socket

import (
	"math"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

func inspect(fd uintptr) State {
	var info unix.TCPInfo
	size := uint32(unsafe.Sizeof(info))
	_, _, errno := syscall.RawSyscall6(unix.SYS_GETSOCKOPT, fd, unix.IPPROTO_TCP, unix.TCP_INFO,
		uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0)
	if errno != 0 {
		return State{}
	}
	return stateOf(&info)
}

func stateOf(info *unix.TCPInfo) State {
	if info.Min_rtt == math.MaxUint32 { // none was measured, as after a SYN cookie or a repeated SYN-ACK without timestamps
		info.Min_rtt = 0
	}
	return State{
		Silence:   time.Duration(info.Last_data_recv) * time.Millisecond,
		RoundTrip: time.Duration(info.Min_rtt) * time.Microsecond,
		Received:  int64(info.Bytes_received),
		Closed:    info.State != unix.BPF_TCP_ESTABLISHED,
	}
}

func setBacklog(fd uintptr, n int) { _ = unix.Listen(int(fd), n) } // it fails only on a closed socket
