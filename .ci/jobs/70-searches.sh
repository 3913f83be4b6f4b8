# The tests under the tag "long" that start no cluster, and take every core that they can get.
# cores: 8
crosscheck=check/search programs='(TestEveryMixOfReductionsAgrees|TestSearchesOfGeneratedValues)'
{
	# Eight bugs are built and searched for at once. With a thread for every core, each would
	# spend a fifth of its time on threads that wait for the others. GOGC is for the compiler.
	echo GOMAXPROCS=8 GOGC=400 .ci/test-long internal/lab/plant -parallel 16
	echo .ci/test-long internal/store
	echo ".ci/test-long $crosscheck -skip '$programs'"
	# The cross-check's many tiny searches queue for the allocator's lock if they share
	# a process. So its numbered programs are shared out among ten, by their last digit.
	for digit in {0..9}; do
		echo "GOMAXPROCS=4 go test ./$crosscheck -tags long -timeout 50m -run '$programs/$digit\$'"
	done
} | .ci/together $((3 + $(nproc) / 3))
