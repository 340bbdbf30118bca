package httpio

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"google.golang.org/protobuf/reflect/protoreflect"
)

// checkJSONAmounts refuses an amount that is written with a fraction or an
// exponent. protojson reads 75.00 as 75, where the writer means 7500 minor
// units. data must be a valid encoding of a message with descriptor.
func checkJSONAmounts(data []byte, descriptor protoreflect.MessageDescriptor) error {
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.UseNumber()
	var object map[string]any
	if err := decoder.Decode(&object); err != nil {
		return err
	}
	return checkObjectAmounts(object, descriptor.Fields())
}

func checkObjectAmounts(object map[string]any, fields protoreflect.FieldDescriptors) error {
	for _, key := range slices.Sorted(maps.Keys(object)) {
		field := fields.ByJSONName(key)
		if field == nil {
			field = fields.ByTextName(key)
		}
		if field == nil || field.IsMap() {
			continue
		}
		if err := checkFieldAmounts(object[key], field); err != nil {
			return fmt.Errorf("%s%w", key, err)
		}
	}
	return nil
}

// checkFieldAmounts returns an error whose text continues the path of field.
func checkFieldAmounts(value any, field protoreflect.FieldDescriptor) error {
	switch value := value.(type) {
	case []any:
		for index, item := range value {
			if err := checkFieldAmounts(item, field); err != nil {
				return fmt.Errorf("[%d]%w", index, err)
			}
		}
	case map[string]any:
		if err := checkObjectAmounts(value, field.Message().Fields()); err != nil {
			return fmt.Errorf(".%w", err)
		}
	case string:
		return checkFieldAmounts(json.Number(value), field)
	case json.Number:
		if isAmountField(field) && strings.ContainsAny(string(value), ".eE") {
			return fmt.Errorf("=%.40s has a fraction or an exponent, expected an integer of minor units "+
				"(7500 for 75.00 in a currency with 2 decimal places)", strconv.Quote(string(value)))
		}
	}
	return nil
}

// isAmountField follows the API's convention that an int64 is an amount unless it is a time.
func isAmountField(field protoreflect.FieldDescriptor) bool {
	return field.Kind() == protoreflect.Int64Kind && !strings.HasSuffix(string(field.Name()), "_ms")
}
