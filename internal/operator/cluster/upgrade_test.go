package cluster

import (
	"testing"

	"github.com/cervane/cervane/internal/replication/machine"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestRollingUpgradeNeedsThePreviousRelease(t *testing.T) {
	t.Parallel()
	testCases := []struct {
		name         string
		role         pb.MemberRole
		version      uint32
		expectsError bool
	}{
		{name: "previous release", role: pb.MemberRole_MEMBER_ROLE_LEADER, version: machine.PreviousVersion},
		{name: "replaying follower", role: pb.MemberRole_MEMBER_ROLE_FOLLOWER, version: machine.OldestVersion},
		{
			name: "earlier release", role: pb.MemberRole_MEMBER_ROLE_LEADER, version: machine.PreviousVersion - 1,
			expectsError: true,
		},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			err := checkRunningVersion([]*pb.MemberStatus{{Role: testCase.role, Version: testCase.version}})
			if (err != nil) != testCase.expectsError {
				t.Errorf("checkRunningVersion = %v, expected has_error=%t", err, testCase.expectsError)
			}
		})
	}
}
