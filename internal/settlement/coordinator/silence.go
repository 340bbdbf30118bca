package coordinator

import "time"

// UnavailableAfter is the silence, beyond its commit delay, after which a shard reports a ledger as unavailable.
const UnavailableAfter = unavailableAfterMS * time.Millisecond
