package registry

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"strings"

	"github.com/cervane/cervane/internal/replication/machine"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// actionKeyPrefix starts with the marker, as no history key of the primary machine does.
	actionKeyPrefix = "\x00action"
	// maxScannedActions bounds the work for one page of a selective search.
	maxScannedActions = 20_000
)

func buildActionKey(timeMS int64) []byte {
	return binary.BigEndian.AppendUint64([]byte(actionKeyPrefix), uint64(timeMS))
}

// recordActions is idempotent, because the keys depend only on batch.
func recordActions(history machine.History, batch *pb.ActionBatch) {
	for index, action := range batch.GetActions() {
		key := binary.BigEndian.AppendUint64(buildActionKey(action.TimeMs), batch.BatchId)
		history.Put(binary.BigEndian.AppendUint32(key, uint32(index)), pb.Encode(action))
	}
}

// DescribeIssue returns the action of issuing token, without its time and actor.
func DescribeIssue(token *pb.TokenRecord) *pb.OperatorAction {
	action := &pb.OperatorAction{
		Kind:    pb.ActionKind_ACTION_KIND_ISSUE_TOKEN,
		Details: fmt.Sprintf("token_id=%s scope=%s subject=%s", token.TokenId, token.Scope, token.Subject),
	}
	if len(token.Permissions) > 0 {
		action.Details += " permissions=" + strings.Join(token.Permissions, ",")
	}
	// An operator may have the name of a participant.
	if token.Scope == "participant" {
		action.Participant = token.Subject
	}
	return action
}

// changeRecorder lists a change among the actions in the entry that makes it, so that no fault separates the two.
type changeRecorder struct {
	history machine.History
	// template is pb.RegistryCommand.action.
	template *pb.OperatorAction
}

// recordChange does nothing without a template. suffix tells action from the others of its millisecond.
func (r changeRecorder) recordChange(action *pb.OperatorAction, suffix string) {
	if r.template != nil {
		action.TimeMs, action.Actor = r.template.TimeMs, r.template.Actor
		r.history.Put(append(buildActionKey(action.TimeMs), suffix...), pb.Encode(action))
	}
}

func (r changeRecorder) recordMemberChange(kind pb.ActionKind, name string) {
	r.recordChange(&pb.OperatorAction{Kind: kind, Participant: name}, string(rune(kind))+name)
}

// recordIssues lists the issue of each new token among tokens that was signed without a gateway, or for the operator
// who sends the command.
func (s *state) recordIssues(recorder changeRecorder, tokens []*pb.TokenRecord) {
	for _, token := range tokens {
		if len(s.tokens.findTokens(&pb.TokensQuery{TokenId: token.TokenId})) > 0 {
			continue
		}
		tokenRecorder := recorder
		if token.Issuer != "" {
			tokenRecorder.template = &pb.OperatorAction{
				TimeMs: token.IssuedAtMs,
				Actor:  &pb.Actor{Subject: token.Issuer, Role: pb.ActorRole_ACTOR_ROLE_OPERATOR},
			}
		}
		tokenRecorder.recordChange(DescribeIssue(token), token.TokenId)
	}
}

// listActions adds one page to result. Its token is the next key.
func listActions(history machine.HistoryReader, query *pb.OperatorActionsQuery, result *pb.RegistryResult) error {
	filter := query.GetFilter()
	start, end := buildActionKey(filter.GetFromMs()), buildActionKey(math.MaxInt64)
	if filter.GetUntilMs() != 0 {
		end = buildActionKey(filter.UntilMs)
	}
	if bytes.Compare(query.GetPageToken(), start) > 0 {
		start = query.PageToken
	}
	budget, scannedCount := pb.NewPageBudget(filter.GetLimit()), 0
	var decodeError error
	scanError := history.Scan(start, end, func(key, value []byte) bool {
		scannedCount++
		if budget.IsSpent() || scannedCount > maxScannedActions {
			result.NextPageToken = bytes.Clone(key)
			return false
		}
		action := &pb.OperatorAction{}
		decodeError = action.UnmarshalVT(value)
		if decodeError != nil {
			return false
		}
		isOfParticipant := filter.GetParticipant() == "" || filter.Participant == action.Participant
		if isOfParticipant && filter.MatchesAction(action) {
			result.Actions = append(result.Actions, action)
			budget.ChargeItem(action)
		}
		return true
	})
	return errors.Join(scanError, decodeError)
}
