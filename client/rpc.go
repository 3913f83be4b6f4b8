package client

import (
	"context"
	"errors"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/durationpb"

	verdictv1 "github.com/verdict-project/verdict/api/verdict/v1"
	"github.com/verdict-project/verdict/internal/topology"
)

// send makes one attempt. Where sent is false, the node has not seen the request.
func (c *Client) send(ctx context.Context, to target, r request) (a answer, sent bool, err error) {
	conn, err := c.pool.acquire(to.address)
	if err != nil {
		return answer{}, false, err
	}
	defer c.pool.release(conn)

	route := &verdictv1.Route{ClusterId: to.cluster, Direct: to.direct}
	var reached peer.Peer // gRPC fills it in once the call has a connection
	if r.propose {
		var reply *verdictv1.ProposeResponse
		reply, err = conn.Propose(ctx, &verdictv1.ProposeRequest{Slot: r.slot, Value: r.value, Key: []byte(r.key), Route: route}, grpc.Peer(&reached))
		a = answer{value: reply.GetValue(), won: reply.GetWon(), decided: err == nil}
	} else {
		var reply *verdictv1.ReadResponse
		reply, err = conn.Read(ctx, &verdictv1.ReadRequest{Slot: r.slot, Wait: durationpb.New(r.wait), Route: route}, grpc.Peer(&reached))
		a = answer{value: reply.GetValue(), decided: reply.GetDecided()}
	}
	return a, reached.Addr != nil, fromStatus(err)
}

// fetchMap asks one node for its map.
func (c *Client) fetchMap(ctx context.Context, address string) (*topology.Map, error) {
	conn, err := c.pool.acquire(address)
	if err != nil {
		return nil, err
	}
	defer c.pool.release(conn)

	reply, err := conn.GetCluster(ctx, &verdictv1.GetClusterRequest{})
	if err != nil {
		return nil, err
	}
	return topology.Parse(reply.GetClusterFile())
}

func fromStatus(err error) error {
	if err == nil {
		return nil
	}
	s := status.Convert(err)
	err = errors.New(s.Message())
	switch s.Code() {
	case codes.InvalidArgument:
		return because(ErrInvalid, err)
	case codes.ResourceExhausted:
		return because(ErrOverloaded, err)
	}
	return err
}
