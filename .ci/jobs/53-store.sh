# The store's tests, at the sizes that the tag "long" gives them.
#: lane computing
#: least 8
#: needs rsync
.ci/test-long internal/store
