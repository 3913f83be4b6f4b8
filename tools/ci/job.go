package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

type lane string

const (
	alone     lane = "alone"
	deadlines lane = "deadlines"
	clusters  lane = "clusters"
	computing lane = "computing"
)

// job is a file in .ci/jobs. .ci/run explains the settings.
type job struct {
	name, path   string
	lane         lane
	cores, least int
	needs        []string
	onlyInAll    bool

	packages, files []string // the inputs, if the job is a deterministic proof
	hash            string   // of those inputs, before the job ran
}

var setting = regexp.MustCompile(`(?m)^#: *([a-z-]+) *(.*)$`)

// readJobs returns the jobs that the command line names, in the order of their files.
func readJobs(dir string, names []string) (jobs []*job, err error) {
	paths, err := filepath.Glob(filepath.Join(dir, "*.sh"))
	if err != nil {
		return nil, err
	}
	all := slices.Contains(names, "all")
	names = slices.DeleteFunc(slices.Clone(names), func(name string) bool { return name == "all" })
	var known []string
	for _, path := range paths {
		j, err := readJob(path)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		known = append(known, j.name)
		if slices.Contains(names, j.name) || len(names) == 0 && (all || !j.onlyInAll) {
			jobs = append(jobs, j)
		}
	}
	for _, name := range names {
		if !slices.Contains(known, name) {
			return nil, fmt.Errorf("no job is called %q; there are: %s", name, strings.Join(known, " "))
		}
	}
	return jobs, nil
}

func readJob(path string) (*job, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	j := &job{path: path}
	_, j.name, _ = strings.Cut(strings.TrimSuffix(filepath.Base(path), ".sh"), "-")
	for _, match := range setting.FindAllStringSubmatch(string(text), -1) {
		switch value := match[2]; match[1] {
		case "lane":
			j.lane = lane(value)
		case "cores":
			j.cores, err = strconv.Atoi(value)
		case "least":
			j.least, err = strconv.Atoi(value)
		case "needs":
			j.needs = strings.Fields(value)
		case "only-in-all":
			j.onlyInAll = true
		case "packages":
			j.packages = append(j.packages, strings.Fields(value)...)
		case "files":
			j.files = append(j.files, strings.Fields(value)...)
		default:
			err = errors.New("there is no such setting")
		}
		if err != nil {
			return nil, fmt.Errorf("%q: %w", match[0], err)
		}
	}
	switch {
	case !slices.Contains([]lane{alone, deadlines, clusters, computing}, j.lane):
		return nil, errors.New("want a line \"#: lane NAME\", with alone, deadlines, clusters or computing")
	case j.lane == clusters && (j.cores < 1 || j.cores > mostClusterCores):
		return nil, fmt.Errorf("want a line \"#: cores N\", with 1 to %d", mostClusterCores)
	case j.isProof() && j.lane != computing:
		return nil, errors.New("a job on a real clock is never reused, so it lists no packages or files")
	}
	return j, nil
}

func (j *job) isProof() bool { return len(j.packages)+len(j.files) > 0 }
