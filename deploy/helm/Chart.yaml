apiVersion: v2
name: verdict
description: A replicated service of named write-once slots
version: 0.5.0
appVersion: 0.5.0
# For sidecars, and for the least number of zones over which pods are spread.
kubeVersion: ">=1.31.0-0"
