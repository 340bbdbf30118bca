package replica

import (
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/storage"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestCommandOfANewerVersionIsNotLogged(t *testing.T) {
	t.Parallel()
	g := startGroup(t, nil)
	g.waitForLeader()
	for _, connection := range g.dialMembers(Caller{Role: machine.RoleGateway}) {
		stream, err := pb.NewGroupServiceClient(connection).Submit(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		commands := []*pb.GroupCommand{{Id: 1, Payload: []byte("newer")}}
		if err := stream.Send(&pb.GroupCommandBatch{
			Commands: commands, Version: machine.NewestVersion + 1,
		}); err != nil {
			t.Fatal(err)
		}
		if replies, err := stream.Recv(); status.Code(err) != codes.FailedPrecondition {
			t.Errorf("Recv = %v, %v; expected %s", replies, err, codes.FailedPrecondition)
		}
	}
	if ordinal := g.addKey("current"); ordinal != 1 {
		t.Errorf("ordinal = %d, expected 1", ordinal)
	}
}

func TestQuarantineIsReported(t *testing.T) {
	options := storage.Options{Directory: t.TempDir(), Group: "group", Member: 1}
	store, err := storage.Open(options)
	if err != nil {
		t.Fatal(err)
	}
	if err := store.Close(); err != nil || storage.HasQuarantine(options) {
		t.Fatalf("Close = %v, expected no error and no quarantine", err)
	}
	if err := storage.Quarantine(options); err != nil || !storage.HasQuarantine(options) {
		t.Errorf("Quarantine = %v, expected no error and a quarantine", err)
	}
}
