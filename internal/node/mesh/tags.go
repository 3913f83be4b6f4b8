package mesh

// What nodes say to each other. The first byte of a message is one of these tags,
// whose numbers are part of the wire format. The file that sends a message also reads it.
const (
	TagReplica      byte = iota + 1 // host/message.go: group, replica.Message
	TagForward                      // node/forward.go: id, slot, whether to propose, proposal
	TagReply                        // node/forward.go: id, outcome, the value unless it won, or the reason for a refusal
	TagWatch                        // node/wait.go: slot
	TagWake                         // node/wait.go: slot
	TagVersion                      // gossip/gossip.go: the version of the sender's map
	TagMap                          // gossip/gossip.go: that, and the map's cluster file
	TagRPCRequest                   // rpc.go: id, topic, question
	TagRPCResponse                  // rpc.go: id, error, answer
	TagAbandoned                    // host/retry.go: group, slot
	TagUnknownStamp                 // host/message.go: group
	TagDecisions                    // gossip/gossip.go: a version of the map, and the decisions that follow it
	TagRun                          // host/runs.go: a replica.Run, or replica.RunBits
)
