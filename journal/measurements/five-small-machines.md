# Five small machines, with the exchange and the relay

## The question

On one machine the exchange keeps a ration of packets from collapsing the cluster. But that ration is a router's queue, and on [separate machines](separate-machines.md) packets cost the nodes' own CPU, in tunnels. Only those machines can say whether the spacing sees that scarcity in time.

**Do five nodes of 4 cores carry all of `silent.json`'s load, with TLS and tokens, with a p99 of 50 ms and a longest wait of 250 ms when the busiest goes silent?** And is that better with direct clients or with relayed ones? The smallest cluster that answers it has those five, and four machines of 8 cores for the clients. 0.4.0 runs in turn on the same machines.
