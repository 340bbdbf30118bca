package replay

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/server/auth"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// maxSetUpCalls bounds the concurrent unary calls of the set-up.
const maxSetUpCalls = 1000

// agentSet runs the agents of the participants that have no mandate. Its
// methods belong to one goroutine at a time.
type agentSet struct {
	run    *run
	agents map[string]*client.Agent
	// running holds the function that stops each agent that has not vanished, and waits for it.
	running map[string]func()
}

func newAgentSet(r *run) *agentSet {
	return &agentSet{run: r, agents: map[string]*client.Agent{}, running: map[string]func(){}}
}

// startAll withdraws the mandate of each of the day's agents and starts it.
func (s *agentSet) startAll(ctx context.Context) error {
	r := s.run
	var group errgroup.Group
	group.SetLimit(maxSetUpCalls)
	for _, participant := range r.day.agents {
		token, _, err := r.access.IssueToken(auth.ScopeParticipant, participant, r.getTokenLifetime())
		if err != nil {
			return errors.Join(err, group.Wait())
		}
		own := r.client.WithToken(token)
		s.agents[participant] = client.NewAgent(own, client.AgentConfig{Participant: participant})
		group.Go(func() error {
			_, err := own.ConfigureParticipant(ctx, &pb.ConfigureParticipantRequest{
				RequestId: r.writer.createRequestID(), Participant: participant, SelfLocking: new(true),
			})
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return fmt.Errorf("withdraw a mandate: %w", err)
	}
	for _, participant := range r.day.agents {
		s.resumeAgent(ctx, participant)
	}
	return nil
}

// resumeAgent starts the agent of participant, if it has one that is not running.
func (s *agentSet) resumeAgent(ctx context.Context, participant string) {
	if !s.isVanished(participant) {
		return
	}
	ctx, cancel := context.WithCancel(ctx)
	done := make(chan struct{})
	go func() {
		defer close(done)
		if err := s.agents[participant].Run(ctx); ctx.Err() == nil {
			s.run.fail(fmt.Errorf("agent of participant %q: %w", participant, err))
		}
	}()
	s.running[participant] = func() {
		cancel()
		<-done
	}
}

// stopAgent stops the agent of participant, if it is running.
func (s *agentSet) stopAgent(participant string) {
	if stop, isRunning := s.running[participant]; isRunning {
		stop()
		delete(s.running, participant)
	}
}

// endBackOffs clears the missed locks of the backed-off participants whose
// agents run. Injected faults and absences can earn them minutes of back-off.
// The caller repeats it, so a failed call needs no handling.
func (s *agentSet) endBackOffs(ctx context.Context, status *pb.ClusterStatus) {
	for _, finder := range status.GetFinders() {
		for _, participant := range finder.Status.GetBackedOffParticipants() {
			if s.running[participant] != nil && finder.Status.Active {
				s.clearMissedLocks(ctx, participant)
			}
		}
	}
}

func (s *agentSet) clearMissedLocks(ctx context.Context, participant string) {
	r := s.run
	accounts, _ := r.client.ListAccounts(ctx, &pb.ListAccountsRequest{Participant: participant, AllowPartial: true})
	for _, account := range accounts.GetAccounts() {
		if account.LockRecord != nil && !account.Suspended {
			_, _ = r.client.ConfigureParticipant(ctx, &pb.ConfigureParticipantRequest{
				RequestId: r.writer.createRequestID(), Participant: participant,
				Ledgers: []uint32{account.Ledger}, Suspended: new(false),
			})
		}
	}
}

func (s *agentSet) stopAll() {
	for participant := range s.running {
		s.stopAgent(participant)
	}
}

func (s *agentSet) isVanished(participant string) bool {
	return s.agents[participant] != nil && s.running[participant] == nil
}
