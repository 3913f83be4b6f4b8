package node

// What nodes say to each other. The first byte of a message is one of these tags,
// whose numbers are part of the wire format. The file that sends a message also reads it.
const (
	TagReplica   byte = iota + 1 // host/message.go: group, replica.Message
	TagForward                   // forward.go: id, slot, whether to propose, proposal
	TagReply                     // forward.go: id, outcome, value
	TagWatch                     // wait.go: slot
	TagWake                      // wait.go: slot
	TagVersion                   // gossip.go: the version of the sender's map
	TagMap                       // gossip.go: that, and the map's cluster file
	TagInquiry                   // inquiry/: id, topic, question
	TagResponse                  // inquiry/: id, error, answer
	TagAbandoned                 // host/retry.go: group, slot
)
