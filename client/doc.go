// Package client is the Go client of Verdict, a replicated service of named
// write-once slots.
//
// Any number of callers may [Client.Propose] a value for a slot. Exactly one of
// them wins, and all are told the same decision, for ever. Others can
// [Client.Read] the decision, or [Client.Wait] for it.
//
//	c, err := client.New([]string{"10.0.0.1:7400", "10.0.0.2:7400"}, client.WithCluster(id))
//	...
//	decision, err := c.Propose(ctx, "payment/1042", []byte("capture"))
//	if err == nil && decision.Won {
//		// Nobody else was told that they won.
//	}
//
// The id is in the cluster file. With TLS the credential names the cluster, and no id is needed.
// [FromEnvironment] takes the settings of the command line instead. [Client.Once]
// runs an action once, and gives every retry its result. [Client.ProposeMany] and
// [Client.ReadMany] take batches of any size.
//
// # Errors
//
// A call that returns no decision says which of these happened:
//
//   - [ErrInvalid]: the name, key or value is not allowed, or every endpoint leads to
//     another cluster ([ErrWrongCluster]; see [WithCluster]). Nothing has changed.
//   - [ErrDenied]: the credential is not valid, or gives no right to the slot.
//   - [ErrUndecided]: the slot has no decision yet. That is no licence to act,
//     because a proposal in flight may still win.
//   - [ErrSealed]: the slot was never decided, and never will be.
//   - [ErrRetired]: the slot may have been decided, but that is no longer known.
//   - [ErrUnavailable]: no answer could be had, and the call changed nothing.
//   - [UnknownOutcomeError]: the proposal was sent, but no answer came. It may
//     have won, or may yet. Propose the same value again [WithKey] to find out.
//
// The last two wrap their causes, such as [ErrOverloaded] and the context's error.
//
// # Failures
//
// Callers need no retry loop. A call tries the slot's replicas in turn, under one
// key, until it has an answer or its context ends. Propose and Read give up after
// [DefaultTimeout] if their context has no deadline.
//
// There are no timeouts to tune. The client learns how long answers take, and
// when one is late it asks the next replica as well. A node that is overtaken in
// this way, be it dead, frozen or cut off, is passed over until a probe in the
// background finds it well. Calls for which the nodes have no room, as after an
// outage, wait in the client and go oldest first.
//
// # Speed
//
// Share one Client. It keeps one connection for slots to each node that it uses, and
// concurrent calls travel on it together. Other calls go as HTTP requests, which share
// a few more connections if there is TLS. A call waits for others only while a node has no
// room, and heartbeats, renewals and what [Client.Once] records go ahead of them even then.
//
// The client learns the cluster's map from any endpoint, and then goes straight
// to the replica that is best placed to answer. That only saves a hop: where the
// map is stale, or its addresses cannot be reached, as from behind a load
// balancer, the endpoints answer for every slot. Behind an HTTP proxy that drops
// the Upgrade header, each call is a request of its own, which costs more.
package client
