package groupclient

import (
	"github.com/cervane/cervane/internal/api/apierror"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// CheckVersion returns an error unless the group is known to log at least minVersion. It performs no I/O.
func (g *Group) CheckVersion(minVersion uint8) *pb.Error {
	switch version := g.Client.GetVersion(); {
	case version == 0:
		return pb.NewError(apierror.Unavailable, "%s has not announced its version to this gateway", g.Name)
	case version < minVersion:
		return pb.NewError(apierror.InvalidArgument,
			`the request needs version %d, but %s logs version %d until "cervane cluster finish-upgrade"`, minVersion, g.Name, version)
	}
	return nil
}
