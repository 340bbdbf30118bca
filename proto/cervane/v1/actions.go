package cervanev1

// MatchesAction applies the filters from_ms, kind and operator.
func (r *ListOperatorActionsRequest) MatchesAction(action *OperatorAction) bool {
	return action.Kind != ActionKind_ACTION_KIND_UNSPECIFIED && action.TimeMs >= r.GetFromMs() &&
		(r.GetKind() == ActionKind_ACTION_KIND_UNSPECIFIED || r.Kind == action.Kind) &&
		(r.GetOperator() == "" || r.Operator == action.Actor.GetSubject())
}
