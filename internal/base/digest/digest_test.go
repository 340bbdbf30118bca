package digest_test

import (
	"bytes"
	"crypto/sha256"
	"math/rand/v2"
	"testing"

	"github.com/cervane/cervane/internal/base/digest"
)

func TestBatchEqualsTheStandardLibrary(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	random := rand.New(source)
	var batch digest.Batch
	for messageCount := range 100 {
		messages, targets := make([][]byte, messageCount), make([][]byte, messageCount)
		for index := range messages {
			messages[index], targets[index] = make([]byte, random.IntN(70)), make([]byte, 16<<random.IntN(2))
			_, _ = source.Read(messages[index])
			batch.AddMessage(targets[index], messages[index])
		}
		batch.Flush()
		for index, message := range messages {
			if expected := sha256.Sum256(message); !bytes.HasPrefix(expected[:], targets[index]) {
				t.Fatalf("message=%x has digest=%x, expected %x", message, targets[index], expected)
			}
		}
	}
}

func BenchmarkDigest(b *testing.B) {
	var message, target [sha256.Size]byte
	b.Run("batch", func(b *testing.B) {
		var batch digest.Batch
		for b.Loop() {
			batch.AddMessage(target[:], message[:])
		}
	})
	b.Run("standard", func(b *testing.B) {
		for b.Loop() {
			target = sha256.Sum256(message[:])
		}
	})
}
