package replay

import (
	"fmt"
	"slices"
	"time"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/operator/dayfile"
	"github.com/cervane/cervane/internal/server/auth"
)

// writeRetryTimeout is how long a write is retried beyond the day's faults.
const writeRetryTimeout = time.Minute

func (r *run) getTokenLifetime() time.Duration {
	return dayfile.MaxAtMS*time.Millisecond + r.getStallTimeout()
}

func (r *run) connectClients() (err error) {
	clientConfig := client.Config{Addresses: r.access.GetGatewayAddresses(), KeepAddressOrder: true, CAFile: r.access.GetCAFile()}
	if number := r.options.GatewayNumber; number > len(clientConfig.Addresses) {
		return fmt.Errorf("gateway_count=%d, expected at least %d", len(clientConfig.Addresses), number)
	} else if number > 0 {
		clientConfig.Addresses = clientConfig.Addresses[number-1 : number]
	}
	clientConfig.CompressStreams = !r.access.IsLocal()
	clientConfig.Token, _, err = r.access.IssueToken(auth.ScopeOperator, r.id, r.getTokenLifetime())
	if err != nil {
		return err
	}
	r.client, err = client.New(clientConfig)
	if err != nil {
		return err
	}
	r.streamClients, err = connectToEachGateway(clientConfig)
	if err != nil {
		return err
	}
	clientConfig.RetryTimeout = r.day.getFaultPeriod() + writeRetryTimeout
	r.loadClients, err = connectToEachGateway(clientConfig)
	return err
}

// connectToEachGateway returns one client for each gateway, which fails over to the others.
func connectToEachGateway(clientConfig client.Config) (clients []*client.Client, err error) {
	for range clientConfig.Addresses {
		connected, err := client.New(clientConfig)
		if err != nil {
			return nil, err
		}
		clients = append(clients, connected)
		clientConfig.Addresses = slices.Concat(clientConfig.Addresses[1:], clientConfig.Addresses[:1])
	}
	return clients, nil
}

func (r *run) disconnectClients() {
	for _, connected := range slices.Concat(r.loadClients, r.streamClients, []*client.Client{r.client}) {
		connected.Close()
	}
}
