# The searches must agree with each other on thousands of generated programs.
#: lane computing
#: least 8
#: packages ./check/search
#: files check
programs='(TestEveryMixOfReductionsAgrees|TestSearchesOfGeneratedValues)'
{
	echo ".ci/test-long check/search -skip '$programs'"
	# The many tiny searches queue for the allocator's lock if they share
	# a process. So the numbered programs are shared out among ten, by their last digit.
	for digit in {0..9}; do
		echo "GOMAXPROCS=4 go test ./check/search -tags long -timeout 50m -run '$programs/$digit\$'"
	done
} | .ci/together $((1 + VERDICT_CI_CORES / 3))
