package registry

import (
	"math"

	"github.com/cervane/cervane/internal/replication/machine"
)

// GetRetainedFromMS implements machine.Retainer for the primary machine.
func (h *Host) GetRetainedFromMS() int64 { return machine.LimitHorizonMS(h.primary, math.MaxInt64) }
