package coordinator

import pb "github.com/cervane/cervane/proto/cervane/v1"

// EncodePolicyUpdate returns the request, from machine.RoleSelf, that makes a shard admit cycles by c. It is logged in
// the entry that stores the settings: a Driver would propose it only after that entry, with old terms in between.
func (c *Config) EncodePolicyUpdate() []byte {
	return pb.Encode(&pb.CoordinatorRequest{DriverUpdate: &pb.DriverUpdate{Policy: c.buildPolicy()}})
}
