package supervisor

import (
	"errors"
	"net"
	"net/netip"
	"runtime"
	"syscall"
	"testing"

	"github.com/cervane/cervane/internal/base/require"
)

func newReservations(t *testing.T) *PortReservations {
	reservations := &PortReservations{}
	t.Cleanup(reservations.ReleaseAll)
	return reservations
}

func TestRestartedClusterDoesNotShareAReservedPort(t *testing.T) {
	t.Parallel()
	for name, isHandedOver := range map[string]bool{"reserved at the start": false, "reserved by an addition": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			first := newReservations(t)
			reserved, err := first.ReserveAddress("", false)
			require.NoError(t, err)
			if isHandedOver {
				_, err = newReservations(t).SharePort(int(netip.MustParseAddrPort(reserved).Port()))
				require.NoError(t, err)
				first.ReleaseAll()
			}
			// The node that owns the port is starting or restarting, so nothing listens on it.
			address, err := newReservations(t).ReserveAddress(reserved, true)
			require.NoError(t, err)
			if address == reserved {
				t.Errorf("api_address=%s, expected a port that the other cluster has not reserved", address)
			}
		})
	}
}

func TestPublicAddressIsKeptDespiteClosedConnections(t *testing.T) {
	t.Parallel()
	reservations := newReservations(t)
	previous, err := reservations.ReserveAddress("", true)
	require.NoError(t, err)
	listener, err := net.Listen("tcp", previous)
	require.NoError(t, err)
	dialed, err := net.Dial("tcp", previous)
	require.NoError(t, err)
	accepted, err := listener.Accept()
	require.NoError(t, err)
	// The side that closes first stays in TIME_WAIT.
	require.NoError(t, accepted.Close())
	require.NoError(t, dialed.Close())
	require.NoError(t, listener.Close())
	reservations.ReleaseAll()

	address, err := reservations.ReserveAddress(previous, true)
	require.NoError(t, err)
	if address != previous {
		t.Errorf("api_address=%s, expected %s", address, previous)
	}
}

func TestReservedNetworkIsNotReservedAgain(t *testing.T) {
	t.Parallel()
	if runtime.GOOS != "linux" {
		t.Skip("only Linux routes 127.0.0.0/8 to loopback")
	}
	prefix, err := newReservations(t).ReserveNetwork()
	require.NoError(t, err)
	host := netip.MustParseAddr(prefix + "1").As4()
	if _, err := newReservations(t).lockNetwork(host[1], host[2]); !errors.Is(err, syscall.EADDRINUSE) {
		t.Errorf("second reservation of %s0/24: error=%v, expected EADDRINUSE", prefix, err)
	}
}
