# A surge and a frozen majority as users meet them: mutual TLS, a core for each node, and Go's stock
# client. No proposal may be late for promise 4, or be given up. They take nearly all that the nodes' cores
# can give, so nothing runs beside them. Over HTTP/1.1 both need a bounded pool of connections.
# Without one they are known issues, which the job "known-deadlines" plays.
#: lane alone
#: least 12
. .ci/deployed-scene

.ci/together 1 <<-END
	scene 2 $first surge
	scene 2 $first frozen-majority --callers patient
	scene 1.1 $first surge --pool 256
	scene 1.1 $first frozen-majority --callers patient --pool 256
END
