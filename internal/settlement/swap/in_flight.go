package swap

import "time"

// BaseInFlight is the number of cycles that a finder, a gateway or a congested shard allows in flight before it has
// measured any throughput.
const BaseInFlight = 3_000

// GetDrainTime returns the time within which the cycles in flight should be able to finish.
func GetDrainTime(firstTimeout time.Duration) time.Duration { return firstTimeout / 4 }
