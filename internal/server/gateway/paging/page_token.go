package paging

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/base64"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/server/auth"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// A page token holds the request's filters and the position of the next page.
// It is encrypted because a position can be the key of another participant's
// record. Every gateway derives the same key, so any of them continues a list.
// The key's purpose carries the format's version.
const pageTokenKeyPurpose = "page token, version 2"

type pagedRequest interface {
	proto.Message
	pb.Marshaler
	GetPageToken() string
}

// TokenCodec converts between positions and page tokens.
type TokenCodec struct{ issuer *auth.TokenIssuer }

// NewTokenCodec returns a codec whose key follows that of issuer.
func NewTokenCodec(issuer *auth.TokenIssuer) (*TokenCodec, error) {
	if _, err := newPageTokenCipher(issuer); err != nil {
		return nil, fmt.Errorf("create the page token cipher: %w", err)
	}
	return &TokenCodec{issuer: issuer}, nil
}

func newPageTokenCipher(issuer *auth.TokenIssuer) (cipher.AEAD, error) {
	key, err := issuer.DeriveKey(pageTokenKeyPurpose)
	if err != nil {
		return nil, err
	}
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCMWithRandomNonce(block)
}

// getCipher follows the token key, so that gateways agree after its replacement.
func (c *TokenCodec) getCipher() cipher.AEAD {
	// NewTokenCodec has checked the derivation, whose success does not depend on the key's value.
	tokenCipher, _ := newPageTokenCipher(c.issuer)
	return tokenCipher
}

// SealToken returns the token of the page of request at next, or "" if next is nil.
func (c *TokenCodec) SealToken(request pagedRequest, next *Position) string {
	if next == nil {
		return ""
	}
	content := protowire.AppendVarint(nil, uint64(next.SourceIndex))
	content = append(protowire.AppendBytes(content, next.Token), pb.Encode(request)...)
	sealed := c.getCipher().Seal(nil, nil, content, []byte(proto.MessageName(request)))
	return base64.RawURLEncoding.EncodeToString(sealed)
}

// OpenToken returns the position that request's token stands for, and
// replaces the token with the filters that it holds. The caller authorises them.
func (c *TokenCodec) OpenToken(request pagedRequest) (Position, *pb.Error) {
	token := request.GetPageToken()
	if token == "" {
		return Position{}, nil
	}
	content, err := base64.RawURLEncoding.DecodeString(token)
	if err == nil {
		content, err = c.getCipher().Open(nil, nil, content, []byte(proto.MessageName(request)))
	}
	var position Position
	stored := request.ProtoReflect().New()
	if err == nil {
		// The content is authenticated, so SealToken wrote it.
		sourceIndex, indexSize := protowire.ConsumeVarint(content)
		sourceToken, tokenSize := protowire.ConsumeBytes(content[indexSize:])
		position = Position{SourceIndex: int(sourceIndex), Token: sourceToken}
		err = proto.Unmarshal(content[indexSize+tokenSize:], stored.Interface())
	}
	if err != nil {
		return position, pb.NewError(apierror.InvalidArgument, "page_token=%.32q was not returned by this method", token)
	}
	return position, restoreFilters(request.ProtoReflect(), stored)
}

func restoreFilters(request, stored protoreflect.Message) *pb.Error {
	fields := request.Descriptor().Fields()
	for index := range fields.Len() {
		field := fields.Get(index)
		isFilter := field.Name() != "limit" && field.Name() != "allow_partial"
		switch {
		case field.Name() == "page_token":
			request.Clear(field)
		case !request.Has(field):
			request.Set(field, stored.Get(field))
		case isFilter && !request.Get(field).Equal(stored.Get(field)):
			return pb.NewError(apierror.InvalidArgument, "%s=%.128q differs from the request that returned page_token",
				field.Name(), request.Get(field).String())
		}
	}
	return nil
}
