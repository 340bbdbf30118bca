package compatibility_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protodesc"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/descriptorpb"
	"google.golang.org/protobuf/types/dynamicpb"

	"github.com/cervane/cervane/client"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const recordingFile = "recording.json"

var errStreamComplete = errors.New("stream has reached last_cursor")

// recording is what a release answered before it was killed or backed up.
type recording struct {
	// Schema is the release's FileDescriptorSet. Fields that it lacks are not compared.
	Schema []byte
	// Prefixes are the arguments of sendScript.
	Prefixes []string
	// HasFeatures is true if sendFeatures has run with each prefix too.
	HasFeatures bool
	IsBackup    bool
	// Answers holds the encoded results of readScriptAnswers and readEvents.
	Answers map[string][][]byte
	// Cursors holds each ledger's last cursor, and StatementUntilMS the end of the statements.
	Cursors          []uint64
	StatementUntilMS int64
	// PageToken continues the list of the first prefix's obligations.
	PageToken string
	Tokens    []recordedToken
	// LoadCount is the number of acknowledged calls of postLoadCycles.
	LoadCount   int
	CrashTimeMS int64
}

func loadRecording(t *testing.T, directory string) *recording {
	loaded := new(recording)
	content := requireValue(os.ReadFile(filepath.Join(directory, recordingFile)))(t)
	requireValue(0, json.Unmarshal(content, loaded))(t)
	return loaded
}

// getSettings returns those of the recorded cluster.
func (r *recording) getSettings() []string {
	if r.HasFeatures {
		return featureSettings
	}
	return releaseSettings
}

func (r *recording) saveFile(t *testing.T, directory string) {
	schema := new(descriptorpb.FileDescriptorSet)
	for file := range protoregistry.GlobalFiles.RangeFiles {
		if file.Package() == "cervane.v1" {
			schema.File = append(schema.File, protodesc.ToFileDescriptorProto(file))
		}
	}
	r.Schema = requireValue(proto.Marshal(schema))(t)
	requireValue(0, os.WriteFile(filepath.Join(directory, recordingFile), requireValue(json.Marshal(r))(t), 0o600))(t)
}

// answerSet maps the name of a query to its results.
type answerSet map[string][]proto.Message

func addAnswers[T proto.Message](answers answerSet, name string, messages ...T) {
	for _, message := range messages {
		answers[name] = append(answers[name], message)
	}
}

func (r *recording) addAnswers(t *testing.T, answers answerSet) {
	for name, messages := range answers {
		for _, message := range messages {
			r.Answers[name] = append(r.Answers[name], requireValue(proto.Marshal(message))(t))
		}
	}
}

// readScriptAnswers returns everything that sendScript has left, which no load changes.
func (r *recording) readScriptAnswers(t *testing.T, operator *client.Client) answerSet {
	ctx, answers := t.Context(), answerSet{}
	for _, prefix := range r.Prefixes {
		for _, role := range scriptRoles {
			name := prefix + role
			addAnswers(answers, "accounts",
				collectItems(t, operator.IterateAccounts(ctx, &pb.ListAccountsRequest{Participant: name}))...)
			addAnswers(answers, "positions",
				collectItems(t, operator.IteratePositions(ctx, &pb.ListPositionsRequest{Participant: name}))...)
			statement := &pb.GetStatementRequest{Ledger: 1, Participant: name, UntilMs: r.StatementUntilMS}
			addAnswers(answers, "statements", requireValue(operator.GetStatement(ctx, statement))(t).Statement)
		}
		filter := &pb.ListObligationsRequest{Participant: prefix + "debtor"}
		for _, o := range collectItems(t, operator.IterateObligations(ctx, filter)) {
			addAnswers(answers, "obligations", o)
			payments := &pb.ListPaymentsRequest{Ledger: o.Ledger, Debtor: o.Debtor, Id: o.Id}
			addAnswers(answers, "payments", collectItems(t, operator.IteratePayments(ctx, payments))...)
		}
		for _, id := range []string{"netted", "never-posted"} {
			request := &pb.GetCycleRequest{SubmissionId: prefix + id}
			addAnswers(answers, "cycles", requireValue(operator.GetCycle(ctx, request))(t))
		}
		addAnswers(answers, "tokens",
			collectItems(t, operator.IterateTokens(ctx, &pb.ListTokensRequest{Subject: prefix + "debtor"}))...)
	}
	addAnswers(answers, "members", collectItems(t, operator.IterateMembers(ctx, &pb.ListMembersRequest{}))...)
	if r.HasFeatures {
		r.addFeatureAnswers(t, answers, operator)
	}
	if r.PageToken != "" {
		addAnswers(answers, "continued page",
			collectItems(t, operator.IterateObligations(ctx, &pb.ListObligationsRequest{PageToken: r.PageToken}))...)
	}
	return answers
}

// readEvents returns the batches of a ledger from afterCursor to lastCursor.
func readEvents(
	t *testing.T, operator *client.Client, ledger uint32, afterCursor, lastCursor uint64,
) (batches []*pb.LedgerEventBatch) {
	request := &pb.StreamLedgerEventsRequest{Ledger: ledger, AfterCursor: afterCursor}
	err := operator.FollowLedger(t.Context(), request, func(batch *pb.LedgerEventBatch) error {
		if len(batch.Events) > 0 && batch.Cursor <= lastCursor {
			batches = append(batches, batch)
		}
		if batch.Cursor >= lastCursor {
			return errStreamComplete
		}
		return nil
	})
	if !errors.Is(err, errStreamComplete) {
		t.Fatalf("FollowLedger(ledger=%d, after_cursor=%d): %v", ledger, afterCursor, err)
	}
	return batches
}

func readCursors(t *testing.T, operator *client.Client) (cursors []uint64) {
	status := requireValue(operator.GetClusterStatus(t.Context(), &pb.GetClusterStatusRequest{}))(t)
	for _, ledger := range status.Ledgers {
		cursors = append(cursors, ledger.Status.GetCursor())
	}
	return cursors
}

func formatEventsName(ledger uint32) string { return fmt.Sprint("events of ledger ", ledger) }

// requireSameAnswers repeats the queries of the recording, and compares the fields that its release had.
func (r *recording) requireSameAnswers(t *testing.T, operator *client.Client) {
	t.Helper()
	answers := r.readScriptAnswers(t, operator)
	for index, cursor := range r.Cursors {
		ledger := uint32(index + 1)
		addAnswers(answers, formatEventsName(ledger), readEvents(t, operator, ledger, 0, cursor)...)
	}
	expectedAnswers := maps.Clone(r.Answers)
	expectedAnswers["tokens"] = slices.DeleteFunc(slices.Clone(r.Answers["tokens"]), func(encoded []byte) bool {
		token := new(pb.ListedToken)
		requireValue(0, proto.Unmarshal(encoded, token))(t)
		return token.Identity.ExpiresAtMs <= time.Now().UnixMilli() // An expired token is not listed.
	})
	schema := new(descriptorpb.FileDescriptorSet)
	requireValue(0, proto.Unmarshal(r.Schema, schema))(t)
	files := requireValue(protodesc.NewFiles(schema))(t)
	for name, encodedAnswers := range expectedAnswers {
		if len(answers[name]) != len(encodedAnswers) {
			t.Fatalf("%s: count=%d, expected %d", name, len(answers[name]), len(encodedAnswers))
		}
		for index, answer := range answers[name] {
			descriptor := requireValue(files.FindDescriptorByName(proto.MessageName(answer)))(t)
			actual := r.decodeKnownFields(t, descriptor, requireValue(proto.Marshal(answer))(t))
			expected := r.decodeKnownFields(t, descriptor, encodedAnswers[index])
			if !proto.Equal(actual, expected) {
				t.Fatalf("%s[%d]={%v}, expected {%v}", name, index, actual, expected)
			}
		}
	}
}

func (r *recording) decodeKnownFields(t *testing.T, descriptor protoreflect.Descriptor, encoded []byte) proto.Message {
	message := dynamicpb.NewMessage(descriptor.(protoreflect.MessageDescriptor))
	requireValue(0, proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(encoded, message))(t)
	// A restored cluster has an ID of its own.
	if field := message.Descriptor().Fields().ByName("cluster_id"); field != nil && r.IsBackup {
		message.Clear(field)
	}
	return message
}
