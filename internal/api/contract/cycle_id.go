package contract

import (
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// SetCycleID ignores a nil event.
func SetCycleID(event *pb.LegEvent) {
	if event != nil {
		event.CycleId = swap.FormatCycleID(event.GetTerms().GetHashlock())
	}
}
