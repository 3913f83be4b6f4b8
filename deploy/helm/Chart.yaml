apiVersion: v2
name: verdict
description: A replicated service of named write-once slots
version: 0.2.0
appVersion: 0.2.0
# For a StatefulSet's first ordinal, on which changes of size rest.
kubeVersion: ">=1.31.0-0"
