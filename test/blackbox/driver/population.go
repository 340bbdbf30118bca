package driver

import (
	"context"
	"fmt"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/client"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/blackbox/record"
)

const (
	maxAmount    = 1000
	ampleBalance = 1_000_000_000
	// scarceBalance funds about three legs, so concurrent cycles contend for it.
	scarceBalance          = 1500
	scarceParticipantCount = 12
	// scarceLedgerCount concentrates that contention on few accounts.
	scarceLedgerCount = 3
)

// participant is a member with a token of its own.
type participant struct {
	name string
	// session retries, and prober does not.
	session, prober session
}

type population struct {
	// The first 5% of ample are busy. The operator acts for all of ample.
	ample  []string
	scarce []participant
	// selfLocking has one participant for each element of behaviors.
	selfLocking []participant
}

func (d *Driver) createPopulation(ctx context.Context) error {
	balances := map[string]int64{}
	for index := range d.options.ParticipantCount {
		name := fmt.Sprintf("%sp%d", d.prefix, index)
		d.population.ample = append(d.population.ample, name)
		balances[name] = ampleBalance
	}
	for index := range scarceParticipantCount {
		member, _, err := d.issueToken(ctx, fmt.Sprintf("%sscarce%d", d.prefix, index), 0)
		if err != nil {
			return err
		}
		d.population.scarce = append(d.population.scarce, member)
		balances[member.name] = scarceBalance
	}
	for _, behavior := range behaviors {
		member, _, err := d.issueToken(ctx, d.prefix+behavior.name, 0)
		if err != nil {
			return err
		}
		request := &pb.ConfigureParticipantRequest{
			RequestId: d.createID(), Participant: member.name, SelfLocking: proto.Bool(true),
		}
		if _, err := recordCall(ctx, member.session, record.Call, member.session.ConfigureParticipant,
			request); err != nil {
			return err
		}
		d.population.selfLocking = append(d.population.selfLocking, member)
		balances[member.name] = ampleBalance
	}
	return d.depositBalances(ctx, balances)
}

// issueToken returns a participant with a new token. A lifetime of 0 selects the default.
func (d *Driver) issueToken(
	ctx context.Context, name string, lifetime time.Duration,
) (participant, *pb.IssueTokenResponse, error) {
	// The reply is not recorded: it is a credential.
	response, err := d.operator.IssueToken(ctx, &pb.IssueTokenRequest{
		Role: pb.TokenRole_TOKEN_ROLE_PARTICIPANT, Subject: name, LifetimeMs: lifetime.Milliseconds(),
	})
	if err != nil {
		return participant{}, nil, fmt.Errorf("IssueToken for %s: %w", name, err)
	}
	holder := participant{
		name, d.operator.switchToken(name, response.Token), d.prober.switchToken(name, response.Token),
	}
	return holder, response, nil
}

func (d *Driver) depositBalances(ctx context.Context, balances map[string]int64) error {
	writer := d.operator.NewWriter(client.PipelineOptions{MaxInFlight: maxInFlight})
	defer writer.Close()
	var acknowledged sync.WaitGroup
	for name, balance := range balances {
		for _, ledger := range d.network.Ledgers {
			acknowledged.Add(1)
			d.sendWrite(ctx, writer, record.Write, d.newDeposit(ledger.Ledger, name, balance), func(*pb.Error) {
				acknowledged.Done()
			})
		}
	}
	acknowledged.Wait()
	return ctx.Err()
}
