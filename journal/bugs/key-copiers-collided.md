# Two copiers of a pod's keys shared a file

**Found by** a test that failed by chance.

**How it showed.** `TestPodsWhoseMachinesRebootWithoutTheirVolumesFoundNothing` failed by chance: `verdict node copy-keys` could not rename `tls.key.new`.

**Cause.** The init container ran while the sidecar still did, and both wrote under that one name.

**Fix.** Each draft has a random name. **Test.** `TestTwoContainersMayCopyTheKeysAtOnce`. **Cost.** A copier that is killed may leave its draft in the pod's volume. That holds only the pod's own files, for the same user alone, and ends with the pod.
