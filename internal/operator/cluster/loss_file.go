package cluster

import (
	"bufio"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"google.golang.org/protobuf/encoding/protojson"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// lostWriteLine is one line of ledger-N.jsonl. JSON keeps every ID exactly as it is.
type lostWriteLine struct {
	Cursor uint64 `json:"cursor"`
	TimeMS int64  `json:"time_ms"`
	Actor  string `json:"actor,omitempty"`
	// ActorRole is the name of a pb.ActorRole. Releases up to 0.3.0 wrote neither it nor ActorTokenID.
	ActorRole    string          `json:"actor_role,omitempty"`
	ActorTokenID string          `json:"actor_token_id,omitempty"`
	Command      json.RawMessage `json:"command"`
}

func getLostWritesPath(directory string, ledger uint32) string {
	return filepath.Join(directory, fmt.Sprintf("ledger-%d.jsonl", ledger))
}

// lostWriteFiles writes one ledger's file after another. closeFile returns the first error.
type lostWriteFiles struct {
	directory   string
	writeCounts map[uint32]int
	file        *os.File
	buffer      *bufio.Writer
	err         error
}

func (f *lostWriteFiles) appendWrite(ledger uint32, write *LostWrite) {
	f.writeCounts[ledger]++
	if f.writeCounts[ledger] == 1 && f.closeFile() == nil {
		f.file, f.err = os.OpenFile(getLostWritesPath(f.directory, ledger), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
		f.buffer = bufio.NewWriter(f.file)
	}
	if f.err != nil {
		return
	}
	line := lostWriteLine{Cursor: write.Cursor, TimeMS: write.TimeMS, Actor: write.Actor.Subject}
	if role, tokenID := write.Actor.GetToken(); role != pb.ActorRole_ACTOR_ROLE_UNSPECIFIED {
		line.ActorRole, line.ActorTokenID = role.String(), tokenID
	}
	line.Command, f.err = protojson.MarshalOptions{UseProtoNames: true}.Marshal(write.Command)
	if f.err == nil {
		f.err = json.NewEncoder(f.buffer).Encode(line)
	}
}

func (f *lostWriteFiles) closeFile() error {
	if f.file != nil {
		f.err = errors.Join(f.err, f.buffer.Flush(), f.file.Sync(), f.file.Close())
		f.file = nil
	}
	return f.err
}

// readLostWrites passes each command of a ledger's file to visit, with its line number from 1.
func readLostWrites(path string, expectedCount int, visit func(lineNumber int, command *pb.LedgerCommand) error) error {
	file, err := os.Open(path)
	if expectedCount == 0 && errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	scanner, lineNumber := bufio.NewScanner(file), 0
	for scanner.Scan() {
		lineNumber++
		line, command := lostWriteLine{}, &pb.LedgerCommand{}
		err := json.Unmarshal(scanner.Bytes(), &line)
		if err == nil {
			err = protojson.Unmarshal(line.Command, command)
		}
		if err == nil && command.Kind == nil {
			err = errors.New("command is empty")
		}
		if role := pb.ActorRole_value[line.ActorRole]; role != 0 {
			command.Reapplication = cmp.Or(command.Reapplication, &pb.Reapplication{})
			command.Reapplication.Actor =
				&pb.Actor{Subject: line.Actor, Role: pb.ActorRole(role), TokenId: line.ActorTokenID}
		}
		if err == nil {
			err = visit(lineNumber, command)
		}
		if err != nil {
			return fmt.Errorf("%s, line %d: %w", path, lineNumber, err)
		}
	}
	if err := scanner.Err(); err != nil {
		return fmt.Errorf("%s, line %d: %w", path, lineNumber+1, err)
	}
	if lineNumber != expectedCount {
		return fmt.Errorf("%s has %d lines, but write_counts in %s expects %d", path, lineNumber, lossFileName,
			expectedCount)
	}
	return nil
}
