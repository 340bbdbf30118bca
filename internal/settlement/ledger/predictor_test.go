package ledger_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// predictorFixture admits requests to the next entry of a funded ledger.
type predictorFixture struct {
	*fixture
	t         *testing.T
	predictor machine.Predictor
	actor     wire.Actor
	// admissions waits for takeHintedAmounts, and pending for applyPending.
	admissions machine.Admissions
	pending    []machine.Request
}

func (f *predictorFixture) admitAs(caller machine.Role, header wire.BatchHeader, writes ...any) {
	batch := wire.StartClientWrites(nil, header, f.actor)
	for _, write := range writes {
		if post, isPost := write.(wire.Post); isPost {
			batch = wire.AppendPost(batch, &post)
		} else {
			command, _ := wrapCommand(write)
			batch = wire.AppendLedgerCommand(batch, command)
		}
	}
	request := machine.Request{Caller: caller, Payload: batch}
	f.pending = append(f.pending, request)
	f.admissions.Requests = append(f.admissions.Requests, machine.AdmittedRequest{Request: request, Cursor: f.index + 1})
}

func (f *predictorFixture) admitWrites(writes ...any) {
	f.admitAs(machine.RoleGateway, wire.BatchHeader{}, writes...)
}

// admitEarlierWrites admits writes whose hints are sent before the next admission.
func (f *predictorFixture) admitEarlierWrites(writes ...any) {
	f.admitWrites(writes...)
	f.takeHintedAmounts()
}

func (f *predictorFixture) takeHintedAmounts() (amounts []int64) {
	hints, err := f.predictor.PredictRecords(f.admissions, f.history.GetReader())
	require.NoError(f.t, err)
	f.admissions = machine.Admissions{}
	for _, hint := range hints {
		posts, err := wire.DecodePostHints(hint.Data)
		require.NoError(f.t, err)
		for _, post := range posts {
			amounts = append(amounts, post.Amount)
		}
	}
	return amounts
}

func (f *predictorFixture) applyPending() {
	f.applyEntry(f.pending...)
	f.pending = nil
}

// fillPair gives alice openCount open obligations to bob.
func (f *predictorFixture) fillPair(openCount int) {
	for index := 2; index < openCount; index++ {
		f.requireAccepted(&pb.PostCommand{Debtor: "alice", Id: fmt.Sprint("old", index), Creditor: "bob", Amount: 1})
	}
}

func TestPredictorHintsOnlyPostsThatWillBeNettable(t *testing.T) {
	t.Parallel()
	const today = uint32(startMS / swap.DayMS)
	post := wire.Post{Debtor: "alice", ID: "new", Creditor: "bob", Amount: 7}
	changePost := func(change func(*wire.Post)) wire.Post {
		changed := post
		change(&changed)
		return changed
	}
	withID := func(id string) wire.Post { return changePost(func(p *wire.Post) { p.ID = id }) }
	withAttributes := func(attributes wire.Attributes) wire.Post {
		return changePost(func(p *wire.Post) { p.Attributes = attributes })
	}
	suspension := &pb.ConfigureAccountCommand{RequestId: "suspend", Participant: "alice", Suspended: new(true)}
	removal := &pb.RevokedToken{TokenId: "member/bob", RemovedMember: "bob", ExpiresAtMs: 2 * startMS}
	hold := func(id string, isHeld bool) *pb.HoldObligationCommand {
		return &pb.HoldObligationCommand{RequestId: fmt.Sprint(isHeld), Party: "alice", Debtor: "alice", Id: id, Held: isHeld}
	}
	cancellation := func(id string) *pb.CancelObligationCommand {
		return &pb.CancelObligationCommand{RequestId: "cancel", Debtor: "alice", Id: id}
	}
	hinted := map[string]func(f *predictorFixture){
		"new post": func(f *predictorFixture) { f.admitWrites(post) },
		"parties without accounts": func(f *predictorFixture) {
			f.admitWrites(changePost(func(p *wire.Post) { p.Debtor, p.Creditor = "carol", "dave" }))
		},
		"value date of today":               func(f *predictorFixture) { f.admitWrites(withAttributes(wire.Attributes{ValueDate: today})) },
		"after a duplicate":                 func(f *predictorFixture) { f.admitWrites(withID("x"), post) },
		"after another debt's cancellation": func(f *predictorFixture) { f.admitWrites(cancellation("x"), post) },
		"last that a leg can carry": func(f *predictorFixture) {
			f.fillPair(swap.MaxPairAllocations - 1)
			f.admitWrites(post)
		},
		"after the unlisted requests are applied": func(f *predictorFixture) {
			f.admissions.UnlistedCursor = f.index + 1
			f.admitEarlierWrites(withID("other"))
			f.applyPending()
			f.admitWrites(post)
		},
	}
	unhinted := map[string]func(f *predictorFixture){
		"duplicate of an open obligation": func(f *predictorFixture) { f.admitWrites(withID("x")) },
		"duplicate of a closed obligation": func(f *predictorFixture) {
			f.requireAccepted(cancellation("x"))
			f.admitWrites(withID("x"))
		},
		"duplicate of a pending post": func(f *predictorFixture) {
			f.admitEarlierWrites(post)
			f.admitWrites(post)
		},
		"duplicate of a post that its gateway has rejected": func(f *predictorFixture) {
			rejected := post.BuildMessage()
			rejected.Rejection = pb.NewError(pb.ErrorCode_ERROR_CODE_NOT_FOUND, "creditor is no member")
			f.admitEarlierWrites(rejected)
			f.admitWrites(post)
		},
		"after unlisted requests": func(f *predictorFixture) {
			f.admissions.UnlistedCursor = f.index + 1
			f.admitWrites(post)
		},
		"invalid amount": func(f *predictorFixture) { f.admitWrites(changePost(func(p *wire.Post) { p.Amount = -7 })) },
		"invalid creditor": func(f *predictorFixture) {
			f.admitWrites(changePost(func(p *wire.Post) { p.Creditor = swap.Issuer }))
		},
		"unauthorized caller": func(f *predictorFixture) { f.admitAs(machine.RoleFinder, wire.BatchHeader{}, post) },
		"over the quota": func(f *predictorFixture) {
			f.admitWrites(post)
			wire.MarkOverQuota(f.pending[0].Payload)
		},
		"suspended debtor": func(f *predictorFixture) {
			f.requireAccepted(suspension)
			f.admitWrites(post)
		},
		"pending suspension": func(f *predictorFixture) {
			f.admitEarlierWrites(suspension)
			f.admitWrites(post)
		},
		"removal that the gateway has not read": func(f *predictorFixture) {
			f.requireAccepted(removal)
			f.admitWrites(post)
		},
		"pending removal": func(f *predictorFixture) {
			f.admitEarlierWrites(removal)
			f.admitWrites(post)
		},
		"held at once":      func(f *predictorFixture) { f.admitWrites(post, hold("new", true)) },
		"cancelled at once": func(f *predictorFixture) { f.admitWrites(post, cancellation("new")) },
		"later value date":  func(f *predictorFixture) { f.admitWrites(withAttributes(wire.Attributes{ValueDate: today + 1})) },
		"later due time": func(f *predictorFixture) {
			f.admitWrites(withAttributes(wire.Attributes{ValueDate: today, DueAtMS: startMS + 1}))
		},
		"ordered after a write that may be refused": func(f *predictorFixture) {
			f.admitAs(machine.RoleGateway, wire.BatchHeader{IsOrdered: true}, buildPayment("pay", "x", 1), post)
		},
		"beyond what a leg can carry": func(f *predictorFixture) {
			f.fillPair(swap.MaxPairAllocations - 1)
			f.admitEarlierWrites(withID("other"))
			f.admitWrites(post)
		},
		"displaced by a released obligation": func(f *predictorFixture) {
			f.fillPair(swap.MaxPairAllocations)
			f.requireAccepted(hold("x", true))
			f.admitWrites(hold("x", false), post)
		},
	}
	runCases := func(testCases map[string]func(*predictorFixture), expectedAmounts ...int64) {
		for name, admit := range testCases {
			t.Run(name, func(t *testing.T) {
				funded := newFundedFixture(t)
				f := &predictorFixture{fixture: funded, t: t, predictor: funded.ledger.NewPredictor()}
				admit(f)
				if amounts := f.takeHintedAmounts(); !slices.Equal(amounts, expectedAmounts) {
					t.Errorf("the hints have amounts=%v, expected %v", amounts, expectedAmounts)
				}
			})
		}
	}
	runCases(hinted, post.Amount)
	runCases(unhinted)
}
