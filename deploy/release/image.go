// Command release wraps a static binary in a container image, for "docker load" or a registry. The image
// has no base, so making it takes neither a container engine nor a network. The script "build" runs it.
//
// This module's tests are those of the release and of the Helm chart. It is apart from
// the main module, so that Helm and Kubernetes are not among Verdict's dependencies.
package main

import (
	"archive/tar"
	"bytes"
	"io"
	"log"
	"os"

	"github.com/google/go-containerregistry/pkg/name"
	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/tarball"
)

func main() {
	if len(os.Args) != 5 {
		log.Fatal("usage: release BINARY ARCH TAG OUTPUT")
	}
	if err := writeImage(os.Args[1], os.Args[2], os.Args[3], os.Args[4]); err != nil {
		log.Fatal(err)
	}
}

func writeImage(binary, arch, tag, output string) error {
	layer, err := layerOf(binary)
	if err != nil {
		return err
	}
	image, err := mutate.ConfigFile(empty.Image, &v1.ConfigFile{
		OS: "linux", Architecture: arch, RootFS: v1.RootFS{Type: "layers"},
		Config: v1.Config{
			User:         "7400:7400",
			Env:          []string{"PATH=/usr/local/bin", "XDG_STATE_HOME=/state", "VERDICT_IN_IMAGE=1"},
			Entrypoint:   []string{"verdict"},
			ExposedPorts: map[string]struct{}{"7400/tcp": {}, "7401/tcp": {}},
		},
	})
	if err != nil {
		return err
	}
	if image, err = mutate.AppendLayers(image, layer); err != nil {
		return err
	}
	ref, err := name.NewTag(tag)
	if err != nil {
		return err
	}
	return tarball.WriteToFile(output, ref, image)
}

// layerOf returns the binary, and directories that its user may write, for volumes to be mounted on.
func layerOf(binary string) (v1.Layer, error) {
	program, err := os.ReadFile(binary)
	if err != nil {
		return nil, err
	}
	var files bytes.Buffer
	w := tar.NewWriter(&files)
	for _, header := range []tar.Header{
		{Name: "data/", Uid: 7400, Gid: 7400}, {Name: "rollback-counter/", Uid: 7400, Gid: 7400}, {Name: "state/", Uid: 7400, Gid: 7400},
		{Name: "usr/"}, {Name: "usr/local/"}, {Name: "usr/local/bin/"},
		{Name: "usr/local/bin/verdict", Size: int64(len(program))},
	} {
		header.Mode = 0o755
		if err := w.WriteHeader(&header); err != nil {
			return nil, err
		}
	}
	if _, err := w.Write(program); err != nil {
		return nil, err
	}
	if err := w.Close(); err != nil {
		return nil, err
	}
	return tarball.LayerFromOpener(func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(files.Bytes())), nil })
}
