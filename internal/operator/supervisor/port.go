package supervisor

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"runtime"
	"syscall"
	"time"
)

const (
	// maxSelectionAttempts bounds the search for a free port or loopback network.
	maxSelectionAttempts = 100
	// A forked child holds copies of this process's sockets until its exec, so a released port may stay locked briefly.
	releaseTimeout      = time.Second
	releasePollInterval = 10 * time.Millisecond
	// networkLockPort is outside the range of automatic ports.
	networkLockPort = 7400
)

var loopback = netip.AddrFrom4([4]byte{127, 0, 0, 1})

// PortReservations keeps ports for as long as a local cluster runs.
//
// A reservation is a TCP socket that is bound with SO_REUSEADDR and never listens.
// The kernel then gives the port to no automatic bind or connect, while the
// node can listen on it, also after each restart. Connections to a node that is
// down are refused, as they would be on its own machine.
//
// A TCP bind cannot tell a reservation from a connection in TIME_WAIT. So a UDP socket
// on the same port, which has no such state, is the lock that excludes other clusters.
type PortReservations struct {
	descriptors []int
}

// ReserveAddress returns a loopback address: previousAddress if its port is
// still free, or else one with any free port. Connections in TIME_WAIT do not
// change an address that clients know, which isPublic marks.
func (r *PortReservations) ReserveAddress(previousAddress string, isPublic bool) (address string, err error) {
	if previous, err := netip.ParseAddrPort(previousAddress); err == nil {
		deadline := time.Now().Add(releaseTimeout)
		for {
			if address, err := r.reserveLockedPort(int(previous.Port()), isPublic); err == nil {
				return address, nil
			}
			if !isPublic || time.Now().After(deadline) {
				break
			}
			time.Sleep(releasePollInterval)
		}
	}
	for range maxSelectionAttempts {
		if address, err = r.reserveLockedPort(0, false); err == nil {
			break
		}
	}
	return address, err
}

func (r *PortReservations) reserveLockedPort(port int, ignoresTimeWait bool) (string, error) {
	earlierCount := len(r.descriptors)
	boundPort, err := r.bindSocket(syscall.SOCK_STREAM, loopback, port, ignoresTimeWait)
	if err == nil {
		_, err = r.bindSocket(syscall.SOCK_DGRAM, loopback, boundPort, false)
	}
	if err != nil {
		r.releaseFrom(earlierCount)
		return "", err
	}
	return netip.AddrPortFrom(loopback, uint16(boundPort)).String(), nil
}

// SharePort reserves a port that the user has chosen, or that another process has reserved for this cluster. It fails
// if a process listens on the port.
func (r *PortReservations) SharePort(port int) (string, error) {
	if _, err := r.bindSocket(syscall.SOCK_STREAM, loopback, port, true); err != nil {
		return "", err
	}
	// If another program has the UDP port, its socket excludes other clusters too.
	_, _ = r.bindSocket(syscall.SOCK_DGRAM, loopback, port, true)
	return netip.AddrPortFrom(loopback, uint16(port)).String(), nil
}

// ReserveNetwork returns the prefix "127.A.B." of loopback addresses that no other reservation has. It requires Linux.
func (r *PortReservations) ReserveNetwork() (prefix string, err error) {
	for range maxSelectionAttempts {
		if prefix, err = r.lockNetwork(byte(1+rand.IntN(250)), byte(rand.IntN(250))); err == nil {
			break
		}
	}
	return prefix, err
}

func (r *PortReservations) lockNetwork(secondByte, thirdByte byte) (prefix string, err error) {
	_, err = r.bindSocket(syscall.SOCK_DGRAM, netip.AddrFrom4([4]byte{127, secondByte, thirdByte, 1}), networkLockPort, false)
	return fmt.Sprintf("127.%d.%d.", secondByte, thirdByte), err
}

func (r *PortReservations) bindSocket(socketType int, host netip.Addr, port int, mayShare bool) (boundPort int, err error) {
	syscall.ForkLock.RLock()
	descriptor, err := syscall.Socket(syscall.AF_INET, socketType, 0)
	if err == nil {
		syscall.CloseOnExec(descriptor)
	}
	syscall.ForkLock.RUnlock()
	if err != nil {
		return 0, fmt.Errorf("reserve a port: %w", err)
	}
	address := &syscall.SockaddrInet4{Port: port}
	// BSD kernels share a TCP port only between a wildcard and a specific address.
	if runtime.GOOS == "linux" || socketType == syscall.SOCK_DGRAM {
		address.Addr = host.As4()
	}
	if boundPort, err = bindDescriptor(descriptor, address, mayShare); err != nil {
		return 0, errors.Join(fmt.Errorf("reserve port %d: %w", port, err), syscall.Close(descriptor))
	}
	r.descriptors = append(r.descriptors, descriptor)
	return boundPort, nil
}

// bindDescriptor sets SO_REUSEADDR only after binding, unless mayShare, so that it
// fails on a port that any other socket has.
func bindDescriptor(descriptor int, address *syscall.SockaddrInet4, mayShare bool) (boundPort int, err error) {
	allowSharing := func() error {
		return syscall.SetsockoptInt(descriptor, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1)
	}
	if mayShare {
		if err := allowSharing(); err != nil {
			return 0, err
		}
	}
	if err := syscall.Bind(descriptor, address); err != nil {
		return 0, err
	}
	if err := allowSharing(); err != nil {
		return 0, err
	}
	bound, err := syscall.Getsockname(descriptor)
	if err != nil {
		return 0, err
	}
	return bound.(*syscall.SockaddrInet4).Port, nil
}

// ReleaseAll ends every reservation.
func (r *PortReservations) ReleaseAll() { r.releaseFrom(0) }

func (r *PortReservations) releaseFrom(firstIndex int) {
	for _, descriptor := range r.descriptors[firstIndex:] {
		// The socket holds no data that a failed close could lose.
		_ = syscall.Close(descriptor)
	}
	r.descriptors = r.descriptors[:firstIndex]
}
