// Package dayexport copies closed days into a directory, and reads them from it without a cluster.
//
// Each day is a subdirectory YYYY-MM-DD. It has, for each ledger N, the index as ledger-N.index and the blocks, one
// after another, as ledger-N.blocks; and SHA256SUMS, in the format of sha256sum, with the digests of the indexes.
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
	"github.com/cervane/cervane/internal/settlement/archive"
	"github.com/cervane/cervane/internal/settlement/swap"
)

const (
	digestFileName     = "SHA256SUMS"
	maxConcurrentReads = 8
)

// Directory is the root of an export. It is not safe for concurrent use.
type Directory struct {
	Path string
	// index is the last one that located a block.
	index *archive.Index
}

func getFileName(ledger uint32, extension string) string {
	return fmt.Sprintf("ledger-%d.%s", ledger, extension)
}

func formatDigest(ledger uint32, digest [sha256.Size]byte) []byte {
	return fmt.Appendf(nil, "%x  %s\n", digest, getFileName(ledger, "index"))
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
	file, err := os.Open(filepath.Join(d.Path, date, getFileName(ledger, "blocks")))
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
	path := filepath.Join(d.Path, date, getFileName(ledger, "index"))
	content, indexError := os.ReadFile(path)
	digests, digestError := os.ReadFile(filepath.Join(d.Path, date, digestFileName))
	if err := errors.Join(indexError, digestError); err != nil {
		return nil, err
	}
	if digest := sha256.Sum256(content); !bytes.Contains(digests, formatDigest(ledger, digest)) {
		return nil, fmt.Errorf("%s has sha256=%x, which is not in %s", path, digest, digestFileName)
	}
	return content, nil
}

// ExportDay copies one day from source, and reports whether it was new. It never replaces a day: one
// that differs was closed again after a restore, and the members may hold statements of both versions.
func (d *Directory) ExportDay(ctx context.Context, source archive.Source, date string) (isNew bool, err error) {
	indexes, err := source.ReadIndexes(ctx, date)
	if err != nil {
		return false, err
	}
	var digests []byte
	for _, index := range indexes {
		digests = append(digests, formatDigest(index.Ledger, index.SHA256)...)
	}
	target := filepath.Join(d.Path, date)
	switch existing, err := os.ReadFile(filepath.Join(target, digestFileName)); {
	case err == nil && !bytes.Equal(existing, digests):
		return false,
			fmt.Errorf("%s holds other statements than the cluster has for that date; move it away first", target)
	case !errors.Is(err, fs.ErrNotExist):
		return false, err
	}
	return true, atomicfile.CreateDirectory(target, digestFileName, func(staging string) error {
		for _, index := range indexes {
			if err := copyLedger(ctx, source, index, staging); err != nil {
				return err
			}
		}
		return atomicfile.Write(filepath.Join(staging, digestFileName), digests)
	})
}

func copyLedger(ctx context.Context, source archive.Source, index *archive.Index, directory string) error {
	blocks, group := make([][]byte, len(index.Blocks)), errgroup.Group{}
	group.SetLimit(maxConcurrentReads)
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
	return errors.Join(
		atomicfile.Write(filepath.Join(directory, getFileName(index.Ledger, "blocks")), bytes.Join(blocks, nil)),
		atomicfile.Write(filepath.Join(directory, getFileName(index.Ledger, "index")), content))
}
