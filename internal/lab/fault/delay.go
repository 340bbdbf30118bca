package fault

import (
	"net"
	"time"

	"github.com/cervane/cervane/internal/server/config"
)

const (
	delayChunkBytes = 64 << 10
	// maxDelayedChunkCount exceeds the writes of one connection within a round trip.
	maxDelayedChunkCount = 1024
)

// siteRoundTrips are those of two sites in one region and a distant third one, indexed by site - 1.
var siteRoundTrips = [SiteCount][SiteCount]time.Duration{
	{0, 20 * time.Millisecond, 70 * time.Millisecond},
	{20 * time.Millisecond, 0, 80 * time.Millisecond},
	{70 * time.Millisecond, 80 * time.Millisecond, 0},
}

// DelayConnection adds the round trip between the simulated sites of id and peer to a connection that id has dialed.
func (*State) DelayConnection(id, peer config.NodeID, connection net.Conn) net.Conn {
	roundTrip := siteRoundTrips[id.GetSimulatedSite()-1][peer.GetSimulatedSite()-1]
	if roundTrip == 0 || peer.Role == config.RoleAdmin {
		return connection
	}
	return AddRoundTrip(connection, roundTrip)
}

// AddRoundTrip returns a connection that delays each direction of connection by half of roundTrip.
func AddRoundTrip(connection net.Conn, roundTrip time.Duration) net.Conn {
	near, far := net.Pipe()
	go copyDelayed(connection, far, roundTrip/2)
	go copyDelayed(far, connection, roundTrip/2)
	return near
}

type delayedChunk struct {
	data  []byte
	dueAt time.Time
}

// copyDelayed writes each chunk of source to target after delay. It closes target after the last one.
func copyDelayed(target, source net.Conn, delay time.Duration) {
	chunks := make(chan delayedChunk, maxDelayedChunkCount)
	go func() {
		defer target.Close()
		for chunk := range chunks {
			time.Sleep(time.Until(chunk.dueAt))
			if _, err := target.Write(chunk.data); err != nil {
				// This ends the reads, and so the loop.
				_ = source.Close()
			}
		}
	}()
	defer close(chunks)
	for buffer := make([]byte, delayChunkBytes); ; {
		byteCount, err := source.Read(buffer)
		if byteCount > 0 {
			chunks <- delayedChunk{data: append([]byte(nil), buffer[:byteCount]...), dueAt: time.Now().Add(delay)}
		}
		if err != nil {
			return
		}
	}
}
