#!/bin/bash
# Builds what every machine of a round needs, from the tree that holds this file. See README.md.
set -eu
[[ $# == 9 || $# == 11 ]] || { echo "usage: kit.sh NEW-DIRECTORY HOST-A ... HOST-F RECORDER-1 RECORDER-2 [RECORDER-3 RECORDER-4]" >&2; exit 2; }
mkdir "$1"
kit=$(realpath "$1")
cd "$(dirname "$0")"
cp schedule power frozen long-frozen copied machine.sh "$kit"
CGO_ENABLED=0 go build -o "$kit" ../cmd/verdict
cd "$kit"
echo "a=$2 b=$3 c=$4 d=$5 e=$6 f=$7 recorders=(${*:8})" >hosts
./verdict init a="$2:7400" b="$3:7400" c="$4:7400" d="$5:7400" e="$6:7400" >cluster.yaml
./verdict certs
./verdict certs --client audit --propose ''

# The spare gets its certificate now, so that no machine needs the authority's key. Format 3 needs no checksum.
sed "s/^format: .*/format: 3/; /^checksum: /d; s/\"e\"/\"f\"/; s/\"$6:/\"$7:/" cluster.yaml >spare.yaml
./verdict certs --cluster spare.yaml
rm spare.yaml certs/authority.key
