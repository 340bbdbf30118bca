package flat_test

import (
	"encoding/binary"
	"testing"

	"github.com/cervane/cervane/internal/base/flat"
)

func TestDecoderReportsEveryTruncation(t *testing.T) {
	encoded := binary.AppendVarint(binary.AppendUvarint([]byte{7}, 1<<63), -300)
	encoded = append(encoded, 2, 'a', 'b')
	for size := range len(encoded) + 1 {
		d := flat.Decoder{Data: encoded[:size]}
		first, large, signed, text := d.ReadUint8(), d.ReadUint(), d.ReadSigned(), d.ReadString()
		isComplete := first == 7 && large == 1<<63 && signed == -300 && text == "ab"
		if expected := size == len(encoded); isComplete != expected || d.IsMalformed() == expected || d.HasMore() {
			t.Errorf("size=%d gave %d, %d, %d and %q with is_malformed=%t",
				size, first, large, signed, text, d.IsMalformed())
		}
	}
}
