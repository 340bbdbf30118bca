package contract

// BacklogHeader marks a call that an overload has delayed, and after which its client has begun a newer one. A saturated
// gateway admits it last, and the retry_after_ms of its refusal applies only to such calls.
const BacklogHeader = "Cervane-Backlog"
