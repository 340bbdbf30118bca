// Package concurrent runs calls concurrently and limits their number.
package concurrent

import "sync"

// MapItems returns call(input) for each of inputs, in their order.
func MapItems[Input, Output any](inputs []Input, call func(Input) Output) []Output {
	outputs := make([]Output, len(inputs))
	var calls sync.WaitGroup
	for index, input := range inputs {
		calls.Go(func() { outputs[index] = call(input) })
	}
	calls.Wait()
	return outputs
}
