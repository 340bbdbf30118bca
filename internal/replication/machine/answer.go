package machine

// AnswerSender is implemented by a HistoryReader through which a Continuation can send the start of a large answer
// while it computes the rest. The client receives the parts and then the Continuation's result, as one answer, and
// receives nothing if the Continuation fails.
type AnswerSender interface {
	// SendAnswerPart takes ownership of part. It blocks while the client is behind.
	SendAnswerPart(part []byte) error
}
