# Behind a load balancer

Status: current.

**Problem.** With only a TCP balancer in reach, the Rust client committed until its connection closed once, and then nothing for the 25 s that it was watched. Only replicas were ever probed, so a broken seed stayed broken.
`tessera status` called a healthy cluster "0 of 3 nodes serving", and commands that follow the map went on to addresses that they could not dial.

## The client

Probing seeds too mends that one story. Three more of its kind would have stayed:

| story | what is done |
|---|---|
| The balancer leads the connection to a frozen or cut-off node, so there is nowhere to fail over to | An address that is not one node's own has three links, opened when needed. In the dispatcher's test no call waits over 55 ms |
| All three lead there | A connection is replaced after four probes without success. A node that sheds load is spared, since resending all its calls would add to the overload |
| A firewall drops packets to the members, so each replica costs a timeout of 2 s | A silent address that has never answered counts as out of reach. The first calls wait under 200 ms. One that has answered does not count, or an overload would spill onto other nodes |

Members that have never answered are probed ever more rarely, down to once in 10 s. Otherwise 600 names that do not resolve would cost 1,200 lookups a second.
A useless connection is broken by its own task. Dropping it could leave its last event in the queue, to be taken for its successor's, and that event may say that nothing was sent.

**Probes** read keys outside the certificate's prefixes, which put false denials in the audit log, and kept a shunned node from ever being trusted again. An empty transaction would be allowed, but a node answers that
without its peers, so one that is cut off would pass. Probes now read a key inside a prefix.

## Commands

The first three options were only reasoned.

| option | verdict |
|---|---|
| Dial the balancer until the wanted node answers | About 4,200 connections to meet 600 nodes, and a balancer hides the unready ones, which are those that an operator needs |
| A node forwards calls under its own certificate | Nodes may not administer, so `check` and `node trust` would fail, or a node's key would become an admin's |
| New messages between peers | The same, with a new format for each call |
| **A tunnel of bytes, with TLS inside** | No new trust, and the audit log names the operator. It sits in the connector, so every command has it, later ones too |

The direct way gets a head start of 100 ms. Tunnels share the connection that gave the first map, since a new one may lead to a dead node. The tunnel is a gRPC stream, not HTTP's CONNECT, so that it is part of the contract.

**Left.** `init` must reach each founder. If the node that carries the tunnels freezes during a command, the members seem silent until keep-alives end that connection, some 10 s later.
Nodes that all advertise the balancer's address serve clients, but commands cannot tell them apart. Nothing here was measured at scale.
