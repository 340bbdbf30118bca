// Package contracts has the compiled form of the Solidity files beside it. check.sh compares the two.
package contracts

import (
	_ "embed"
	"encoding/json"

	"github.com/ethereum/go-ethereum/accounts/abi"
	"github.com/ethereum/go-ethereum/common/hexutil"
)

//go:embed artifacts.json
var encodedArtifacts []byte

// Artifact is a compiled contract.
type Artifact struct {
	ABI      abi.ABI
	Bytecode hexutil.Bytes
}

// Vault and TestToken are the contracts. The ABI of TestToken also serves to call any ERC-20 token.
var Vault, TestToken = func() (vault, testToken Artifact) {
	var artifacts struct{ Vault, TestToken Artifact }
	if err := json.Unmarshal(encodedArtifacts, &artifacts); err != nil {
		panic(err)
	}
	return artifacts.Vault, artifacts.TestToken
}()
