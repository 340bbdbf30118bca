package config

import "testing"

func TestFileHasNewKeyOnlyIfItIsSet(t *testing.T) {
	settings, err := NewSettings("participant_id_limit=7")
	if err != nil {
		t.Fatal(err)
	}
	table := settings.buildTable()
	for key, expected := range map[string]bool{
		"fast_history": false, "operator_posts_add_members": false, "participant_id_limit": true, "log_level": true,
		// The default is written as 10m, and formatted as 10m0s.
		"repair_delay": false,
	} {
		if _, isPresent := table[key]; isPresent != expected {
			t.Errorf("key=%s has is_present=%t, expected %t", key, isPresent, expected)
		}
	}
}
