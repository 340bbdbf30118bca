package wire

import (
	"slices"
	"testing"
)

func TestWritesRoundTrip(t *testing.T) {
	attributes := Attributes{Reference: "Invoice 7", CounterpartyID: "B-7", DueAtMS: 1.7e12, ValueDate: 20_000}
	posts := []Post{
		{Debtor: "a", ID: "first", Creditor: "b", Amount: 1e18, Attempt: 3},
		{Debtor: "a", ID: "second", Creditor: "b", Amount: 1, Attributes: attributes},
	}
	actor := Actor{Subject: "a", TokenID: "token"}
	encode := func(batch []byte, post *Post) []byte {
		if batch == nil {
			batch = StartWrites(nil, actor)
		}
		return AppendPost(batch, post)
	}
	checkRoundTrip(t, posts, encode, func(batch []byte) ([]Post, error) {
		reader := NewWriteReader(batch)
		return collectItems(func(post *Post) bool {
			var write Write
			isRead := reader.ReadWrite(&write)
			*post = write.Post
			return isRead && reader.Actor == actor
		}, reader.GetError)
	})
}

func TestRevealsRoundTrip(t *testing.T) {
	reveals := []Reveal{
		{Secret: Hash{1}, TimeMS: 1.8e12, HashlockPrefix: 1<<32 - 1},
		{Secret: Hash{31: 2}, TimeMS: 1.8e12 - 1, IsLockReport: true},
	}
	encoded := EncodeReveals(reveals...)
	if actual, err := DecodeReveals(nil, encoded); err != nil || !slices.Equal(actual, reveals) {
		t.Errorf("decoded %v with error=%v, expected %v", actual, err, reveals)
	}
	if _, err := DecodeReveals(nil, encoded[:len(encoded)-1]); err == nil {
		t.Error("truncated reveals were decoded without an error")
	}
}
