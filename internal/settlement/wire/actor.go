package wire

import pb "github.com/cervane/cervane/proto/cervane/v1"

// Actor is the token with which a client made the writes of a batch. It is zero for a gateway's own.
type Actor struct {
	Subject string
	// TokenID starts with the pb.ActorRole as a control character, which no ID has. An entry of version 2 may lack
	// that byte. A node of the previous release stores the field without reading it.
	TokenID string
}

// NewActor returns the actor of a token.
func NewActor(role pb.ActorRole, subject, tokenID string) Actor {
	return Actor{Subject: subject, TokenID: string(rune(role)) + tokenID}
}

// GetToken returns the role and the token ID that NewActor was given.
func (a Actor) GetToken() (role pb.ActorRole, tokenID string) {
	if a.TokenID == "" || a.TokenID[0] >= ' ' {
		return pb.ActorRole_ACTOR_ROLE_UNSPECIFIED, a.TokenID
	}
	return pb.ActorRole(a.TokenID[0]), a.TokenID[1:]
}

// IsOperator reports whether the token is known to be an operator's.
func (a Actor) IsOperator() bool {
	role, _ := a.GetToken()
	return role == pb.ActorRole_ACTOR_ROLE_OPERATOR
}
