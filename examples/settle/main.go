// Command settle shows the Go SDK. It funds three firms, starts an agent for one
// of them, posts a cycle of debts and waits until the cluster has settled it.
//
// It reads CERVANE_ADDRESS, CERVANE_CA_FILE and, in CERVANE_TOKEN, an operator's token.
package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"time"

	"github.com/cervane/cervane/client"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func main() {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	config := client.Config{
		Addresses: []string{os.Getenv("CERVANE_ADDRESS")},
		CAFile:    os.Getenv("CERVANE_CA_FILE"),
		Token:     os.Getenv("CERVANE_TOKEN"),
	}
	if err := settleCycle(ctx, config, os.Stdout); err != nil {
		log.Fatal(err)
	}
}

func settleCycle(ctx context.Context, config client.Config, output io.Writer) error {
	operator, err := client.New(config)
	if err != nil {
		return err
	}
	defer operator.Close()

	// IDs make writes idempotent, so each run of this program needs its own.
	id := rand.Text()
	debts := []*pb.PostObligationRequest{
		{Ledger: 1, Id: id, Debtor: "acme", Creditor: "birch", Amount: 250_00},
		{Ledger: 2, Id: id, Debtor: "birch", Creditor: "cedar", Amount: 250_00},
		{Ledger: 3, Id: id, Debtor: "cedar", Creditor: "acme", Amount: 250_00},
	}
	firms := map[string]*client.Client{}
	for _, debt := range debts {
		firms[debt.Debtor], err = enrollFirm(ctx, operator, debt)
		if err != nil {
			return err
		}
	}

	// Birch withdraws its mandate, so only its agent can move its funds into escrow.
	if _, err := firms["birch"].ConfigureParticipant(ctx,
		&pb.ConfigureParticipantRequest{RequestId: id, SelfLocking: new(true)}); err != nil {
		return err
	}
	ctx, stopAgent := context.WithCancelCause(ctx)
	defer stopAgent(nil)
	go func() { stopAgent(client.NewAgent(firms["birch"], client.AgentConfig{Participant: "birch"}).Run(ctx)) }()

	for _, debt := range debts {
		if _, err := firms[debt.Debtor].PostObligation(ctx, debt); err != nil {
			return err
		}
	}
	for _, debt := range debts {
		obligation, err := waitUntilClosed(ctx, firms[debt.Debtor], debt)
		if err != nil {
			return errors.Join(err, context.Cause(ctx))
		}
		fmt.Fprintf(output, "%s paid %s %d on ledger %d\n",
			obligation.Debtor, obligation.Creditor, obligation.Settled, obligation.Ledger)
	}
	return nil
}

// enrollFirm funds the debtor of debt and returns a client with that firm's own token.
func enrollFirm(ctx context.Context, operator *client.Client, debt *pb.PostObligationRequest) (*client.Client, error) {
	deposit := &pb.FundsRequest{
		Ledger: debt.Ledger, Participant: debt.Debtor, Amount: debt.Amount, RequestId: "deposit/" + debt.Id,
	}
	if _, err := operator.Deposit(ctx, deposit); err != nil {
		return nil, err
	}
	issued, err := operator.IssueToken(ctx,
		&pb.IssueTokenRequest{Role: pb.TokenRole_TOKEN_ROLE_PARTICIPANT, Subject: debt.Debtor})
	if err != nil {
		return nil, err
	}
	return operator.WithToken(issued.Token), nil
}

// waitUntilClosed returns the last state that WatchObligation sends.
func waitUntilClosed(ctx context.Context, firm *client.Client, debt *pb.PostObligationRequest) (*pb.Obligation, error) {
	stream, err := firm.WatchObligation(ctx, &pb.GetObligationRequest{Ledger: debt.Ledger, Id: debt.Id})
	if err != nil {
		return nil, err
	}
	defer stream.Close()
	var latest *pb.Obligation
	for stream.Receive() {
		latest = stream.Msg()
	}
	return latest, stream.Err()
}
