package advice

// maxSum bounds every sum of amounts, so that adding two of them or rounding one up cannot overflow.
const maxSum = 4_000_000_000_000_000_000

func addCapped(left, right int64) int64 {
	return min(min(left, maxSum)+min(right, maxSum), maxSum)
}

// getGridStep returns the value of the second significant decimal digit of amount, and at least 1.
func getGridStep(amount int64) int64 {
	step := int64(1)
	for amount/step >= 100 {
		step *= 10
	}
	return step
}

// RoundDown rounds amount down to two significant decimal digits.
func RoundDown(amount int64) int64 {
	return amount - amount%getGridStep(amount)
}

// ConcealFunds returns what another participant may learn of an account's funds.
func ConcealFunds(funds int64) int64 { return RoundDown(roundToVisibleBits(funds)) }

// RoundUp rounds amount up to two significant decimal digits.
func RoundUp(amount int64) int64 {
	amount = min(amount, maxSum)
	if rounded := RoundDown(amount); rounded < amount {
		return rounded + getGridStep(amount)
	}
	return amount
}
