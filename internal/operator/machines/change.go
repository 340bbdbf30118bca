package machines

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cervane/cervane/internal/base/wait"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	changeTimeout = 30 * time.Second
	// maxRetryDelay separates the attempts of competing proposers.
	maxRetryDelay = 200 * time.Millisecond
	// forcedVersionStep lets a forced change win over what the removed voters may have decided meanwhile.
	forcedVersionStep = 1000
	// A ballot is a round in the high bits, and a random value in the low ballotRoundShift bits.
	ballotRoundShift = 40
)

// ErrNoChange is returned by a Mutation that has nothing to do. The change then succeeds without a new version.
var ErrNoChange = errors.New("the cluster state needs no change")

// ErrNotDecided reports an attempt that has lost to another client's, or that has too few votes.
var ErrNotDecided = errors.New("the change was not decided")

// Mutation modifies a copy of the present state, and returns its entry in the operators' log, or nil. It runs again
// for each state that another client decides first.
type Mutation func(next *State) (*pb.OperatorAction, error)

// NewAction describes a change of this client.
func (c *Client) NewAction(format string, arguments ...any) *pb.OperatorAction {
	return NewAction(c.actor, fmt.Sprintf(format, arguments...))
}

// ChangeState makes the voters decide the result of mutate, and stores it. After an error the change may still take
// effect, once. The caller delivers the state with Synchronize.
func (c *Client) ChangeState(ctx context.Context, mutate Mutation) error {
	ctx, cancel := context.WithTimeout(ctx, changeTimeout)
	defer cancel()
	proposer := proposer{client: c, changeID: newChangeID()}
	for {
		view, err := c.RefreshState(ctx)
		switch {
		case err != nil || view.State.hasChange(proposer.changeID):
			return err
		case !view.HasVoterMajority():
			return view.CheckVoterMajority()
		}
		proposer.base = view.State
		err = proposer.decideSuccessor(ctx, mutate)
		switch {
		case errors.Is(err, ErrNoChange):
			return nil
		case err != nil && !errors.Is(err, ErrNotDecided), err == nil && c.store.GetState().hasChange(proposer.changeID):
			return err
		case !wait.SleepUnlessDone(ctx, rand.N(maxRetryDelay)):
			return cmp.Or(err, context.Cause(ctx))
		}
	}
}

// CheckVoterMajority explains why HasVoterMajority is false.
func (v *View) CheckVoterMajority() error {
	if v.HasVoterMajority() {
		return nil
	}
	voters := v.State.ListVoters()
	silent := v.ListSilent(voters)
	for _, host := range silent {
		if errors.Is(v.Failures[host], errUntrusted) {
			return fmt.Errorf("machine %s runs, but %w; if the authority was replaced, copy %s/ from the operator's directory that did so, or from a controller",
				host, errUntrusted, CredentialsDirectoryName)
		}
	}
	return fmt.Errorf(`a change needs a majority of the machines %v, but %v do not answer (%w); `+
		`if they are lost for good, run "cervane machine remove --force" for them`, voters, silent, v.Failures[silent[0]])
}

// ForceRemoval stores the result of mutate, which removes hosts, without a vote unless the voters can decide it. None of
// hosts may answer, and the remaining voters must be able to decide afterwards.
func (c *Client) ForceRemoval(ctx context.Context, hosts []string, mutate Mutation) error {
	view, err := c.PollJoinedMachines(ctx)
	if err != nil {
		return err
	}
	for _, host := range hosts {
		if view.State.HasJoined(host) && (view.Statuses[host] != nil || errors.Is(view.Failures[host], errUntrusted) || c.IsReachedByAnother(ctx, view, host)) {
			return fmt.Errorf(`machine %s still answers; use "cervane node drain %[1]s", and remove it without --force`, host)
		}
	}
	if view.HasVoterMajority() {
		return c.ChangeState(ctx, mutate)
	}
	if view.State, err = c.applyMutation(view.State, view.State.GetVersion()+forcedVersionStep, newChangeID(), mutate); err != nil {
		return err
	}
	if err := view.CheckVoterMajority(); err != nil {
		return fmt.Errorf("nothing was removed, because %w", err)
	}
	return c.store.SaveState(view.State)
}

func (c *Client) applyMutation(base *State, version, changeID uint64, mutate Mutation) (*State, error) {
	next := base.Clone()
	action, err := mutate(next)
	if err != nil {
		return nil, err
	}
	if err := next.recordChange(version, changeID, action); err != nil {
		return nil, err
	}
	return next, c.signState(next)
}

// proposer runs the Paxos instance that follows base.
type proposer struct {
	client   *Client
	changeID uint64
	base     *State
	// round is the highest that a voter has promised.
	round uint64
}

// decideSuccessor stores the successor of base. That is another proposer's if a voter has already accepted one.
func (p *proposer) decideSuccessor(ctx context.Context, mutate Mutation) error {
	request := &pb.VoteOnStateRequest{
		BaseState: p.base.ClusterState, Ballot: (p.round+1)<<ballotRoundShift | rand.Uint64N(1<<ballotRoundShift),
	}
	promises, err := p.collectVotes(ctx, request)
	if err != nil {
		return err
	}
	var latest *pb.StoredVote
	for _, promise := range promises {
		if promise.AcceptedBallot > latest.GetAcceptedBallot() {
			latest = promise
		}
	}
	var next *State
	if latest != nil {
		next, err = ParseState(latest.AcceptedState)
	} else {
		next, err = p.client.applyMutation(p.base, p.base.GetVersion()+1, p.changeID, mutate)
	}
	if err != nil {
		return err
	}
	acceptance := &pb.VoteOnStateRequest{BaseState: request.BaseState, Ballot: request.Ballot, ProposedState: next.ClusterState}
	if _, err := p.collectVotes(ctx, acceptance); err != nil {
		return err
	}
	return p.client.store.SaveState(next)
}

// collectVotes returns as soon as a majority has granted request.
func (p *proposer) collectVotes(ctx context.Context, request *pb.VoteOnStateRequest) (granted []*pb.StoredVote, err error) {
	type answer struct {
		vote *pb.StoredVote
		err  error
	}
	base, voters := p.base, p.base.ListVoters()
	answers := make(chan answer, len(voters))
	for _, host := range voters {
		endpoint := p.base.GetEndpoint(host)
		go func() {
			response, err := callMachine(ctx, p.client, endpoint, writeTimeout, request, pb.MachineServiceClient.VoteOnState)
			if accepted := response.GetVote().GetAcceptedState(); err == nil && response.GetVote().GetAcceptedBallot() != 0 {
				if err = p.client.checkAccepted(accepted, base); err != nil {
					response, err = nil, fmt.Errorf("machine %s: %w", host, err)
				}
			}
			answers <- answer{response.GetVote(), err}
		}()
	}
	var failures []error
	for len(voters) > 0 && 2*len(granted) <= len(voters) {
		received := <-answers
		p.round = max(p.round, received.vote.GetPromisedBallot()>>ballotRoundShift)
		if received.vote.GetPromisedBallot() == request.Ballot {
			granted = append(granted, received.vote)
			continue
		}
		// After a refusal the remaining voters may be silent, and the next attempt has a higher round or a newer base.
		if failures = append(failures, received.err); received.err == nil || 2*len(failures) >= len(voters) {
			return nil, errors.Join(append([]error{ErrNotDecided}, failures...)...)
		}
	}
	return granted, nil
}

// checkAccepted fails unless a client has proposed accepted as the successor of base.
func (c *Client) checkAccepted(accepted *pb.ClusterState, base *State) error {
	state, err := ParseState(accepted)
	if err != nil {
		return err
	}
	if state.GetVersion() != base.GetVersion()+1 || !state.DescendsFrom(base) {
		return fmt.Errorf("it has accepted version %d, expected the successor of version %d", state.GetVersion(), base.GetVersion())
	}
	return c.verifyState(state, base)
}

// Synchronize completes a change that another client has left undecided, admits the machines that present their join
// tokens, and delivers the newest state. prepare, which may be nil, precedes the admission of a host, and is required
// for one with restored data.
func (c *Client) Synchronize(ctx context.Context, prepare func(state *State, host string) error) (*View, error) {
	view, err := c.PollMachines(ctx)
	if err != nil {
		return nil, err
	}
	if err := c.AdvanceState(ctx, view, prepare); err != nil {
		return nil, err
	}
	if view.State != c.store.GetState() {
		if view, err = c.PollMachines(ctx); err != nil {
			return nil, err
		}
	}
	c.DeliverState(ctx, view, nil)
	return view, nil
}

// AdvanceState is the part of Synchronize that changes the state.
func (c *Client) AdvanceState(ctx context.Context, view *View, prepare func(state *State, host string) error) error {
	if !view.HasVoterMajority() {
		return nil
	}
	var hosts []string
	for _, host := range view.State.ListHosts() {
		if view.applicantKeys[host] == nil || prepare == nil && view.State.awaitsRestoredData(host) {
			continue
		}
		if prepare != nil {
			if err := prepare(view.State, host); err != nil {
				return fmt.Errorf("machine %s: %w", host, err)
			}
		}
		hosts = append(hosts, host)
	}
	isUndecided := slices.ContainsFunc(view.State.ListVoters(), func(host string) bool {
		return view.Statuses[host].GetHasAcceptedState() && view.Statuses[host].ChangeId == view.State.GetChangeID()
	})
	if len(hosts) == 0 && !isUndecided {
		return nil
	}
	return c.ChangeState(ctx, func(next *State) (*pb.OperatorAction, error) {
		var admitted []string
		for _, host := range hosts {
			if record := next.Machines[host]; slices.Equal(record.GetJoinKey(), view.State.Machines[host].JoinKey) {
				record.PublicKey, record.JoinKey, record.JoinExpiryMs, record.HasCopiedFiles = view.applicantKeys[host], nil, 0, false
				admitted = append(admitted, host)
			}
		}
		switch {
		case len(admitted) > 0:
			return c.NewAction("machines %v have joined", admitted), nil
		case next.GetChangeID() == view.State.GetChangeID():
			// A minority has accepted a state. This empty change keeps it from being decided when its reasons are outdated.
			return nil, nil
		}
		return nil, ErrNoChange
	})
}
