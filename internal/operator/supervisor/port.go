package supervisor

import (
	"errors"
	"fmt"
	"net/netip"
	"runtime"
	"syscall"
)

var loopback = netip.AddrFrom4([4]byte{127, 0, 0, 1})

// PortReservations keeps ports for as long as a local cluster runs.
//
// A reservation is a socket that is bound with SO_REUSEADDR and never listens.
// The kernel then gives the port to no automatic bind or connect, while the
// node can listen on it, also after each restart. Connections to a node that is
// down are refused, as they would be on its own machine.
type PortReservations struct {
	descriptors []int
}

// ReserveAddress returns a loopback address: previousAddress if its port is
// still free, or else one with any free port.
//
// Closed connections hold a port for a minute, and a bind cannot tell them from
// another cluster's reservation. Only for an address that clients know is it
// worth taking such a port, which isPublic allows unless a process listens on it.
func (r *PortReservations) ReserveAddress(previousAddress string, isPublic bool) (string, error) {
	if previous, err := netip.ParseAddrPort(previousAddress); err == nil {
		if address, err := r.ReservePort(int(previous.Port()), isPublic); err == nil {
			return address, nil
		}
	}
	return r.ReservePort(0, false)
}

func (r *PortReservations) ReservePort(port int, mayShare bool) (string, error) {
	syscall.ForkLock.RLock()
	descriptor, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0)
	if err == nil {
		syscall.CloseOnExec(descriptor)
	}
	syscall.ForkLock.RUnlock()
	if err != nil {
		return "", fmt.Errorf("reserve a port: %w", err)
	}
	boundPort, err := bindSocket(descriptor, port, mayShare)
	if err != nil {
		return "", errors.Join(fmt.Errorf("reserve port %d: %w", port, err), syscall.Close(descriptor))
	}
	r.descriptors = append(r.descriptors, descriptor)
	return netip.AddrPortFrom(loopback, uint16(boundPort)).String(), nil
}

// bindSocket sets SO_REUSEADDR only after binding, unless mayShare, so that it
// fails on a port that another cluster has reserved.
func bindSocket(descriptor, port int, mayShare bool) (boundPort int, err error) {
	allowSharing := func() error {
		return syscall.SetsockoptInt(descriptor, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1)
	}
	if mayShare {
		if err := allowSharing(); err != nil {
			return 0, err
		}
	}
	address := &syscall.SockaddrInet4{Port: port}
	// BSD kernels share a port only between a wildcard and a specific address.
	if runtime.GOOS == "linux" {
		address.Addr = loopback.As4()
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

func (r *PortReservations) ReleaseAll() {
	for _, descriptor := range r.descriptors {
		// The socket holds no data that a failed close could lose.
		_ = syscall.Close(descriptor)
	}
	r.descriptors = nil
}
