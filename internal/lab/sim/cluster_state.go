package sim

import "github.com/cervane/cervane/internal/settlement/coordinator"

// GetMachine returns the shard's present state machine, which Restart replaces.
func (s *Shard) GetMachine() *coordinator.Machine { return s.role.state }
