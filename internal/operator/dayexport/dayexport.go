// Package dayexport copies closed days into a directory, and reads them from it without a cluster.
//
// Each day is a subdirectory YYYY-MM-DD. It has, for each ledger N, the index as ledger-N.index and the blocks, one
// after another, as ledger-N.blocks; and SHA256SUMS, in the format of sha256sum, with the digests of the indexes.
// SHA256SUMS.sig is a gateway's signature of that file, and signer.pem its certificate. Every read checks them.
package dayexport

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sync/errgroup"

	"github.com/cervane/cervane/internal/base/atomicfile"
	"github.com/cervane/cervane/internal/server/auth"
	"github.com/cervane/cervane/internal/settlement/archive"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	digestFileName      = "SHA256SUMS"
	signatureFileName   = digestFileName + ".sig"
	certificateFileName = "signer.pem"
)

// Directory is the root of an export. It is not safe for concurrent use.
type Directory struct {
	Path     string
	Verifier *auth.SignatureVerifier
	// index is the last one that located a block.
	index *archive.Index
}

// ListDates returns the exported dates in order.
func (d *Directory) ListDates() (dates []string, err error) {
	entries, err := os.ReadDir(d.Path)
	for _, entry := range entries {
		if _, err := swap.ParseDate("name", entry.Name()); err == nil {
			dates = append(dates, entry.Name())
		}
	}
	return dates, err
}

// ReadContent is an archive.Source.
func (d *Directory) ReadContent(
	ctx context.Context, date string, ledger uint32, blockNumber int,
) (_ []byte, err error) {
	if blockNumber == archive.IndexNumber {
		return d.readIndex(date, ledger)
	}
	if d.index == nil || d.index.Date != date || d.index.Ledger != ledger {
		d.index, err = archive.Source(d.ReadContent).ReadIndex(ctx, date, ledger)
		if err != nil {
			return nil, err
		}
	}
	var offset int64
	for _, earlier := range d.index.Blocks[:blockNumber] {
		offset += int64(earlier.Location.GetSize())
	}
	file, err := os.Open(filepath.Join(d.Path, date, archive.GetFileName(ledger, "blocks")))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	content := make([]byte, d.index.Blocks[blockNumber].Location.GetSize())
	if _, err := file.ReadAt(content, offset); err != nil {
		return nil, fmt.Errorf("read block=%d of %s: %w", blockNumber, file.Name(), err)
	}
	return content, nil
}

func (d *Directory) readIndex(date string, ledger uint32) ([]byte, error) {
	path := filepath.Join(d.Path, date, archive.GetFileName(ledger, "index"))
	content, indexError := os.ReadFile(path)
	digests, digestError := d.readSignedDigests(date)
	if err := errors.Join(indexError, digestError); err != nil {
		return nil, err
	}
	digest := sha256.Sum256(content)
	if !bytes.Contains(digests, archive.FormatDigest(ledger, digest[:])) {
		return nil, fmt.Errorf("%s has sha256=%x, which is not in %s", path, digest, digestFileName)
	}
	return content, nil
}

func (d *Directory) readSignedDigests(date string) ([]byte, error) {
	directory := filepath.Join(d.Path, date)
	digests, digestError := os.ReadFile(filepath.Join(directory, digestFileName))
	signature, signatureError := os.ReadFile(filepath.Join(directory, signatureFileName))
	certificate, certificateError := os.ReadFile(filepath.Join(directory, certificateFileName))
	err := errors.Join(digestError, signatureError, certificateError)
	if err == nil {
		err = d.Verifier.VerifyContent(digests, signature, certificate)
	}
	if err != nil {
		return nil, fmt.Errorf("%s has no valid signature: %w", directory, err)
	}
	return digests, nil
}

// ExportDay copies one day from source, and reports whether it was new. It never replaces a day: one
// that differs was closed again after a restore, and the members may hold statements of both versions.
// It does replace an invalid signature, such as one of a replaced authority.
func (d *Directory) ExportDay(
	ctx context.Context, source archive.Source, date string, signed *pb.ArchiveSignature,
) (isNew bool, err error) {
	if err := d.Verifier.VerifyContent(signed.Digests, signed.Signature, signed.Certificate); err != nil {
		return false, fmt.Errorf("verify the gateway's signature of date=%s: %w", date, err)
	}
	target := filepath.Join(d.Path, date)
	existing, err := os.ReadFile(filepath.Join(target, digestFileName))
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return true, atomicfile.CreateDirectory(target, digestFileName, func(staging string) error {
			return copyDay(ctx, source, date, signed, staging)
		})
	case err != nil:
		return false, err
	case !bytes.Equal(existing, signed.Digests):
		return false,
			fmt.Errorf("%s holds other statements than the cluster has for that date; move it away first", target)
	}
	if _, err := d.readSignedDigests(date); err != nil {
		return false, writeSignature(target, signed)
	}
	return false, nil
}

func writeSignature(directory string, signed *pb.ArchiveSignature) error {
	return errors.Join(
		atomicfile.Write(filepath.Join(directory, certificateFileName), signed.Certificate),
		atomicfile.Write(filepath.Join(directory, signatureFileName), signed.Signature))
}

func copyDay(
	ctx context.Context, source archive.Source, date string, signed *pb.ArchiveSignature, directory string,
) error {
	indexes, err := source.ReadIndexes(ctx, date)
	if err != nil {
		return err
	}
	for _, index := range indexes {
		if err := copyLedger(ctx, source, index, directory); err != nil {
			return err
		}
	}
	if err := writeSignature(directory, signed); err != nil {
		return err
	}
	return atomicfile.Write(filepath.Join(directory, digestFileName), signed.Digests)
}

func copyLedger(ctx context.Context, source archive.Source, index *archive.Index, directory string) error {
	blocks, group := make([][]byte, len(index.Blocks)), errgroup.Group{}
	group.SetLimit(archive.RemoteReadCount)
	for number := range blocks {
		group.Go(func() (err error) {
			blocks[number], err = source(ctx, index.Date, index.Ledger, number)
			return err
		})
	}
	content, err := source(ctx, index.Date, index.Ledger, archive.IndexNumber)
	if err := errors.Join(err, group.Wait()); err != nil {
		return err
	}
	write := func(extension string, data []byte) error {
		return atomicfile.Write(filepath.Join(directory, archive.GetFileName(index.Ledger, extension)), data)
	}
	return errors.Join(write("blocks", bytes.Join(blocks, nil)), write("index", content))
}
