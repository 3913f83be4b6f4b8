# The surge of the job before, from callers that speak only HTTP/1.1, with the same limits.
# cores: 12
# unmet: proposals are late for promise 4 unless the machine is quiet; see journal/handshake-storms.md
. .ci/deployed-scene

.ci/together 1 <<-END
	scene 1.1 $first surge
END
