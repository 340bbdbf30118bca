package httpio

import (
	"encoding/json"
	"slices"

	"github.com/cervane/cervane/internal/api/contract"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// hiddenJSONFields lists, by the JSON value of hidden_party, the fields that a participant's stream clears.
var hiddenJSONFields = map[any][]string{
	pb.HiddenParty_HIDDEN_PARTY_PAYER.String(): {"payerBalance", "payerReserved"},
	pb.HiddenParty_HIDDEN_PARTY_PAYEE.String(): {"payeeBalance", "credited"},
}

// marshalEventsJSON sets the cycle ID of each leg event in batch, and leaves out hidden fields instead of writing 0.
func marshalEventsJSON(batch *pb.LedgerEventBatch) ([]byte, error) {
	for _, event := range batch.Events {
		contract.SetCycleID(event.GetLeg())
	}
	encoded, err := jsonOptions.Marshal(batch)
	if err != nil || !slices.ContainsFunc(batch.Events, hasHiddenParty) {
		return encoded, err
	}
	// The JSON form has strings for 64-bit integers, so no number loses precision.
	var object map[string]any
	if err := json.Unmarshal(encoded, &object); err != nil {
		return nil, err
	}
	for _, event := range object["events"].([]any) {
		for _, value := range event.(map[string]any) {
			fields, _ := value.(map[string]any)
			for _, name := range hiddenJSONFields[fields["hiddenParty"]] {
				delete(fields, name)
			}
		}
	}
	return json.Marshal(object)
}

func hasHiddenParty(event *pb.LedgerEvent) bool {
	return event.GetTransfer().GetHiddenParty() != 0 || event.GetLeg().GetHiddenParty() != 0
}
