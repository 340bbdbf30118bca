package auth

import (
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/cervane/cervane/internal/base/atomicfile"
)

// An authority is replaced in three steps, so that at every moment each node
// trusts the certificate of every other. The nodes must load the result of one
// step before the next.

// AddSuccessor generates a second authority, which is trusted but signs nothing
// yet. Repeating it keeps the same successor.
func (a *Authority) AddSuccessor() error {
	path := filepath.Join(a.directory, nextAuthorityFileName)
	successor, err := loadKeyPair(path)
	if errors.Is(err, fs.ErrNotExist) {
		successor, err = generateAuthority()
		if err == nil {
			err = writeKeyPair(path, successor)
		}
	}
	if err != nil {
		return err
	}
	bundlePath := filepath.Join(a.directory, CAFileName)
	bundle, err := os.ReadFile(bundlePath)
	certificate := encodeCertificate(successor.Leaf.Raw)
	if err != nil || bytes.Contains(bundle, certificate) {
		return err
	}
	return atomicfile.Write(bundlePath, append(bundle, certificate...))
}

// CheckSuccessorTrusted fails unless the bundle in directory has the authority that AddSuccessor has generated.
func (a *Authority) CheckSuccessorTrusted(directory string) error {
	successor, err := a.loadSuccessor()
	if err != nil {
		return err
	}
	path := filepath.Join(directory, CAFileName)
	bundle, err := os.ReadFile(path)
	if err == nil && !bytes.Contains(bundle, encodeCertificate(successor.Leaf.Raw)) {
		return fmt.Errorf("%s lacks the new authority", path)
	}
	return err
}

func (a *Authority) loadSuccessor() (tls.Certificate, error) {
	successor, err := loadKeyPair(filepath.Join(a.directory, nextAuthorityFileName))
	if err != nil {
		return successor, fmt.Errorf("no new authority has been added: %w", err)
	}
	return successor, nil
}

// SwitchToSuccessor makes the successor sign from now on. Its predecessor stays trusted.
func (a *Authority) SwitchToSuccessor() error {
	successor, err := a.loadSuccessor()
	if err != nil {
		return err
	}
	if err := writeKeyPair(filepath.Join(a.directory, AuthorityFileName), successor); err != nil {
		return err
	}
	a.signer = successor
	return os.Remove(filepath.Join(a.directory, nextAuthorityFileName))
}

// ReplaceIfExpired runs all three steps at once if the authority has expired,
// because no node can then connect anyway. It keeps a successor that was added.
func (a *Authority) ReplaceIfExpired() (isReplaced bool, err error) {
	for ; a.IsExpired(); isReplaced = true {
		for _, runStep := range []func() error{a.AddSuccessor, a.SwitchToSuccessor, a.RemovePredecessors} {
			if err := runStep(); err != nil {
				return false, err
			}
		}
	}
	return isReplaced, nil
}

// IsExpired reports whether the signing authority's validity has ended.
func (a *Authority) IsExpired() bool { return time.Now().After(a.signer.Leaf.NotAfter) }

// CheckIssued fails unless the signing authority has issued the certificate in directory.
func (a *Authority) CheckIssued(directory string) error {
	path := filepath.Join(directory, identityFileName)
	keyPair, err := loadKeyPair(path)
	if err == nil && keyPair.Leaf.CheckSignatureFrom(a.signer.Leaf) != nil {
		return fmt.Errorf("%s is from an earlier authority", path)
	}
	return err
}

// RemovePredecessors leaves the signing authority as the only trusted one.
func (a *Authority) RemovePredecessors() error {
	if _, err := os.Stat(filepath.Join(a.directory, nextAuthorityFileName)); err == nil {
		return errors.New("a new authority has been added, but not switched to")
	}
	return atomicfile.Write(filepath.Join(a.directory, CAFileName), encodeCertificate(a.signer.Leaf.Raw))
}
