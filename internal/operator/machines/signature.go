package machines

import (
	"crypto"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/internal/server/auth"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// A machine only stores states, and whoever has its disk can change its copy. A state decides which machines get the
// secrets, so a Client signs each one that it creates, and takes none from a machine without that signature.

// signaturePrefix separates these signatures from the key's other uses.
const signaturePrefix = "cervane cluster state\x00"

var errUnsigned = errors.New("no trusted authority has signed it")

func encodeSignedContent(stored *pb.ClusterState) ([]byte, error) {
	unsigned := proto.CloneOf(stored)
	unsigned.Signature = nil
	return proto.MarshalOptions{Deterministic: true}.MarshalAppend([]byte(signaturePrefix), unsigned)
}

func (c *Client) signState(state *State) error {
	authority, authorityErr := auth.LoadAuthority(c.credentialsDirectory)
	content, err := encodeSignedContent(state.ClusterState)
	if err := errors.Join(authorityErr, err); err != nil {
		return err
	}
	digest := sha256.Sum256(content)
	state.Signature, err = authority.GetKeyPair().PrivateKey.(crypto.Signer).Sign(rand.Reader, digest[:], crypto.SHA256)
	return err
}

// verifyState requires the signature of an authority of known, or of one in the client's own directory. Those differ
// during a step of a rotation.
func (c *Client) verifyState(received, known *State) error {
	bundle, bundleErr := os.ReadFile(filepath.Join(c.credentialsDirectory, auth.CAFileName))
	authorities, parseErr := auth.ParseAuthorities(slices.Concat(known.Authorities, bundle))
	content, err := encodeSignedContent(received.ClusterState)
	if err := errors.Join(bundleErr, parseErr, err); err != nil {
		return err
	}
	for _, authority := range authorities {
		if authority.CheckSignature(x509.ECDSAWithSHA256, content, received.Signature) == nil {
			return nil
		}
	}
	return fmt.Errorf("its version %d of the cluster state is refused: %w", received.GetVersion(), errUnsigned)
}

// mergeState returns a state that descends from known and from the state that a machine has reported.
func (c *Client) mergeState(known *State, reported *pb.ClusterState) (*State, error) {
	received, err := ParseState(reported)
	if err != nil || known.DescendsFrom(received) {
		return known, err
	}
	if err := c.verifyState(received, known); err != nil {
		return known, err
	}
	merged, err := selectSuccessor(known, received)
	if err == nil && merged != received {
		err = c.signState(merged)
	}
	if err != nil {
		return known, err
	}
	return merged, nil
}
