# The hunts that go through the whole "verdict" program. Any change could affect that, so they are never reused.
#: lane computing
#: least 8
GOMAXPROCS=8 GOGC=400 .ci/test-long internal/lab/plant -v -skip 'TestEveryBugIsFoundInItsRung|TestAPlainCheckFindsEveryBug'
