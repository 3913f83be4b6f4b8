# A surge and a frozen majority as users meet them: mutual TLS, a core for each node, and Go's stock
# client. No proposal may be late for promise 4, and over HTTP/2 none may be given up. The surge takes
# nearly all that the nodes' cores can give, so nothing runs beside it. Over HTTP/1.1 it is a known issue.
# cores: 12
. .ci/deployed-scene

.ci/together 1 <<-END
	scene 2 $first surge
END
.ci/together $((${#cores[@]} / 12)) <<-END
	scene 2 $first frozen-majority --callers patient
	scene 1.1 $last frozen-majority --callers patient
END
