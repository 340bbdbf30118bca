package config

import "github.com/cervane/cervane/internal/settlement/outcome"

// BuildOutcomeSettings returns the settings of a gateway's outcome trackers.
func (s *Settings) BuildOutcomeSettings() outcome.Settings {
	return outcome.Settings{FirstTimeout: s.FirstTimeout, Stagger: s.Stagger, MaxInFlightCycles: s.MaxInFlightCycles}
}
