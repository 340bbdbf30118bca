package graph

// components describes the strongly connected components of a Problem.
type components struct {
	// labels is equal for two participants exactly if they lie on a common closed walk.
	labels []int32
	// finishOrder is each participant's position in a depth-first postorder.
	finishOrder []int32
}

// isCyclic reports whether edge lies on a cycle of any length.
func (c components) isCyclic(edge Edge) bool {
	return c.labels[edge.Debtor] == c.labels[edge.Creditor]
}

// isBackEdge reports whether edge runs against the depth-first order. Every
// cycle contains such an edge, and an acyclic graph has none.
func (c components) isBackEdge(edge Edge) bool {
	return c.finishOrder[edge.Debtor] < c.finishOrder[edge.Creditor]
}

// listCreditors returns the edges with capacity in compressed sparse row form:
// the creditors of participant p are creditors[starts[p]:starts[p+1]].
func listCreditors(participantCount int, edges []Edge) (starts, creditors []int32) {
	starts = make([]int32, participantCount+1)
	for _, edge := range edges {
		if edge.Capacity > 0 {
			starts[edge.Debtor]++
		}
	}
	for participant := range participantCount {
		starts[participant+1] += starts[participant]
	}
	creditors = make([]int32, starts[participantCount])
	for _, edge := range edges {
		if edge.Capacity > 0 {
			starts[edge.Debtor]--
			creditors[starts[edge.Debtor]] = edge.Creditor
		}
	}
	return starts, creditors
}

// findComponents runs Tarjan's algorithm on the edges with capacity. It uses an
// explicit stack because a chain of debts can be as long as the graph.
func findComponents(participantCount int, edges []Edge) components {
	starts, creditors := listCreditors(participantCount, edges)
	result := components{labels: make([]int32, participantCount), finishOrder: make([]int32, participantCount)}
	// Preorder numbers and labels start at 1, so that zero means unvisited and unassigned.
	preorder := make([]int32, participantCount)
	type frame struct{ participant, nextArc, lowLink int32 }
	var frames []frame
	var unassigned []int32
	var enteredCount, finishedCount int32
	enterParticipant := func(participant int32) {
		enteredCount++
		preorder[participant] = enteredCount
		frames = append(frames, frame{participant, starts[participant], enteredCount})
		unassigned = append(unassigned, participant)
	}
	for root := range int32(participantCount) {
		if preorder[root] == 0 {
			enterParticipant(root)
		}
		for len(frames) > 0 {
			top := &frames[len(frames)-1]
			if top.nextArc < starts[top.participant+1] {
				creditor := creditors[top.nextArc]
				top.nextArc++
				if preorder[creditor] == 0 {
					enterParticipant(creditor)
				} else if result.labels[creditor] == 0 {
					top.lowLink = min(top.lowLink, preorder[creditor])
				}
				continue
			}
			finished := *top
			frames = frames[:len(frames)-1]
			result.finishOrder[finished.participant] = finishedCount
			finishedCount++
			if finished.lowLink < preorder[finished.participant] {
				parent := &frames[len(frames)-1]
				parent.lowLink = min(parent.lowLink, finished.lowLink)
				continue
			}
			for result.labels[finished.participant] == 0 {
				result.labels[unassigned[len(unassigned)-1]] = finished.lowLink
				unassigned = unassigned[:len(unassigned)-1]
			}
		}
	}
	return result
}

// FindFeedbackEdges returns indexes into problem.Edges such that every cycle
// contains one of them. Searching only those edges therefore finds every cycle.
// It takes linear time and returns nothing for an acyclic graph.
func FindFeedbackEdges(problem *Problem) []int32 {
	found := findComponents(problem.ParticipantCount, problem.Edges)
	var feedback []int32
	for index, edge := range problem.Edges {
		if edge.Capacity > 0 && found.isBackEdge(edge) {
			feedback = append(feedback, int32(index))
		}
	}
	return feedback
}
