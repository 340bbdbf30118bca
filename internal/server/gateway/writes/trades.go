package writes

import (
	"context"

	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/server/access"
	"github.com/cervane/cervane/internal/settlement/lookalike"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// PostTrade implements ClearingService.
func (s *Service) PostTrade(ctx context.Context, request *pb.PostTradeRequest) (*pb.WriteResult, error) {
	return s.executeWrite(ctx, &pb.Write{Kind: &pb.Write_PostTrade{PostTrade: request}})
}

// CancelTrade implements ClearingService.
func (s *Service) CancelTrade(ctx context.Context, request *pb.CancelTradeRequest) (*pb.WriteResult, error) {
	return s.executeWrite(ctx, &pb.Write{Kind: &pb.Write_CancelTrade{CancelTrade: request}})
}

func (s *Service) routeTrade(client *access.Caller, request *pb.PostTradeRequest) (routedCommand, *pb.Error) {
	command := proto.CloneOf(request)
	command.PayCurrency, command.ReceiveCurrency = "", ""
	scopeError := client.ResolveOwner("party", &command.Party)
	_, err := swap.BuildTrade(command)
	err = apierror.GetFirst(scopeError, err, lookalike.ValidateNewID("id", command.Id),
		s.checkTradeLedger(request.PayLedger, request.PayCurrency), s.checkTradeLedger(request.ReceiveLedger, request.ReceiveCurrency))
	kind := &pb.LedgerCommand_PostTrade{PostTrade: command}
	return routedCommand{ledger: swap.GetTradeKey(command).Ledger, command: &pb.LedgerCommand{Kind: kind}}, err
}

func (s *Service) checkTradeLedger(number uint32, currency string) *pb.Error {
	if err := s.groups.CheckWritable(number); err != nil {
		return err
	}
	return apierror.GetFirst(s.groups.Ledgers[number-1].CheckVersion(machine.VersionCashLegs), s.groups.CheckCurrency(number, currency))
}

func (s *Service) routeTradeCancellation(client *access.Caller, request *pb.CancelTradeRequest) (routedCommand, *pb.Error) {
	command := &pb.CancelTradeRequest{Key: &pb.TradeKey{}}
	proto.Merge(command, request)
	scopeError := client.ResolveOwner("party", &command.Key.Party)
	err := apierror.GetFirst(scopeError, swap.ValidateTradeKey(command.Key),
		lookalike.ValidateNewID("request_id", command.RequestId), s.checkTradeLedger(command.Key.Ledger, ""))
	kind := &pb.LedgerCommand_CancelTrade{CancelTrade: command}
	return routedCommand{ledger: command.Key.Ledger, command: &pb.LedgerCommand{Kind: kind}}, err
}
